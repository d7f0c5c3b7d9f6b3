package workflow

import (
	"keelson.dev/keelson/internal/view/limit"
	"keelson.dev/keelson/internal/view/state"
)

// A run needs its permits before it is first claimed, and keeps them until it ends, however it
// waits meanwhile. So what a limit counts does not depend on whether a worker keeps the run in memory.

// settlePermits asks for those that the run needs, and returns those that it has no use for.
func (r *run) settlePermits() {
	switch {
	case r.ended():
		r.Permits = limit.Return(r.tx, r.Permits)
	case r.Begun:
	case r.needsWorker():
		r.Permits = limit.Ask(r.tx, r.Permits, limit.Work{Workflow: r.Workflow, RunID: r.id, Key: r.FairnessKey, Slot: r.slot})
	default:
		r.Permits = limit.Withdraw(r.tx, r.Permits)
	}
}

// Offer gives a run the permit that it asked for, and tells whether it still wanted that.
func Offer(tx *state.Tx, grant *limit.Grant) bool {
	r := load(tx, grant.Asker.RunId)
	if !limit.Accept(r.Permits, grant) {
		return false
	}
	r.save()
	return true
}
