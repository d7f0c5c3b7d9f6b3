package workflow

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// After a restore or a recovery a run does its lost steps again, and its calls get the keys that they had, which keeps a
// payment from being made twice. That is right as long as the run has learned nothing since: its code is deterministic, so
// it makes the same call. But any step may end otherwise the second time, and the next call may then be another one under the
// same key. No rule can tell which it is, since only the lost history knows. So the run is paused before that call, once.
//
// A run that is started after the loss is in the same doubt if the lost history may have had its start, since its keys come from the
// start's origin. So a viewpb.Repetition goes wherever an origin does.
//
// Nothing bounds how far a lost history had come, so the doubt passes from run to run without end. Only an operator ends it,
// by a release, which stands for all losses so far.
//
// Workers need no rule of their own. They are asked to open each call before its code starts, and the opening is what pauses the run.

// repeatsLostSteps tells whether a lost history may have used keys that the run has yet to use.
func (r *run) repeatsLostSteps() bool { return r.StartedAgain || r.LossSeen < r.tx.LastLoss() }

// noteOutcome looks at an event that is about to be recorded. Only a sleep and a join always end the same way,
// and the advice to continue as new, which follows from the history alone.
func (r *run) noteOutcome(event *api.Event) {
	if !r.repeatsLostSteps() {
		return
	}
	open := r.openAt(event.Place).GetStep()
	slept := open.GetKind() == api.StepKind_STEP_KIND_WAIT && open.Signal == "" && open.ChildRunId == "" && len(open.Sources) == 0 &&
		event.Failure.GetKind() == api.Failure_KIND_TIMEOUT
	advised := event.Kind == api.StepKind_STEP_KIND_VALUE && event.Name == "keelson: continue as new" && r.tx.HasFormat(12)
	if !slept && !advised && event.Kind != api.StepKind_STEP_KIND_JOIN {
		r.MayHaveDiverged = true
	}
}

// pauseIfKeyInDoubt looks at a step that is about to be taken. The caller answers as after pauseIfPastLostStep.
func (r *run) pauseIfKeyInDoubt(cmd *api.Command) (paused bool) {
	if r.obeyRelease(); r.repeatsLostSteps() && usesKeys(cmd) {
		r.noteStepsInTail()
	}
	// Only its own pause ends the doubt that a loop passes on to its jobs.
	if r.KeysMayBeNew && r.Generation > 0 && pushesJob(cmd) && r.pauseIfKeyMayBeNew(cmd) {
		return true
	}
	if (r.KeysMayBeNew || r.mayHaveLeftLostPath()) && usesKeys(cmd) && r.pauseIfKeyMayBeNew(cmd) {
		return true
	}
	if !r.MayHaveDiverged || !usesKeys(cmd) {
		return false
	}
	why := failure(api.Failure_KIND_REFUSED, fmt.Sprintf("%s: step %q and those after it get the keys that they had before a restore, a recovery or a vouch, "+
		"but the run may have taken another path since, as by reading another signal: resume it if the service has "+
		"no other request under those keys, and otherwise fork it from this step, which gives it new ones", api.KeyInDoubt, cmd.Step.Name))
	why.Causes = []*api.Cause{{Code: api.KeyInDoubtCode}}
	r.pause(overKeyInDoubt, why)
	r.Doubts, r.Released = r.losses(), true
	r.decideDoubt() // Whoever resumes the run has decided.
	r.save()
	return true
}

// rememberDoubt is for when a doubt over the run's calls ends. Those calls may have been made all the same.
func (r *run) rememberDoubt() {
	if r.tx.HasFormat(12) {
		r.EventsInDoubt = r.Steps
	}
}

func (r *run) decideDoubt() {
	r.OutlivedLoss = r.OutlivedLoss || r.repeatsLostSteps() && r.tx.HasFormat(12)
	r.endDoubt()
}

func (r *run) endDoubt() {
	r.rememberDoubt()
	r.LossSeen, r.StartedAgain, r.MayHaveDiverged = r.tx.LastLoss(), false, false
}

// losses are those that have put the run in doubt.
func (r *run) losses() []*viewpb.Loss {
	if r.LossSeen < r.tx.LastLoss() {
		return state.LatestLosses(r.Doubts, r.tx.LossAt(r.tx.LastLoss()))
	}
	return r.Doubts
}

func releaseKey(tx *state.Tx, workflow string) state.Key {
	return tx.Key(releases).Name(workflow).In(state.WholePartition)
}

