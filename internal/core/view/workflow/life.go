package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

func (r *run) start(s *api.Start, origin []byte) {
	r.Workflow = s.Workflow
	r.FairnessKey, r.Tags = s.FairnessKey, withTags("", s.Tags...)
	r.Incarnation, r.InputDigest = appendIncarnation(r.tx.Scratch(hashBytes), origin, r.id), s.InputDigest
	r.CreatedAtMs, r.ExpiresAtMs = r.tx.Now, 0
	r.Wanted, r.Trace = true, r.tx.Trace
	_, r.NamedOrigins = state.CutNamed(origin)
	r.KeysByChance, r.KeysByPeriod = state.IsOnceOrigin(origin), state.IsKeyedOrigin(origin)
	r.endDoubt()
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
	if _, waits := y.Reason.(*api.Yield_Waiting); !y.Settled && !waits {
		r.noteStrayCalls()
	}
	if !y.Settled {
		r.unsettle()
	}
	if y.Reason != nil && !y.GetHandBack() {
		r.acquit()
	}
	wanted := true
	switch reason := y.Reason.(type) {
	case *api.Yield_Waiting:
		// With nothing pending, no news would ever come.
		wanted = reason.Waiting < r.News || !slices.ContainsFunc(r.Open, pending)
		if r.Trace != nil && reason.Waiting < r.News && len(r.Open)+len(r.Branches) == 0 {
			r.Unseen = min(1, r.Steps) // The step that it last saw open has ended since.
		}
		r.Unsettled = false // Every branch has written the place that it stands at.
		r.unblock()
	case *api.Yield_Blocked:
		r.noteTried()
		r.block(reason.Blocked)
	}
	r.release(wanted)
	r.save()
	return nil
}

// Finish ends a run, or begins it again.
func Finish(tx *state.Tx, f *api.Finish) *api.Error {
	r, err := loadHeld(tx, f.Hold)
	if err != nil {
		return err
	}
	if o := r.lostStep(func(*pb.Open) bool { return true }); o != nil {
		r.release(true)
		r.pausePastLostStep(o)
	} else if f.GetFailure() == nil && r.hasFailedUnrecorded() {
		r.blockPastFailure("ends it without an error")
	} else {
		r.finish(f)
	}
	r.save()
	return nil
}

func (r *run) finish(f *api.Finish) {
	ending := state.Borrow[pb.Ending](r.tx)
	switch outcome := f.Outcome.(type) {
	case *api.Finish_Result:
		ending.Status, ending.Result = api.RunStatus_RUN_STATUS_COMPLETED, outcome.Result
	case *api.Finish_Failure:
		ending.Status, ending.Failure, ending.UndoError = api.RunStatus_RUN_STATUS_FAILED, outcome.Failure, f.UndoError
	case *api.Finish_ContinueAsNew:
		ending.Result, ending.HasCompensations = outcome.ContinueAsNew, f.HasCompensations
		if r.tx.HasFormat(12) {
			ending.PassedOn = f.PassedOn
		}
		if r.tx.HasFormat(14) {
			ending.GivenNames = f.GivenNames
		}
	default:
		return
	}
	if ending.Failure.GetKind() == api.Failure_KIND_CANCELED {
		ending.Status = api.RunStatus_RUN_STATUS_CANCELED
	}
	if r.tx.HasFormat(13) && slices.ContainsFunc(r.Open, isCall) { // The code has left it behind, and no event will close it.
		r.noteStrayCalls()
		r.enlistStrayCall("", false)
	}
	r.end(ending)
}

// end decides how the run ends. Save concludes it, now or when its last remote step is back.
func (r *run) end(ending *pb.Ending) {
	r.release(false)
	r.Ending, r.Losses = ending, nil
	r.Paused, r.Pauses, r.AwaitsChildren, r.WakeAtMs = false, nil, false, 0
	r.unblock()
	r.Open = slices.DeleteFunc(r.Open, func(o *pb.Open) bool { return !o.Step.Remote })
	if r.endDecided() && r.Successor == nil { // Otherwise the mailbox is the successor's.
		r.retakeUpdates()
		r.closeMailbox(&r.Signals)
	}
}

// conclude carries out the end that was decided.
func (r *run) conclude() {
	if r.Ending.HasCompensations && r.Cancel != nil {
		// The cancel would stop the next generation, which could not undo the steps of this one. The worker cannot
		// always know of it in time, so the run is replayed instead, and its code then finds that it is canceled.
		r.Ending, r.Wanted = nil, true
		return
	}
	if r.tx.HasFormat(14) && len(r.Open) > 0 && r.Ending.Status == api.RunStatus_RUN_STATUS_TERMINATED {
		r.setAsideSignalsOfRefusedSteps()
	}
	if r.Ending.BetweenSteps {
		events := r.events()
		r.tx.Spend(len(events) * eventWork)
		r.listBetweenSteps(events)
		r.Ending.BetweenSteps = false
	}
	if r.tx.HasFormat(12) {
		r.listCanceledSignals()
		r.listUndoneWork()
		r.dropReceipts()
	}
	r.Open, r.Branches, r.Winners, r.RefusedPlaces = nil, nil, nil, nil
	r.closeMailbox(&r.TakenUpdates)
	if !r.endDecided() {
		r.forgetChildren()
		r.continueAsNew()
		return
	}
	if status := r.Ending.Status; status == api.RunStatus_RUN_STATUS_FAILED || status == api.RunStatus_RUN_STATUS_CANCELED {
		r.cancelChildrenOfFailure()
	}
	r.leaveChildren()
	r.Wanted, r.ProbeAtMs = false, 0
	r.EndedAtMs = r.tx.Now
	r.beginRetention()
	r.tx.Tally.Ended[r.Ending.Status]++
	r.giveUpOnFirstSignal()
	r.tellFollowers()
	r.leaveParent()
	r.handBackSignals()
	r.tx.Wake(endTopic(r.tx, r.id))
	r.beginNext()
}

// continueAsNew keeps all that others have said to the run: unread signals and updates, their keys, and a cancel.
// It drops the trace, which might otherwise never end.
func (r *run) continueAsNew() {
	r.rememberBeginning()
	r.noteStepsInTail()
	r.eraseHistory()
	r.eraseTape(r.Input)
	r.extendTape(r.Input, r.Ending.Result)
	r.Incarnation = hash(r.Incarnation, r.id)
	r.Generation++
	r.KeysMayBeNew = r.KeysMayBeNew || r.mayHaveLeftLostPath()
	r.Predecessors, r.KeptTimeouts = nil, nil
	r.DueSinceMs = r.tx.Now
	r.Trace, r.Unseen = nil, 0
	r.Steps, r.Next, r.AfterSourcesSignal = 0, 0, 0
	r.UnheldSteps, r.SeenByNewer, r.EventsInDoubt = 0, nil, 0
	r.NeedsVersion, r.Unsettled, r.InputVersion, r.PassedOnFields = 0, false, new(r.HolderVersion), r.Ending.PassedOn
	r.GivenNames = r.Ending.GivenNames
	r.Ending, r.Wanted = nil, true
}

func endTopic(tx *state.Tx, id string) state.Topic { return state.TopicOf(Runs, tx.Namespace, id) }
