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

// blockPastFailure takes the run from a worker whose code does something else.
func (r *run) blockPastFailure(what string) {
	r.Losses = nil
	r.noteTried()
	r.block(failure(api.Failure_KIND_MISMATCH, fmt.Sprintf("run %s/%s has failed and canceled its children, but the code %s; "+
		"the run is blocked until it is canceled, or a worker has the code that failed here", r.Workflow, r.id, what)))
	r.release(true)
}
