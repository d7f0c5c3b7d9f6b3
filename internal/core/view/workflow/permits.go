package workflow

import (
	"fmt"
	"math/bits"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run needs its permits before it is first claimed, and keeps them until it ends, however it
// waits meanwhile. So what a limit counts does not depend on whether a worker keeps the run in memory.
// It keeps its job's place among those with the same order key for as long.
//
// The exception is a parent that has started a child under one of its own limits. Such parents could fill the limit, and wait for
// ever. So one stands aside while it waits for such a child: it gives up its permits, and asks again when it can go on.
// It keeps them through a wait for any other child, since a limit of one may be what keeps two runs apart.

// settlePermits asks for those that the run needs, and returns those that it has no use for.
func (r *run) settlePermits() {
	if r.tx.HasFormat(14) { // It may have taken them over behind the walk that follows a loss.
		limit.Recount(r.tx, r.Permits)
	}
	if r.endStayForRoom(); r.OwesRoom && r.Lease == 0 {
		r.giveWay()
	}
	stoodAside := r.StandsAside
	r.StandsAside = r.Roomless || r.Lease == 0 && (r.StandsAside || r.SharesLimit && r.waitsForRival())
	if r.wantRoomForSteps(); stoodAside && !r.StandsAside {
		r.giveStepsRoom()
	}
	r.AwaitsRoomBack = r.AwaitsRoomBack && !r.StandsAside && !r.ended()
	switch {
	case r.ended():
		r.Permits, r.LentTo = limit.Return(r.tx, r.Permits), nil
		vacate(r.tx, r.OrderPlace)
		r.OrderPlace = nil
	case r.AwaitsRoomBack:
		r.askForPermit(borrowerPriority)
		r.AwaitsRoomBack = limit.Asking(r.Permits)
	case r.Begun && !r.StandsAside:
	case r.Roomless && r.Lease != 0:
		if r.askForPermit(0); !limit.Asking(r.Permits) {
			r.Roomless, r.StandsAside = false, false
			if limit.Use(r.tx, r.Permits); r.giveStepsRoom() {
				r.addNews()
			}
		}
	case r.needsWorker() && len(r.LentTo) > 0:
		r.askForPermit(borrowerPriority)
	case r.needsWorker(), r.Blocks > 0 && r.wantsWorker(): // Other code may take a blocked run at any moment.
		r.askForPermit(0)
	default:
		r.Permits = limit.Withdraw(r.tx, r.Permits)
	}
}

// giveWay gives up the room that the run owes. A busy lender first asks for its key's permit again. Another run could otherwise
// take that, wait with it for the borrower's room, and keep the lender from asking for this.
func (r *run) giveWay() {
	r.OwesRoom, r.StandsAside = false, true
	i := r.permitFor(&pb.Room{Workflow: r.Workflow, Key: r.FairnessKey})
	if i < 0 || i == len(r.Permits)-1 || len(r.LentTo) == 0 || !r.needsWorker() {
		r.Permits = limit.Withdraw(r.tx, r.Permits)
		return
	}
	own := r.Permits[i:]
	r.Permits = slices.Clone(r.Permits[:i])
	r.askForPermit(borrowerPriority)
	limit.Return(r.tx, own)
}

func (r *run) askForPermit(priority uint32) {
	r.Permits = limit.Ask(r.tx, r.Permits, limit.Work{Workflow: r.Workflow, RunID: r.id, Key: r.FairnessKey, Slot: r.slot, Priority: priority})
}

// waitsForRival tells whether the run waits for one that may need its room. Of a child from before a continue-as-new, it cannot know.
func (r *run) waitsForRival() bool {
	if r.atBarrier() {
		if s := r.scope(); r.AwaitsChildren || s != nil && s.SharesLimit {
			return s != nil && s.SharesLimit
		}
	}
	isRival := func(s *api.Source) bool { return !r.child(s.ChildRunId, s.ChildUid).GetNeedsNoRoom() }
	return slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return slices.ContainsFunc(awaitedChildren(o.Step), isRival) })
}

// noteSharedLimit tells whether a child that is being started needs room under one of the run's limits.
func (r *run) noteSharedLimit(child *api.Start) bool {
	shares := limit.TakesRoomOf(r.tx, r.Permits, child.Workflow, child.FairnessKey)
	r.SharesLimit = r.SharesLimit || shares
	return shares
}

// vacate lets the next job with an order key go ahead, if there is a place. That lies in the run's own slot.
func vacate(tx *state.Tx, place *viewpb.OrderPlace) {
	switch {
	case place == nil:
	case relay.Direct(tx, place.Slot):
		queue.Vacate(tx, place)
	default:
		post(tx, place.Slot, &pb.Message{Kind: &pb.Message_Vacated{Vacated: place}})
	}
}

// vacateLater is for a place whose message could not be handled. To vacate it at once would run the code that has just failed.
func vacateLater(tx *state.Tx, place *viewpb.OrderPlace) {
	row := tx.Key(Vacancies).Uint(place.Job).Uint(uint64(place.Failures) + 1).In(place.Slot)
	tx.Reschedule(state.Deadlines, row, 0, limit.RetryAt(tx, place.Failures))
}

// vacancyDue only sends the message again, since a message that fails is repeated, and a due row is not.
func vacancyDue(tx *state.Tx, row state.Key) {
	parts := row.Parts()
	place := &viewpb.OrderPlace{Job: parts.Uint(), Failures: uint32(parts.Uint()), Slot: row.Slot()}
	post(tx, place.Slot, &pb.Message{Kind: &pb.Message_Vacated{Vacated: place}})
}

// routeIn makes up a route of 32 binary digits that has a given slot. A CRC is linear, so each digit flips fixed bits of the slot,
// and Gaussian elimination finds those to set. The CRC's polynomial is irreducible, so 32 digits reach every slot.
func routeIn(namespace string, slot uint32) string {
	type change struct{ digits, slotBits uint32 }
	route := func(digits uint32) string { return fmt.Sprintf("%032b", digits) }
	zero := api.RouteSlot(namespace, route(0))
	var basis [33]change // by the length of slotBits
	reduce := func(c change) change {
		for b := basis[bits.Len32(c.slotBits)]; b.slotBits != 0; b = basis[bits.Len32(c.slotBits)] {
			c = change{c.digits ^ b.digits, c.slotBits ^ b.slotBits}
		}
		return c
	}
	for i := range 32 {
		c := reduce(change{1 << i, api.RouteSlot(namespace, route(1<<i)) ^ zero})
		basis[bits.Len32(c.slotBits)] = c
	}
	return route(reduce(change{0, slot ^ zero}).digits)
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
