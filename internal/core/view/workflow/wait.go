package workflow

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

var timedOut = &pb.Arrival{Failure: failure(api.Failure_KIND_TIMEOUT, "timed out")}

// wait opens a wait step. If it already has a winner, wait records that and returns the event.
func (r *run) wait(step *api.Step) *api.Event {
	o, wait := r.open(step), step.Wait
	deadline, doubt := r.deadline(wait)
	o.Step.Signal, o.Step.Sources = wait.Signal, wait.Sources
	forSignal := awaitsAnySignal(o.Step)
	if kept := r.keptTimeout(step.Place); kept != nil && forSignal && wait.UntilMs != nil {
		deadline, doubt = min(deadline, r.tx.Proven(kept)), kept
	}
	o.Step.ChildRunId, o.Step.ChildUid = wait.ChildRunId, wait.ChildUid
	o.Step.WakeAtMs = deadline
	o.Doubt = doubt
	o.Relative = forSignal && wait.ForMs != nil
	if o.Relative {
		o.BeganInTerm = r.tx.Term()
	}
	if r.Trace != nil || r.tx.HasFormat(12) && o.Step.Place.Branch != "" { // unusedSignals needs it in a race.
		o.BeganMs = r.tx.Now
	}

	inTime := func(a *pb.Arrival) bool { return a != nil && (deadline == 0 || a.TimeMs < deadline) }
	for _, child := range awaitedChildren(o.Step) {
		r.expectEnd(child.ChildRunId, child.ChildUid)
	}
	signal, end := r.firstArrival(o.Step)
	switch {
	case r.goesByWallClocks(o) && signal.GetUncertainUpToMs() != 0:
		if event := r.decideWait(o); event != nil || o.UndecidedUntilMs != 0 {
			return event
		}
		return r.recordWinner(o, timedOut, nil)
	case inTime(signal.Arrival):
		return r.readSignal(o, signal)
	case inTime(end.Arrival):
		return r.recordWinner(o, end.Arrival, end.source)
	case deadline != 0 && deadline <= r.tx.Now:
		return r.recordWinner(o, timedOut, nil)
	}
	return nil
}

// readSignal ends a wait with a signal from a mailbox, if the history has room.
func (r *run) readSignal(o *pb.Open, signal unreadSignal) *api.Event {
	event, read := r.recordSignal(o, signal.name, signal.Arrival, r.receiptOf(signal, o), r.keptMark(signal.name, signal.Key))
	if read {
		r.removeSignal(signal)
	}
	return event
}

// goesByWallClocks tells whether an open step waits for a signal until a deadline of which only wall clocks can say that it has not
// come. That is a time of day, or a time-out that began under another leader, since the steady clock may have missed an outage.
func (r *run) goesByWallClocks(o *pb.Open) bool {
	if !awaitsAnySignal(o.Step) || o.Step.ChildRunId != "" || o.Step.WakeAtMs == 0 {
		return false
	}
	if o.Relative {
		return o.BeganInTerm != r.tx.Term()
	}
	return o.Doubt == nil
}

// decideWait is for a wait that goes by wall clocks, whose signal may have come while log time was far behind. The signal wins if it was
// surely in time. Otherwise the wait is undecided until the clocks agree, since a fast clock looks just like a slow one until then.
// It gives the event if the signal has won. A wait that is not left undecided has no signal, or its deadline has come.
func (r *run) decideWait(o *pb.Open) *api.Event {
	tx, deadline := r.tx, max(o.Step.WakeAtMs, r.tx.Proven(o.Doubt))
	signal, end := r.firstArrival(o.Step)
	o.UndecidedUntilMs = 0
	switch {
	case end.Arrival != nil && end.TimeMs < deadline: // Another wait has taken the signal that came before it.
		return r.recordWinner(o, end.Arrival, end.source)
	case signal.Arrival == nil:
	case arrivedBy(tx, signal.Arrival) < deadline:
		return r.readSignal(o, signal)
	case tx.Uncertain() && signal.TimeMs < deadline:
		o.UndecidedUntilMs = tx.Now + uncertainPauseMs
	case deadline > tx.Now:
		o.UndecidedUntilMs = deadline // No later signal may overtake this one meanwhile.
	}
	return nil
}

