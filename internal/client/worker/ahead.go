package worker

import (
	"bytes"

	"keelson.dev/keelson/api"
)

// pendingCall is a call of the main line whose outcome the code has been given ahead of its record.
//
// The partition records a call's outcome as it is sent, and code between steps may do nothing that
// can be seen. So the code goes on until it shows what comes next. If that is the run's end, the
// record and the end are one command. Anything else waits for the record first: the next step, a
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
	outcome := p.send(p.cmd)
	p.lastMs = max(p.lastMs, p.eventOf(outcome).TimeMs)
	if outcome.Refusal != nil {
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
	outcome := call.do(call.cmd)
	call.cmd.Step.Finish = nil
	if outcome.Refusal != nil {
		call.record() // Sent apart, they show which of the two was refused.
		return false
	}
	call.eventOf(outcome)
	return outcome.Yielded
}
