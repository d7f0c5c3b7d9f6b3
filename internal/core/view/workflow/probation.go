package workflow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run whose code kills its process would go from worker to worker, and kill them all. The log sees only that a
// lease has expired, and with it all the runs that it held, whether the cause was one of them or a power cut. So
// a lost lease blames nobody. It only makes each of its runs begin its next activation on probation:
//
//  1. The worker says that the run's code is about to begin. Without that, a run that was claimed by a worker which
//     was already dead or frozen would be blamed too.
//  2. If the lease expires before the probation is over, that is a crash. A probation is short, so an ordinary kill
//     seldom falls into one, however long the run's calls take.
//  3. Many runs crash together, so after one crash a worker begins with only a few such runs, and after two, with only
//     one, with nothing else running. Only crashes in that isolation count as attempts, and lead to a pause.
//  4. Code may take longer to kill its worker than the probation lasts. So the next probation is longer if the lease
//     expires after one was survived, with no step recorded. Other branches' steps do not count while a step's code keeps being cut short.
//
// A run that has lost no lease pays nothing for this. journal/design/crashing-runs.md has the options that were not taken.
const (
	fewAfter   = 1
	aloneAfter = 2
	pauseAfter = aloneAfter + 2
	// A worker that lives may have been stalled by the run itself, so its word counts only for so many losses.
	maxExcusedLeases = 12

	firstProbationMs = 250
	// Each late loss makes the probation 2^probationGrowth times as long, until there have been maxLateLosses.
	probationGrowth = 3
	maxLateLosses   = 5
)

// Probation notes what a worker says about the probation of a run that it holds.
func Probation(tx *state.Tx, p *api.Probation) (*api.ProbationResult, *api.Error) {
	if stage, ok := p.Stage.(*api.Probation_Begin); ok && !stage.Begin && tx.HasFormat(12) {
		load(tx, p.Hold.RunId).excuse(p.Hold)
		return new(api.ProbationResult), nil
	}
	r, err := loadHeld(tx, p.Hold)
	if err != nil {
		return nil, err
	}
	// Without losses, the message was overtaken by a step that ended the probation.
	if losses := r.Losses; losses != nil {
		switch stage := p.Stage.(type) {
		case *api.Probation_Begin:
			losses.OnProbation = !p.Crowded
		case *api.Probation_Attempt_:
			losses.Step, losses.LastAttempt = stage.Attempt.GetStep(), stage.Attempt.GetLast()
		case *api.Probation_Survived:
			losses.OnProbation, losses.Survived = false, true
			if !r.hasAbandonedCode() {
				losses.Crashes = 0
			}
		}
		r.save()
	}
	return &api.ProbationResult{CancelRequested: r.Cancel != nil}, nil
}

// probationTerms are those for the run's next activation, or nil if it needs no probation.
func (r *run) probationTerms() *api.ProbationTerms {
	if r.Losses == nil {
		return nil
	}
	terms := &api.ProbationTerms{LengthMs: firstProbationMs << (probationGrowth * r.Losses.Late)}
	switch {
	case r.Losses.Crashes >= aloneAfter:
		terms.Isolation = api.ProbationTerms_ISOLATION_ALONE
	case r.Losses.Crashes >= fewAfter:
		terms.Isolation = api.ProbationTerms_ISOLATION_FEW
	}
	return terms
}

// loseLease releases a run whose worker's lease has expired, and pauses it if it has been shown to be the cause.
func (r *run) loseLease() {
	losses := cmp.Or(r.Losses, new(pb.Losses))
	r.Losses = losses
	losses.Leases++
	// A worker hands a run back as it abandons its code, which may then kill while the run waits to be alone again.
	crashed := losses.OnProbation || losses.Crashes >= aloneAfter && !losses.Survived && r.hasAbandonedCode()
	lastAttempt := losses.LastAttempt
	if crashed {
		if losses.Crashes++; r.tx.HasFormat(12) {
			holds := losses.CrashedHolds
			losses.CrashedHolds = append(slices.Clone(holds[len(holds)-min(len(holds), int(losses.Crashes)-1):]), r.Epoch)
		}
	} else if losses.Survived {
		losses.Late = min(losses.Late+1, maxLateLosses)
	}
	losses.Interrupted = nil
	for _, o := range r.Open {
		if hasCode(o.Step.Kind) && !pending(o) {
			losses.Interrupted = append(losses.Interrupted, o.Step.Place)
		}
	}
	r.release(true)
	if crashed && (losses.Crashes >= pauseAfter || losses.Crashes > aloneAfter && lastAttempt) {
		r.pause(asPrecaution, r.crashFailure("it is paused so that it kills no more: deploy a fix and resume it, or cancel it"))
	}
}

