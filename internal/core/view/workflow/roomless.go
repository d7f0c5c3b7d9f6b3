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
// At any other step it leaves its worker again, unless another branch is between two steps, and so may be about to stop a child.
// For that one's sake the step is put off, or else is too early for a while.

const (
	// untilRoom is the WakeAtMs of a call or a commit whose next attempt waits only for room. It is on no agenda.
	untilRoom = heldBack - 1
	whyNoRoom = "the step waits for room under a limit"
	// spareMs bounds that while, since a branch that has ended looks just the same.
	spareMs = 5000
)

func hasCode(kind api.StepKind) bool {
	return kind == api.StepKind_STEP_KIND_CALL || kind == api.StepKind_STEP_KIND_COMMIT
}

func awaitsRoom(step *api.OpenStep) bool { return step.WakeAtMs == untilRoom && hasCode(step.Kind) }

// endBackOff lets a step's next attempt begin. A worker need not ask before that, so without room the step stays put off.
func (r *run) endBackOff(step *api.OpenStep) {
	if step.WakeAtMs = 0; r.StandsAside && hasCode(step.Kind) && r.tx.HasFormat(12) {
		step.WakeAtMs = untilRoom
	}
}

// wantRoomForSteps keeps a run asking for room, though its worker has left it as one that only waits.
func (r *run) wantRoomForSteps() {
	if r.StandsAside && r.Lease == 0 && !r.Wanted && slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return awaitsRoom(o.Step) }) {
		r.Wanted, r.RoomlessNews = true, r.News+1
	}
}

// giveStepsRoom is for a run that no longer stands aside.
func (r *run) giveStepsRoom() (some bool) {
	for _, o := range r.Open {
		if awaitsRoom(o.Step) {
			o.Step.WakeAtMs, some = 0, true
		}
	}
	return some
}

// tryWithoutRoom is for a run that has been held for a while. The caller saves it.
func (r *run) tryWithoutRoom() {
	r.Roomless = r.Roomless || r.mayTryWithoutRoom()
}

// mayTryWithoutRoom is false while a call or a commit is open and not in a back-off, since a worker could try that again unasked.
func (r *run) mayTryWithoutRoom() bool {
	mayRun := func(o *pb.Open) bool { return hasCode(o.Step.Kind) && (o.Step.WakeAtMs == 0 || isHeldBack(o)) }
	return r.StandsAside && r.Begun && r.RoomlessNews != r.News+1 && r.needsWorker() && !r.Unsettled && r.Blocks == 0 &&
		!slices.ContainsFunc(r.Open, mayRun) && r.hasUnfinishedChild()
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
	if step := cmd.Step; r.canPutOff(step) && r.mayGoOnBeside(step.Place.Branch) {
		o := r.open(step)
		o.Step.WakeAtMs, o.Step.LastError = untilRoom, whyNoRoom
		o.Step.NotBegun = step.Retry.GetNotBegun() && r.tx.HasFormat(13) // Only such a worker opens the call again before its code starts.
		return r.leaveOpen(step)
	}
	if r.tx.HasFormat(14) && r.mayGoOnBeside(cmd.Step.Place.Branch) && r.sparesHold() {
		return tooEarly
	}
	r.RoomlessNews = r.News + 1
	r.release(true)
	r.save()
	return &api.StepOutcome{Yielded: true}
}

// canPutOff is false for a branch's first step, since no new race may begin.
func (r *run) canPutOff(step *api.Step) bool {
	return hasCode(step.Kind) && step.Place.Number > 0 && step.Failure == nil && r.openAt(step.Place) == nil &&
		(onlyOpens(step) || step.Kind == api.StepKind_STEP_KIND_COMMIT && step.Retry == nil)
}

// mayGoOnBeside tells whether another branch is between two steps, and so may be about to stop a child.
func (r *run) mayGoOnBeside(branch string) bool {
	return slices.ContainsFunc(r.Branches, func(b *pb.Branch) bool {
		return areSideBySide(b.Name, branch) && r.openAt(&api.Place{Branch: b.Name, Number: b.Next}) == nil
	})
}

// sparesHold is true for spareMs from when it is first asked of a hold with its present news, so each piece of news has that long.
// The note lasts longer, to tell that the time is over.
func (r *run) sparesHold() bool {
	const noteMs = 60_000
	row, note := r.tx.Key(SparedHolds).Name(r.id).Uint(r.Epoch).Uint(r.News).In(r.slot), new(pb.Grace)
	if !r.tx.Load(row, note) {
		keepNote(r.tx, row, r.tx.Now+noteMs)
		return true
	}
	return r.tx.Now < note.UntilMs-noteMs+spareMs
}

func (r *run) needsRoomFor(cmd *api.Command) bool {
	step := cmd.Step
	if r.cancelOf(step.Place.Branch, step.Compensating) != nil && (cancelStops(step) || step.Failure != nil) {
		return false
	}
	// A new race, or a deadline from the present time, would count the wait for room against work that cannot have begun.
	// In a race that has begun, time passes with or without room. Before format 14, a branch's timer needs room too.
	if step.Place.Branch != "" && (step.Place.Number == 0 && step.Kind != api.StepKind_STEP_KIND_JOIN ||
		!r.tx.HasFormat(14) && step.Wait != nil && (step.Wait.ForMs != nil || step.Wait.UntilMs != nil)) {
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
