package workflow

import (
	"keelson.dev/keelson/internal/view/limit"
	"keelson.dev/keelson/internal/view/queue"
	"keelson.dev/keelson/internal/view/relay"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A run needs its permits before it is first claimed, and keeps them until it ends, however it
// waits meanwhile. So what a limit counts does not depend on whether a worker keeps the run in memory.
// It keeps its job's place among those with the same order key for as long.

// settlePermits asks for those that the run needs, and returns those that it has no use for.
func (r *run) settlePermits() {
	switch {
	case r.ended():
		r.Permits = limit.Return(r.tx, r.Permits)
		vacate(r.tx, r.OrderPlace)
		r.OrderPlace = nil
	case r.Begun:
	case r.needsWorker(), r.Blocks > 0 && r.wantsWorker(): // Other code may take a blocked run at any moment.
		r.Permits = limit.Ask(r.tx, r.Permits, limit.Work{Workflow: r.Workflow, RunID: r.id, Key: r.FairnessKey, Slot: r.slot})
	default:
		r.Permits = limit.Withdraw(r.tx, r.Permits)
	}
}

// vacate lets the next job with an order key go ahead, if there is a place. That lies in the run's own slot unless usableID has given a hash.
func vacate(tx *state.Tx, place *viewpb.OrderPlace) {
	switch {
	case place == nil:
	case relay.Direct(tx, place.Slot):
		queue.Vacate(tx, place)
	default:
		post(tx, place.Slot, &pb.Message{Kind: &pb.Message_Vacated{Vacated: place}})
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
