package workflow

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// The back-off after a panic doubles from the first of these to the second.
const (
	firstPanicBackOffMs = 1000
	maxPanicBackOffMs   = 5 * 60_000
)

// Start begins a run, unless one with its id exists.
func Start(tx *state.Tx, s *api.Start) *api.StartResult {
	r := load(tx, s.RunId)
	if r.started() {
		return &api.StartResult{}
	}
	r.start(s, tx.Origin)
	r.save()
	return &api.StartResult{Created: true}
}

func (r *run) start(s *api.Start, origin []byte) {
	r.Workflow = s.Workflow
	r.FairnessKey = s.FairnessKey
	r.Incarnation = hash(origin, r.id)
	r.CreatedAtMs, r.ExpiresAtMs, r.Wanted, r.Trace = r.tx.Now, 0, true, r.tx.Trace
	r.tx.Tally.Started++
	r.extendTape(r.Input, s.Input)
	if s.DelayMs > 0 {
		r.WakeAtMs, r.WakeDoubt = r.tx.Delay(s.DelayMs)
		r.DueSinceMs = r.WakeAtMs
	}
}

// Yield lets go of a run.
func Yield(tx *state.Tx, y *api.Yield) *api.Error {
	r, err := loadClaimed(tx, y.Hold)
	if err != nil {
		return err
	}
	if r.Revoked {
		y.Reason = nil // Whatever the worker has to say is out of date.
	}
	r.release(true)
	switch reason := y.Reason.(type) {
	case *api.Yield_Waiting:
		// With nothing pending, no news would ever come.
		r.Wanted = reason.Waiting < r.News || !slices.ContainsFunc(r.Open, pending)
		r.Panics, r.Trouble = 0, nil
	case *api.Yield_Panic:
		r.WakeAtMs, r.WakeDoubt = tx.Delay(min(int64(firstPanicBackOffMs)<<min(r.Panics, 20), maxPanicBackOffMs))
		r.Panics, r.Trouble = r.Panics+1, reason.Panic
	case *api.Yield_Pause:
		r.pause(reason.Pause)
	}
	r.save()
	return nil
}

// Finish ends a run, or begins it again.
func Finish(tx *state.Tx, f *api.Finish) *api.Error {
	r, err := loadHeld(tx, f.Hold)
	if err != nil {
		return err
	}
	r.finish(f)
	r.save()
	return nil
}

func (r *run) finish(f *api.Finish) {
	switch outcome := f.Outcome.(type) {
	case *api.Finish_Result:
		r.end(&pb.Ending{Status: api.RunStatus_RUN_STATUS_COMPLETED, Result: outcome.Result})
	case *api.Finish_Failure:
		r.end(&pb.Ending{Status: api.RunStatus_RUN_STATUS_FAILED, Failure: outcome.Failure})
		if outcome.Failure.GetKind() == api.Failure_KIND_CANCELED {
			r.Ending.Status = api.RunStatus_RUN_STATUS_CANCELED
		}
	case *api.Finish_ContinueAsNew:
		r.end(&pb.Ending{Result: outcome.ContinueAsNew})
	}
}

// end decides how the run ends. Save concludes it, now or when its last remote step is back.
func (r *run) end(ending *pb.Ending) {
	r.release(false)
	r.Ending, r.Paused, r.WakeAtMs, r.Panics, r.Trouble = ending, false, 0, 0, nil
	r.Open = slices.DeleteFunc(r.Open, func(o *pb.Open) bool { return !o.Step.Remote })
}

func (r *run) conclude() {
	r.Open, r.Branches = nil, nil
	r.forgetChildren()
	if !r.endDecided() {
		r.continueAsNew()
		return
	}
	r.Wanted = false
	r.EndedAtMs = r.tx.Now
	r.ExpiresAtMs = r.tx.After(r.tx.Settings().RunRetentionMs)
	r.tx.Tally.Ended[r.Ending.Status]++
	r.forgetSignals()
	for _, follower := range r.Followers {
		r.outbox = append(r.outbox, endMessage(r.id, follower, r.Ending.Result, r.Ending.Failure))
	}
	r.tx.Wake(endTopic(r.tx, r.id))
}

// continueAsNew keeps all that others have said to the run: unread signals, their keys, and a cancel.
// It drops the trace, which might otherwise never end.
func (r *run) continueAsNew() {
	r.eraseTape(r.History)
	r.eraseTape(r.Input)
	r.extendTape(r.Input, r.Ending.Result)
	r.Incarnation = hash(r.Incarnation, r.id)
	r.Generation++
	r.DueSinceMs = r.tx.Now
	r.Trace, r.Unseen = nil, 0
	r.Ending, r.Steps, r.Next, r.Wanted = nil, 0, 0, true
}

func endTopic(tx *state.Tx, id string) state.Topic { return state.TopicOf(Runs, tx.Namespace, id) }