// arrivedBy is the latest that a signal can have come. Counting back is too generous by any time that the aging clock has missed.
// So if it shows that the latest clock was wrong, the signal's own stamp holds.
func arrivedBy(tx *state.Tx, a *pb.Arrival) int64 {
	if a.NearLogTime && tx.WasFast(a.UncertainUpToMs, a.AgingMs) {
		return a.TimeMs
	}
	return max(a.TimeMs, tx.NoLaterThan(a.UncertainUpToMs, a.AgingMs))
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

// keepTimeout is for a wait with a doubt that a signal has just ended. Its event has only the latest time that the deadline can be.
func (r *run) keepTimeout(o *pb.Open) {
	r.KeptTimeouts = append(r.KeptTimeouts, &pb.KeptTimeout{Branch: o.Step.Place.Branch, Number: o.Step.Place.Number + 1, Doubt: o.Doubt})
}

// keptTimeout is that of the wait whose signal was set aside just before a place, or nil.
func (r *run) keptTimeout(place *api.Place) *viewpb.Doubt {
	for _, kept := range r.KeptTimeouts {
		if kept.Branch == place.Branch && kept.Number+1 == place.Number {
			return kept.Doubt
		}
	}
	return nil
}

// dropTimeouts forgets the kept time-outs that no wait can take over once an event is recorded.
// One of the main line stays if its signal was set aside, since a fork may begin there.
func (r *run) dropTimeouts(event *api.Event) {
	r.KeptTimeouts = slices.DeleteFunc(r.KeptTimeouts, func(kept *pb.KeptTimeout) bool {
		forForks := kept.Branch == "" && kept.Number < event.Place.Number
		return kept.Branch == event.Place.Branch && event.Kind != api.StepKind_STEP_KIND_SET_ASIDE && !forForks ||
			strings.HasPrefix(kept.Branch, innerPrefix(event.Place))
	})
}

// smallArrivalBytes is about the size of the failure that says that an outcome does not fit. Refusing less would save no room.
const smallArrivalBytes = 256

// fits tells whether the history has room for an outcome of an open step. Nobody knows the size of a signal or of a
// child's result when the wait for it begins, so the history's limit is checked again when it ends. Otherwise large
// ones would use up the room that is kept for compensations, or make the run too large to hand to a worker.
func (r *run) fits(o *pb.Open, outcome *pb.Arrival) bool {
	size := len(outcome.Result) + len(outcome.Key) + outcome.Failure.SizeVT()
	if size <= smallArrivalBytes || r.Cancel != nil && outcome.Failure == r.Cancel {
		return true
	}
	step := &api.Step{Place: o.Step.Place, Name: o.Step.Name, Kind: o.Step.Kind, Compensating: o.Compensating}
	if !step.Compensating && eventBytes(step) <= r.room(step) { // The reserve has room for one outcome of a wait that could begin now.
		return true
	}
	needed := eventBytes(step) + size
	// Other branches may be in the middle of calls. But the margin is there for outcomes that are too small to be kept apart.
	if step.Place.Branch != "" && !step.Compensating && (size > tailBytes || !r.tx.HasFormat(12)) {
		needed += overflowMargin
	}
	step.Kind = api.StepKind_STEP_KIND_CALL // Like a call, it has begun while there was room. The next step blocks the run.
	step.Result = outcome.Result            // Its size decides which reserves it may use.
	return needed <= r.room(step)
}

// recordWinner records an open step's outcome. One that does not fit is kept apart as a call's is, or else becomes a failure which
// says so. A signal goes through recordSignal. child is nil unless the outcome is that one's end.
func (r *run) recordWinner(o *pb.Open, outcome *pb.Arrival, child *api.Source) *api.Event {
	if len(o.Step.Sources) == 0 {
		child = nil
	}
	if outcome.Aftermath != nil {
		r.addRemnant(&pb.Member{Branch: o.Step.Place.Branch, Compensating: o.Compensating, Aftermath: outcome.Aftermath})
	}
	if r.overflows(&api.Step{
		Place: o.Step.Place, Name: o.Step.Name, Kind: api.StepKind_STEP_KIND_CALL, Compensating: o.Compensating,
		Result: outcome.Result, Failure: outcome.Failure,
	}) {
		event := r.eventOf(o, outcome)
		event.FromChild, event.Source = event.Failure == nil, child
		if r.lastApart != outcome { // Hundreds of branches may wait for one child, and share its end.
			r.lastApart = outcome
			r.storeApart(outcome.Result, outcome.Failure)
		}
		return r.recordApart(event)
	}
	event := r.winningEvent(o, outcome)
	event.FromChild, event.Source = event.Failure == nil, child
	r.record(event)
	return event
}

func (r *run) winningEvent(o *pb.Open, outcome *pb.Arrival) *api.Event {
	if !r.fits(o, outcome) {
		outcome = &pb.Arrival{Failure: &api.Failure{
			Kind: api.Failure_KIND_REFUSED, Details: api.Encode(&api.Error{Code: api.Code_CODE_TOO_LARGE}),
			Message: fmt.Sprintf("the %d bytes that this wait would get would take the run's history over %d: keep large values in keys, "+
				"or continue as new", len(outcome.Result)+outcome.Failure.SizeVT(), api.MaxHistoryBytes),
		}}
	}
	return r.eventOf(o, outcome)
}

func (r *run) eventOf(o *pb.Open, outcome *pb.Arrival) *api.Event {
	event := state.Borrow[api.Event](r.tx)
	*event = api.Event{
		Place: o.Step.Place, Name: o.Step.Name, Kind: o.Step.Kind, Compensating: o.Compensating,
		Result: outcome.Result, Failure: outcome.Failure, Trace: outcome.Trace, BeganMs: o.BeganMs,
	}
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
	var few [4]*pb.Open
	for _, o := range append(few[:0], r.Open...) { // Recording changes the list.
		if o.UndecidedUntilMs != 0 && r.decideWait(o) != nil {
			r.addNews()
			continue
		}
		if o.Step.WakeAtMs == 0 || o.Step.WakeAtMs > r.tx.Now || o.UndecidedUntilMs != 0 || !slices.Contains(r.Open, o) {
			continue
		}
		if proven := r.tx.Proven(o.Doubt); proven > r.tx.Now {
			o.Step.WakeAtMs = proven // Log time has jumped, and less has really passed.
			continue
		}
		if o.Step.Kind == api.StepKind_STEP_KIND_WAIT {
			r.recordWinner(o, timedOut, nil)
		} else {
			r.endBackOff(o.Step)
		}
		r.addNews()
	}
}

func (r *run) noteAwaitsTime() {
	if r.AwaitsTimeUnder != r.Lease {
		r.AwaitsTimeUnder = r.Lease
		r.save()
	}
}

// clockTrouble says what the run cannot do until the clocks agree, or is nil.
func (r *run) clockTrouble() *api.Failure {
	var what string
	switch {
	case !r.tx.Uncertain():
		return nil
	case r.Lease != 0 && r.AwaitsTimeUnder == r.Lease:
		what = "to be told the time"
	case slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.UndecidedUntilMs != 0 }):
		what = "to learn whether a signal came before its deadline"
	default:
		return nil
	}
	return failure(api.Failure_KIND_REFUSED, "the run waits "+what+", since the clocks of its partition's nodes disagree: "+
		"set the wrong one, or bring back a node that is away")
}