// ReleaseRuns keeps this partition's runs from being paused over the losses so far. Both halves of a split inherit that.
func ReleaseRuns(tx *state.Tx, release *api.ReleaseRuns) *api.ReleaseRunsResult {
	key := releaseKey(tx, release.Workflow)
	var row pb.Release
	tx.Load(key, &row)
	row.LossSeen, row.UpTo = tx.LastLoss(), tx.Next()
	if tx.HasFormat(14) {
		row.AtMs = tx.Now + tx.Lag
	}
	if len(release.Covers) > 0 {
		row.Covers = release.Covers
	}
	tx.Save(key, &row)
	return &api.ReleaseRunsResult{SlotEnd: tx.Config().SlotEnd, UpTo: row.UpTo}
}

// isCovered compares a loss only with a number of its own partition. Each loss takes the counter past all that it has given out.
func isCovered(tx *state.Tx, loss *viewpb.Loss, release *pb.Release) bool {
	if tx.Owns(loss.Slot) {
		return loss.Number <= release.UpTo
	}
	i := slices.IndexFunc(release.Covers, func(covered *api.ReleaseRunsResult) bool { return loss.Slot < covered.SlotEnd })
	return i >= 0 && loss.Number <= release.Covers[i].UpTo
}

func (r *run) isReleasedFor(workflow string) bool {
	return releaseOf(r.tx, workflow, r.losses()) != nil
}

// releaseOf gives nil unless there is one that covers the losses.
func releaseOf(tx *state.Tx, workflow string, losses []*viewpb.Loss) *pb.Release {
	release := state.Borrow[pb.Release](tx)
	if !tx.Load(releaseKey(tx, workflow), release) || release.LossSeen != tx.LastLoss() ||
		slices.ContainsFunc(losses, func(loss *viewpb.Loss) bool { return !isCovered(tx, loss, release) }) {
		return nil
	}
	return release
}

// endPauseIfReleased is for a run that the sender of a release cannot have found among those to resume: it had a step out, or
// another reason for its pause.
func (r *run) endPauseIfReleased() {
	if r.tx.HasFormat(12) && r.isPaused(overKeyInDoubt) && (r.isReleasedFor("") || r.isReleasedFor(r.Workflow)) {
		r.endPauses(overKeyInDoubt)
	}
}

// obeyRelease ends a doubt that an operator has decided. A release of one workflow says nothing of the runs that this one starts.
func (r *run) obeyRelease() {
	r.noteStartInTail()
	switch inDoubt := r.repeatsLostSteps(); {
	case (inDoubt || r.Released) && r.isReleasedFor(""):
		r.Doubts, r.Released = nil, false
		r.decideDoubt()
	case inDoubt && r.isReleasedFor(r.Workflow):
		r.Doubts, r.Released = r.losses(), true
		r.decideDoubt()
	}
}

// usesKeys tells whether a step is about to make a call, or to start a run whose keys come from this one's.
func usesKeys(cmd *api.Command) bool {
	if cmd.Step.Kind == api.StepKind_STEP_KIND_CALL {
		return onlyOpens(cmd.Step)
	}
	return startsRun(cmd.Effects) || startsRun(cmd.Step.Sent)
}

// childStart is the notice that starts a child. The lost history may have started it too.
func (r *run) childStart(start *api.Start) *pb.Notice {
	return &pb.Notice{RunId: start.RunId, Kind: &pb.Notice_Start{Start: start}, Repetition: r.tx.Repetition}
}

// repetition is that of a step of this run. A commit may have read other data than before, and so may start a run with another input.
func (r *run) repetition(kind api.StepKind, place *api.Place) (repetition *viewpb.Repetition) {
	if inDoubt := r.repeatsLostSteps(); inDoubt || r.Released {
		repetition = &viewpb.Repetition{Losses: r.losses(), MayDiffer: inDoubt && kind != api.StepKind_STEP_KIND_CHILD}
	} else if r.OutlivedLoss && r.StartsSinceRelease < maxStartsSinceRelease {
		repetition = &viewpb.Repetition{StartsSinceRelease: r.StartsSinceRelease + 1}
	}
	if number := r.openAt(place).GetLostAt(); number != 0 {
		return state.Either(repetition, &viewpb.Repetition{Losses: r.tx.LossAt(number), MayDiffer: true})
	}
	return repetition
}

// inheritDoubt is for a run that has just started.
func (r *run) inheritDoubt(start *viewpb.Repetition) {
	if r.StartsSinceRelease = start.GetStartsSinceRelease(); r.StartsSinceRelease > 0 {
		r.OutlivedLoss = true
		return
	}
	r.StartedAgain, r.MayHaveDiverged, r.Doubts = start != nil, start.GetMayDiffer(), start.GetLosses()
	r.KeysMayBeNew = start.GetMayHaveMoved()
}
