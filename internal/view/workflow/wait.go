package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

var timedOut = &pb.Arrival{Failure: failure(api.Failure_KIND_TIMEOUT, "timed out")}

// wait opens a wait step. If it already has a winner, wait records that and returns the event.
func (r *run) wait(step *api.Step) *api.Event {
	o, wait := r.open(step), step.Wait
	deadline, doubt := r.deadline(wait)
	o.Step.Signal = wait.Signal
	o.Step.ChildRunId = wait.ChildRunId
	o.Step.WakeAtMs = deadline
	o.Doubt = doubt
	if r.Trace != nil {
		o.BeganMs = r.tx.Now
	}

	inTime := func(a *pb.Arrival) bool { return a != nil && (deadline == 0 || a.TimeMs < deadline) }
	key, signal := r.oldestSignal(wait.Signal)
	end := r.childsEnd(wait.ChildRunId)
	switch {
	case inTime(signal) && (end == nil || signal.TimeMs <= end.TimeMs):
		r.markRead(key, signal)
		return r.recordWinner(o, signal)
	case inTime(end):
		return r.recordWinner(o, end)
	case deadline != 0 && deadline <= r.tx.Now:
		return r.recordWinner(o, timedOut)
	}
	return nil
}

// deadline is the first time at which the timer wins, or 0 if there is none.
func (r *run) deadline(wait *api.Wait) (at int64, doubt *viewpb.Doubt) {
	if wait.ForMs != nil {
		at, doubt = r.tx.Delay(*wait.ForMs)
	}
	if wait.UntilMs != nil && (at == 0 || *wait.UntilMs < at) {
		at = max(*wait.UntilMs, 1)
	}
	if wait.UntilMs != nil && doubt != nil {
		doubt.LogMs = min(doubt.LogMs, *wait.UntilMs)
	}
	return at, doubt
}

// recordWinner records an open step's outcome.
func (r *run) recordWinner(o *pb.Open, outcome *pb.Arrival) *api.Event {
	event := state.Borrow[api.Event](r.tx)
	*event = api.Event{
		Place: o.Step.Place, Name: o.Step.Name, Kind: o.Step.Kind, Compensating: o.Compensating,
		Result: outcome.Result, Failure: outcome.Failure, Trace: outcome.Trace, BeganMs: o.BeganMs,
	}
	r.record(event)
	return event
}

// fireTimers handles whatever time has come. Everything that races a timer calls it first, so
// that the winner depends on the stamps alone, and not on how far behind the agenda is.
func (r *run) fireTimers() {
	if r.WakeAtMs != 0 && r.WakeAtMs <= r.tx.Now {
		r.WakeAtMs = r.tx.Proven(r.WakeDoubt)
		if r.WakeAtMs <= r.tx.Now {
			r.WakeAtMs, r.WakeDoubt = 0, nil
		}
	}
	for _, o := range slices.Clone(r.Open) {
		if o.Step.WakeAtMs == 0 || o.Step.WakeAtMs > r.tx.Now {
			continue
		}
		if proven := r.tx.Proven(o.Doubt); proven > r.tx.Now {
			o.Step.WakeAtMs = proven // Log time has jumped, and less has really passed.
			continue
		}
		if o.Step.Kind == api.StepKind_STEP_KIND_WAIT {
			r.recordWinner(o, timedOut)
		} else {
			o.Step.WakeAtMs = 0
		}
		r.addNews()
	}
}
