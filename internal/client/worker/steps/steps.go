// Package steps is a worker's side of one workflow step, as a state machine without I/O, clock or goroutine.
//
// Each method of a [Machine] takes what has happened and gives the next [Action], which its host carries out. The host runs the
// step's code, makes sure of the lease before that, and decides how long a run may wait in memory. The machine decides which request
// comes next and where it goes. The Go worker and the simulator are both hosts. docs/protocol.md has the same rules in words.
//
//   - machine.go repeats attempts until the place has its one outcome, and turns a refusal into a recorded failure.
//   - home.go takes a command to the run's home, and waits while the step is open or too early.
//   - visit.go takes attempts straight to the partition of their data.
package steps

import "keelson.dev/keelson/api"

// Host has what a Machine must know of its step. None of the methods may block.
type Host interface {
	// Command makes a command that has only the step's hold, place, name, kind and the like.
	Command() *api.Command
	// IsRemote tells whether a route lies in another partition than the run.
	IsRemote(route string) bool
	// MayHaveCalled tells whether the step is a call whose code has been run, here or by a former holder.
	MayHaveCalled() bool
}

// Kind says what a host is to do, and with which method of the Machine it goes on.
type Kind uint8

const (
	// Try asks for an attempt. Refusal is the conflict that the last one has lost, if it has. Go on with Attempted, Lost or CheckVisit.
	Try Kind = iota + 1
	// Send asks for Command to be applied. If that is for home, the host may set its Yield or Stay. Go on with Answered.
	Send
	// Ask asks Query. Go on with Answered.
	Ask
	// Await is Ask for the outcome of an open step. The host sets the query's wait, and may yield the run with News meanwhile.
	Await
	// Pause asks for a back-off, which grows with Repeats. Go on with Paused.
	Pause
	// Confirm asks the log to judge the reads of the last attempt, whose Command has met Refusal. Go on with Confirmed.
	Confirm

	// Done gives the step's Event. This and the following kinds end the machine.
	Done
	// Drop says that home has taken the run back.
	Drop
	// HandBack says that the run must be handed back. That fences the step, so the next holder's history is the truth.
	HandBack
	// Block says that only other code can go on with the run, for the reason in Refusal.
	Block
	// AwaitUpgrade says that the step needs a newer format, as Refusal says.
	AwaitUpgrade
	// Fail says that not even the step's failure can be recorded, because of Refusal. The run must be failed.
	Fail
)

// Action is what a Machine wants done. Its Kind says which of the other fields are set.
type Action struct {
	Kind Kind
	// EndsVisit marks an Await for home to hear that a visit is over. The attempt is lost if the run leaves memory meanwhile.
	EndsVisit bool
	// Repeats counts the earlier pauses, or awaits, for the same thing.
	Repeats int32
	Command *api.Command
	Query   *api.Query
	News    uint64
	Event   *api.Event
	Refusal *api.Error
}

// Attempt is what one execution of a step's code has given.
type Attempt struct {
	// Command records the attempt, as the step's outcome or as a retry. It belongs to the Machine until the next Try.
	Command *api.Command
	// ReadBusyKey says that the code has read a busy key on which it could take no turn.
	ReadBusyKey bool
	// Bulky says that the command should not go through the logs of two partitions. See [IsBulky].
	Bulky bool
}

// IsGone tells whether a refusal may mean that the worker does not hold the run.
func IsGone(refusal *api.Error) bool {
	return refusal.Code == api.Code_CODE_LEASE_LOST || refusal.Code == api.Code_CODE_NOT_FOUND
}

// IsFinal tells whether a request was not applied, for a reason that lies in the request itself.
func IsFinal(refusal *api.Error) bool {
	return !refusal.OutcomeUnknown && !refusal.Code.Retryable() && refusal.Code != api.Code_CODE_TOO_OLD &&
		refusal.Code != api.Code_CODE_UNAUTHENTICATED
}
