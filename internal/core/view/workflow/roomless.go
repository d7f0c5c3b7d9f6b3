package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A parent that has stood aside needs room to go on, and the child that has the room may be waiting to be stopped by it. The child
// cannot hand the room over, since the limit may be what keeps their work apart. So a parent that stays held is claimed without room,
// once for each piece of news. It may take the steps that do no work: decide a race that has begun, wait, signal its children, and end.
// At any other step it leaves its worker again.

// tryWithoutRoom is for a run that has been held for a while. The caller saves it.
func (r *run) tryWithoutRoom() {
	r.Roomless = r.Roomless || r.mayTryWithoutRoom()
}

// mayTryWithoutRoom is false while a call or a commit is open, since a worker need not ask before it tries one again.
func (r *run) mayTryWithoutRoom() bool {
	hasCode := func(o *pb.Open) bool {
		return o.Step.Kind == api.StepKind_STEP_KIND_CALL || o.Step.Kind == api.StepKind_STEP_KIND_COMMIT
	}
	return r.StandsAside && r.Begun && r.RoomlessNews != r.News+1 && r.needsWorker() && !r.Unsettled && r.Blocks == 0 &&
		!slices.ContainsFunc(r.Open, hasCode) && r.hasUnfinishedChild()
}

// hasUnfinishedChild looks at only a few of the detached ones.
func (r *run) hasUnfinishedChild() bool {
	return r.scope() != nil || slices.ContainsFunc(keysIn(r.tx, r.tx.Key(Children).Name(r.id), childrenNamed), func(key state.Key) bool {
		child := new(pb.Child)
		return r.tx.Load(key, child) && child.End == nil
	})
}

// yieldIfNeedsRoom looks at a step that is about to be taken. No call can be under way beside it.
func (r *run) yieldIfNeedsRoom(cmd *api.Command) *api.StepOutcome {
	if !r.Roomless || !r.needsRoomFor(cmd) {
		return nil
	}
	r.RoomlessNews = r.News + 1
	r.release(true)
	r.save()
	return &api.StepOutcome{Yielded: true}
}

func (r *run) needsRoomFor(cmd *api.Command) bool {
	step := cmd.Step
	if r.cancelOf(step.Place.Branch, step.Compensating) != nil && (cancelStops(step) || step.Failure != nil) {
		return false
	}
	// A new race, a timer beside other branches, or a deadline from the present time would count the wait for room against the work.
	if step.Place.Branch != "" && (step.Place.Number == 0 && step.Kind != api.StepKind_STEP_KIND_JOIN ||
		step.Wait != nil && (step.Wait.ForMs != nil || step.Wait.UntilMs != nil)) {
		return true
	}
	switch step.Kind {
	case api.StepKind_STEP_KIND_VALUE, api.StepKind_STEP_KIND_CALL, api.StepKind_STEP_KIND_CHILD:
		return true
	case api.StepKind_STEP_KIND_COMMIT: // One that has read anything may have seen the child's work half done.
		effects := slices.Concat(cmd.Effects, step.Sent)
		return len(effects) == 0 || len(cmd.Conditions) > 0 || step.OpenAt != "" ||
			slices.ContainsFunc(effects, func(e *api.Effect) bool { return !r.signalsChild(e.GetSignal()) })
	}
	return false
}

func (r *run) signalsChild(s *api.Signal) bool {
	return s != nil && s.Start == nil && len(keysIn(r.tx, r.tx.Key(Children).Name(r.id).Name(s.RunId), 1)) > 0
}
