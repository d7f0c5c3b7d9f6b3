package workflow

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run may be paused for several reasons at once. Its description has them all, and each lasts until its own remedy:
//
//   - A resume ends every one. It names the run, so its sender can have read them.
//   - A bulk resume is refused while the run might repeat work that is known to have been done, or undone.
//   - A release ends only a doubt about keys.
//   - A run's first cancel ends those that do not put its compensations in doubt too.
const (
	byOperator         = pb.Pause_KIND_OPERATOR
	asPrecaution       = pb.Pause_KIND_PRECAUTION
	overEffectsInDoubt = pb.Pause_KIND_EFFECTS_IN_DOUBT
	overKeyInDoubt     = pb.Pause_KIND_KEY_IN_DOUBT
	overRelative       = pb.Pause_KIND_RELATIVE
	overNewKey         = pb.Pause_KIND_KEY_MAY_BE_NEW
)

// maxPausesOfAKind bounds a run's row, since a recovery may put a step in doubt in each of hundreds of branches.
const maxPausesOfAKind = 8

func (r *run) pause(kind pb.Pause_Kind, why *api.Failure) {
	if r.Lease != 0 {
		r.Revoked = true
		r.addNews()
	}
	if !r.tx.HasFormat(12) {
		r.pauseInFormat9(why)
		return
	}
	pauses, alike := r.pauses(), 0
	for _, p := range pauses {
		if p.Kind != kind {
			continue
		}
		if alike++; kind == byOperator || alike == maxPausesOfAKind || p.Why.GetMessage() == why.Message {
			return
		}
	}
	r.rememberBug()
	r.Paused, r.Trouble, r.Pauses = true, nil, append(slices.Clip(pauses), &pb.Pause{Kind: kind, Why: why})
}

func (r *run) pauses() []*pb.Pause {
	if r.Paused && len(r.Pauses) == 0 {
		return []*pb.Pause{pauseOfFormat9(r.Trouble)}
	}
	return r.Pauses
}

func (r *run) isPaused(kind pb.Pause_Kind) bool {
	return slices.ContainsFunc(r.pauses(), func(p *pb.Pause) bool { return p.Kind == kind })
}

// endPauses resumes the run unless it is paused for a reason of another kind.
func (r *run) endPauses(kinds ...pb.Pause_Kind) {
	left := slices.DeleteFunc(slices.Clone(r.pauses()), func(p *pb.Pause) bool { return slices.Contains(kinds, p.Kind) })
	if len(left) == 0 || !r.tx.HasFormat(12) {
		r.resume()
	} else {
		r.Pauses, r.Trouble = left, nil
	}
}

// checkBulkResume says why the run must be resumed by name, if it must.
func (r *run) checkBulkResume() *api.Error {
	if r.isPaused(overEffectsInDoubt) || r.isPaused(overRelative) {
		return api.Errorf(api.Code_CODE_WRONG_STATUS,
			"run %q is paused because its work could be done twice or not at all: describe it, and resume it by name", r.id)
	}
	return nil
}

// resume also cuts short a blocked run's back-off, but not a delayed start.
func (r *run) resume() {
	if r.Paused && r.Losses.GetCrashes() > aloneAfter {
		r.Losses.Crashes = aloneAfter // It may not have been mended, so it is tried alone again.
	}
	r.Paused, r.Pauses = false, nil
	r.tryAgain()
}

// trouble says why the run is paused or blocked. Several reasons have no cause, since the code of a key in doubt
// tells a client that a release is all that the run needs.
func (r *run) trouble() *api.Failure {
	switch len(r.Pauses) {
	case 0:
		return r.Trouble
	case 1:
		return r.Pauses[0].Why
	}
	var reasons []string
	for _, p := range slices.Backward(r.Pauses) { // A list shows only the beginning, and the newest may not have been read yet.
		reasons = append(reasons, p.Why.GetMessage())
	}
	return failure(api.Failure_KIND_REFUSED, strings.Join(reasons, "; also: "))
}
