package workflow

import (
	"fmt"

	"keelson.dev/keelson/api"
)

// A run's failure is in no event until a compensation is recorded, but it has canceled the children before that.
// Code that no longer fails there would go on without their work, so home blocks it like any other mismatch.

// hasFailedUnrecorded tells whether only compensations and a failure may follow. After a cancel, nothing else takes effect anyway.
func (r *run) hasFailedUnrecorded() bool {
	return r.tx.HasFormat(12) && r.Undoing && r.ChildrenCanceledAt != 0 && r.Cancel == nil
}

// keepsPathOfFailure tells whether newer code must be told to take the path on which the run has failed. Once a compensation is
// recorded, its stamp does that, and the later ones may take new paths.
func (r *run) keepsPathOfFailure() bool {
	if !r.tx.HasFormat(13) || !r.hasFailedUnrecorded() {
		return false
	}
	events := r.events()
	r.tx.Spend(len(events) * eventWork)
	return !undoesRun(events)
}

// blockPastFailure takes the run from a worker whose code does something else.
func (r *run) blockPastFailure(what string) {
	r.Losses = nil
	r.noteTried()
	r.block(failure(api.Failure_KIND_MISMATCH, fmt.Sprintf("run %s/%s has failed and canceled its children, but the code %s; "+
		"the run is blocked until it is canceled, or a worker has the code that failed here", r.Workflow, r.id, what)))
	r.release(true)
}
