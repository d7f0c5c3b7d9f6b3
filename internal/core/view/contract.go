package view

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// StateMachine is all that a partition asks of its views. Machine is the one for the newest format, and describes the
// methods. Between entries, a machine has nothing that its store lacks, so another can take over from the same rows.
type StateMachine interface {
	// Only these two change the state.
	Apply(at state.Time, term uint64, data []byte) (*Applied, error)
	Leap(by uint64, restoredMs, nowMs int64)

	Foresee(data []byte) (parts [][]byte)
	ForeseeNext(parts [][]byte)

	// Reads for clients.
	UseWatches(*state.Watches)
	Query(*api.Query) (reply *api.Reply, wait state.Topic)
	Browse(q *api.Query, earlier Draft, late func() bool) (*api.Reply, state.Topic, Draft)
	CompleteReply(cmd *api.Command, reply []byte) []byte
	CompleteReplyWith(cmd *api.Command, reply []byte, add func(*api.ClaimResult, KeyReader)) []byte
	IndexLeap() uint64
	Work() int

	// What a leader needs to make the next entry.
	Config() *viewpb.Config
	Now() int64
	EarliestBegin(term uint64) int64
	NearMark() bool
	StaleSchedules(from state.Key, edition string, found func(key state.Key, zone string)) (next state.Key)
	Refused() uint32
	SettingsKnownUntil() int64
	NextDue() (deadline, chore int64)
	NextChores() (bySettings, local int64)
	HasAnswer(cmd *api.Command) bool
	Bears(cmd *api.Command) api.Shortage
	NextHeldDeadline(in api.Shortage) (at int64, held bool)
	EstimateWork(poll *api.Command) int
	HasReadyJob(poll *api.Command) bool
	CountWoken(poll *api.Command) int
	CountWave(poll *api.Command, ration uint32) (all, rationed int)
	HasUnseenBlocked(poll *api.Command) (unseen, some bool)
	HasBlocked(namespace string, workflows []string) bool
	InCrew(namespace string, lease, crew uint64) (belongs, dozes bool)
	Unsent(after uint64, yield func(*viewpb.RelayMessage) bool)

	// What splits, recoveries and operators ask.
	Sweeping() bool
	Scout() (work func() error, sweepTo []byte)
	Recount() (work func() error, next *viewpb.Deductions)
	Counter() uint64
	HeardAfter(asked Standpoints, found Overtaken)
	NextTimer(namespace, queue string) int64
	Overdue() (deadline, chore time.Duration)
	TakeCensus(c *Census, at state.Time) (more bool)
}

// Draft is a page that has run out of time.
type Draft interface {
	// Empty tells whether it has no items yet. To send it then would get its reader nowhere.
	Empty() bool
	// Reply is the page so far.
	Reply() *api.Reply
}

// KeyReader reads the keys of a claim's namespace, while its reply is being completed.
type KeyReader interface {
	// Get reads a key, which must lie in this partition. It gives nil for one that may have expired, and for one that
	// is on a slow disk. That is then fetched, for the step that will ask.
	Get(key string) *api.KeyValue
}