// excuse is for a worker that takes its begin back after its lease has ended. It was only cut off, so that loss was no crash.
func (r *run) excuse(hold *api.Hold) {
	i := slices.Index(r.Losses.GetCrashedHolds(), hold.Epoch)
	if i < 0 || r.Losses.Crashes == 0 || r.Losses.Leases > maxExcusedLeases {
		return
	}
	r.Losses.CrashedHolds = slices.Delete(r.Losses.CrashedHolds, i, i+1)
	r.Losses.Crashes--
	if len(r.Pauses) > 0 {
		r.Pauses = slices.DeleteFunc(r.Pauses, func(p *pb.Pause) bool { return p.Why.Kind == api.Failure_KIND_CRASHED })
		r.Paused = len(r.Pauses) > 0
	}
	r.save()
}

// endProbation forgets what a holder has said, as the run is released.
func (r *run) endProbation() {
	if losses := r.Losses; losses != nil {
		losses.OnProbation, losses.Survived, losses.LastAttempt = false, false, false
	}
}

// noteProgress is for a step that has come from the run's worker. One of the main line clears the run, unless it is
// only put off, or its code is still running. One of a branch does not, since another branch may be about to crash, but it makes a later loss
// no reason for a longer probation, unless another branch is still in a step that an earlier loss has cut short.
func (r *run) noteProgress(step *api.Step) {
	if r.Losses == nil || step.Retry.GetPostponed() || r.leavesCodeRunning(step.Retry.GetError()) {
		return
	}
	r.Losses.Interrupted = slices.DeleteFunc(r.Losses.Interrupted, func(p *api.Place) bool { return samePlace(p, step.Place) })
	if step.Place.Branch == "" {
		r.Losses = nil
	} else if r.Losses.Survived && step.Retry == nil && len(r.Losses.Interrupted) == 0 {
		r.Losses.Survived, r.Losses.Late = false, 0
	}
}

// acquit is for a worker that has lived through all that the code had to do.
func (r *run) acquit() {
	if r.Losses != nil && !r.hasAbandonedCode() {
		r.Losses = nil
	}
}

func (r *run) hasAbandonedCode() bool {
	return slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return r.leavesCodeRunning(o.Step.LastError) })
}

// leavesCodeRunning tells whether an attempt has failed because its code was abandoned. Released workers say that only in words.
func (r *run) leavesCodeRunning(attemptsError string) bool {
	return r.tx.HasFormat(12) && strings.Contains(attemptsError, "its code did not return when its context ended")
}

// mustShowAttempts tells whether the run's calls and commits are to be opened before they begin. Home could otherwise not know
// of a branch that never gets to record anything. A run pays for that only from its second loss on.
func (r *run) mustShowAttempts() bool { return r.Losses.GetLeases() > 1 && len(r.Branches) > 0 }

// crashFailure tells an operator of the evidence, and what comes of it.
func (r *run) crashFailure(consequence string) *api.Failure {
	losses := r.Losses
	message := fmt.Sprintf("%d workers have died with this run, %d of them soon after they began its code", losses.Leases, losses.Crashes)
	if alone := int(losses.Crashes) - aloneAfter; alone > 0 {
		message += fmt.Sprintf(" and %d with no other run at work", alone)
	}
	if losses.Step != "" {
		message += fmt.Sprintf("; the last step that it began was %q", losses.Step)
	}
	return failure(api.Failure_KIND_CRASHED, message+"; "+consequence)
}
