package workflow

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// doubt.go is about another call under an old key. The opposite can follow a loss too: the same call under a new key, which the
// outside service takes for a second request. A release only says that runs ask for the same things again, so it cannot decide
// that. The run is paused once, until it is resumed. Keys can be new where they depend on more than names:
//
//   - They belong to a generation, and the lost history may have ended that sooner or later.
//   - Some origins have a step's number in them, or a count of all starts. See origin.go.
//   - The run of a job without a run id is named by the job's number, and a schedule's by its time.
//   - A request with a key may be sent again, and another may have started its run, or a period of keys has ended. See keyed.go.

// maxStartsSinceRelease bounds how far that follows the runs which a released run starts. In a chain of runs it would never end.
const maxStartsSinceRelease = 4

// mayHaveLeftLostPath tells whether a lost history may have had this generation with other steps.
func (r *run) mayHaveLeftLostPath() bool {
	return (r.MayHaveDiverged || r.OutlivedLoss) && r.tx.HasFormat(12)
}

// pauseIfKeyMayBeNew is for a step that uses keys.
func (r *run) pauseIfKeyMayBeNew(cmd *api.Command) (paused bool) {
	if !r.KeysMayBeNew && (!r.mayHaveLeftLostPath() || !r.startsByNumber(cmd)) {
		return false
	}
	why := failure(api.Failure_KIND_REFUSED, fmt.Sprintf("%s, and may be new: a history that a restore, a recovery or a vouch has lost may have "+
		"taken step %q and those near it under other keys, so the service could act on them twice: ask it what it has done, "+
		"and then resume this run or terminate it; a release does not decide this", api.KeyInDoubt, cmd.Step.Name))
	why.Causes = []*api.Cause{{Code: api.KeyMayBeNewCode}}
	r.pause(overNewKey, why)
	if r.repeatsLostSteps() {
		r.Doubts, r.Released = r.losses(), true
	}
	r.endDoubt()
	r.KeysMayBeNew, r.OutlivedLoss = false, false
	r.save()
	return true
}

// startsByNumber tells whether a step may start a run whose keys depend on the other steps before it.
func (r *run) startsByNumber(cmd *api.Command) bool {
	if !r.NamedOrigins {
		return startsRun(cmd.Effects) || startsRun(cmd.Step.Sent)
	}
	marks := marksAtSite(r.tx, &pb.Request{Step: cmd.Step, Effects: cmd.Effects})
	return len(marks) > 0 && len(r.startedIDs(func(mark uint64) bool { return mark>>32 == marks[0]>>32 })) > maxStartedBefore
}

func pushesJob(cmd *api.Command) bool {
	isPush := func(effect *api.Effect) bool { return effect.GetPush() != nil }
	return slices.ContainsFunc(cmd.Effects, isPush) || slices.ContainsFunc(cmd.Step.Sent, isPush)
}

// jobRepetition is for a job that becomes a run. One that was pushed again after a loss has a new number.
// From format 12 on, its row says so itself.
func jobRepetition(tx *state.Tx, job *queue.Taken) *viewpb.Repetition {
	if job.Repetition != nil && job.RunID == "" && job.Number > tx.LastLoss() && tx.HasFormat(12) && !state.IsJobOrigin(job.Origin) {
		return moved(job.Repetition)
	}
	return job.Repetition
}

func moved(r *viewpb.Repetition) *viewpb.Repetition {
	return state.Either(r, &viewpb.Repetition{MayHaveMoved: true})
}