// Control cancels, terminates, pauses or resumes a run. Asking twice is the same as asking once.
func Control(tx *state.Tx, c *api.Control) *api.Error {
	r, err := loadStarted(tx, c.RunId)
	if err != nil {
		return err
	}
	if r.endDecided() {
		if c.Action == api.Control_ACTION_CANCEL && r.Cancel != nil ||
			c.Action == api.Control_ACTION_TERMINATE && r.Ending.Status == api.RunStatus_RUN_STATUS_TERMINATED {
			return nil
		}
		return api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q has already ended: fork it to go on from one of its steps", r.id)
	}
	switch c.Action {
	case api.Control_ACTION_CANCEL:
		r.cancel(failure(api.Failure_KIND_CANCELED, cmp.Or(c.Reason, "canceled")))
	case api.Control_ACTION_TERMINATE:
		why := failure(api.Failure_KIND_TERMINATED, cmp.Or(c.Reason, "terminated"))
		r.end(&pb.Ending{Status: api.RunStatus_RUN_STATUS_TERMINATED, Failure: why})
	case api.Control_ACTION_PAUSE:
		r.pause(failure(api.Failure_KIND_APPLICATION, cmp.Or(c.Reason, "paused")))
	case api.Control_ACTION_RESUME:
		r.resume()
	}
	r.save()
	return nil
}

func (r *run) pause(why *api.Failure) {
	if r.Lease != 0 {
		r.Revoked = true
		r.addNews()
	}
	if !r.Paused {
		r.Paused, r.Trouble = true, why
	}
}

// resume also cuts short the back-off after a panic, but not a delayed start.
func (r *run) resume() {
	if r.Panics > 0 {
		r.WakeAtMs = 0
	}
	r.Paused, r.Panics, r.Trouble = false, 0, nil
}

func (r *run) cancel(why *api.Failure) {
	r.resume()
	if r.Cancel != nil {
		return
	}
	r.fireTimers()
	r.Cancel, r.WakeAtMs = why, 0
	for _, o := range slices.Clone(r.Open) {
		// An attempt that may be under way must still be able to record what it did.
		if !o.Compensating && !o.Step.Remote && pending(o) {
			r.passCancel(o.Step.ChildRunId)
			r.recordWinner(o, &pb.Arrival{Failure: why})
		}
	}
	r.addNews()
}

// Fork starts a new run from the beginning of a stopped run's history. Only one run may be able to
// compensate a step, so a fork that copies effects becomes the source's only heir, and the source ends.
func Fork(tx *state.Tx, f *api.Fork) *api.Error {
	source, err := loadStarted(tx, f.RunId)
	if err != nil {
		return err
	}
	events, err := source.eventsToFork(f.FromStep)
	if err != nil {
		return err
	}
	r := load(tx, f.NewRunId)
	if r.started() {
		return api.Errorf(api.Code_CODE_CONFLICT, "the run id %q is taken: fork to another", r.id)
	}
	r.start(&api.Start{Workflow: source.Workflow, FairnessKey: source.FairnessKey, Input: source.readTape(source.Input)}, tx.Origin)
	for _, event := range events {
		r.extendHistory(event)
	}
	r.Steps, r.Next = uint32(len(events)), f.FromStep
	r.save()
	if slices.ContainsFunc(events, couldBeUndone) {
		source.Heir = r.id
		if !source.ended() {
			why := failure(api.Failure_KIND_TERMINATED, "its fork "+r.id+" has taken over its effects")
			source.end(&pb.Ending{Status: api.RunStatus_RUN_STATUS_TERMINATED, Failure: why})
		}
		source.save()
	}
	return nil
}

// eventsToFork gives the history before a step of the main line. A branch's events lie before its
// join, so they come along with it.
func (r *run) eventsToFork(from uint32) ([]*api.Event, *api.Error) {
	if status := r.status(); status != api.RunStatus_RUN_STATUS_PAUSED && !status.Ended() {
		return nil, api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q is still going: pause or terminate it, and wait until it says so", r.id)
	}
	if from > r.Next {
		return nil, api.Errorf(api.Code_CODE_INVALID, "run %q cannot be forked from step %d, since it has come only to step %d", r.id, from, r.Next)
	}
	all := r.events()
	events := all[:1+slices.IndexFunc(all, func(e *api.Event) bool { return e.Place.Branch == "" && e.Place.Number+1 == from })]
	inherits := slices.ContainsFunc(events, couldBeUndone)
	if inherits && r.Heir != "" {
		return nil, api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q has passed its effects on to its fork %q, and two runs must not both "+
			"compensate them: fork that one, or this one from before its first step with effects", r.id, r.Heir)
	}
	// The history does not say which step a compensation undid. If it was one of those copied, the
	// fork would count on effects that are gone, and might undo them a second time.
	compensates := (*api.Event).GetCompensating
	if slices.ContainsFunc(events, compensates) || inherits && (r.Undoing || slices.ContainsFunc(all, compensates)) {
		return nil, api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q has begun its compensations, which a fork must neither copy nor repeat: "+
			"fork it from before its first step with effects", r.id)
	}
	return events, nil
}

func couldBeUndone(e *api.Event) bool {
	return len(e.Effects) > 0 || e.Kind == api.StepKind_STEP_KIND_CALL || e.Kind == api.StepKind_STEP_KIND_CHILD
}
