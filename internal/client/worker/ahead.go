package worker

import (
	"bytes"

	"keelson.dev/keelson/api"
)

// maxRemoteAheadBytes bounds the outcome that a node keeps while it waits for remote code, since its budget does not count that.
const maxRemoteAheadBytes = 8 << 10

// pendingCall is a call of the main line whose outcome the code has been given ahead of its record.
//
// The partition records a call's outcome as it is sent, and code between steps may do nothing that
// can be seen. So the code goes on until it shows what comes next. If that is the run's end or a wait,
// it shares a command with the record. Anything else waits for the record first: any other step, a
// panic, a mismatch. If the record is refused, the code has gone on from an outcome that will never
// be, and the run is replayed.
type pendingCall struct {
	*step
	cmd *api.Command
}

// runAhead puts off the command that would record a call, and gives the event that it will make.
// It gives nil for any other command, and if the call has outlasted what is known of the lease.
func (s *step) runAhead(cmd *api.Command) *api.Event {
	endsMainLineCall := s.kind == api.StepKind_STEP_KIND_CALL && cmd.Step.Retry == nil && s.path == ""
	if !endsMainLineCall || s.run.lease.timeLeft() <= 0 || s.run.worker.Harness.drops(s, afterRecord) {
		return nil
	}
	// If a remote worker's node died after the run's end, nobody would tell the observer of the call.
	if w := s.run.worker; w.Remote != nil && (w.Observe != nil || cmd.Step.SizeVT() > maxRemoteAheadBytes) {
		return nil
	}
	cmd.Step.Result = bytes.Clone(cmd.Step.Result) // It may be a Codec's own memory, which the code can reach.
	s.expected = api.Event{Place: &s.place, Name: s.name, Kind: s.kind, Result: cmd.Step.Result, Failure: cmd.Step.Failure}
	s.retain()
	s.pending.Store(&pendingCall{s, cmd})
	return &s.expected
}

// recordPending returns once all that the branch's code has been given is recorded.
func (b *Branch) recordPending() {
	if call := b.pending.Swap(nil); call != nil {
		defer call.release()
		call.record()
	}
}

func (p *pendingCall) record() {
	p.lastMs = max(p.lastMs, p.complete(p.send(p.cmd), nil).TimeMs)
	if p.machine.Refusal() != nil {
		p.run.leave(p.run.handBack())
	}
}

// recordPendingAndFinish is recordPending for code that has ended. It tells whether it has ended the run too.
func (b *Branch) recordPendingAndFinish(finish *api.Finish) (finished bool) {
	call := b.pending.Swap(nil)
	if call == nil {
		return false
	}
	defer call.release()
	call.cmd.Step.Finish = finish
	call.record()
	return call.answer.GetYielded()
}

// recordPendingBefore is recordPending for code that has come to its next step. If that is a wait, one command does for both.
func (b *Branch) recordPendingBefore(next *step) {
	call := b.pending.Swap(nil)
	if call == nil {
		return
	}
	defer call.release()
	if call.mayCarry(next) {
		call.cmd.Step.ThenName, call.cmd.Step.ThenWait = next.name, next.wait
	}
	call.record()
	if answer := call.answer; answer.GetWaitBegan() { // The answer lies in the call's memory.
		next.carried = &api.StepOutcome{WaitBegan: true, WaitEvent: answer.WaitEvent, Yielded: answer.Yielded, News: answer.News}
		next.inMemory = call.inMemory
	}
}

// mayCarry tells whether the next step is a wait that may begin, and that agrees with the call in what they would have to share.
// An observer is promised every step. If this worker died before the answer, the next would take the call for one that has been seen.
func (p *pendingCall) mayCarry(next *step) bool {
	if w := p.run.worker; next.wait == nil || w.Observe != nil || !w.Driver.HasFormat(waitShortcutsSince) || p.run.mustStandDown() || panicking() {
		return false
	}
	version, _ := p.run.versions.need()
	return version == p.cmd.Step.NeedsVersion && next.compensating == p.cmd.Step.Compensating && api.CheckStepName(next.name) == nil
}
