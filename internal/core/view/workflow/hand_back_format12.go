package workflow

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/limit"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// In format 12, a borrower that waits for a signal offers the room to its lender, and hands it over once that has accepted.
// Later formats still give such a borrower its room back, by Run.awaits_room_back.

// canSpareInFormat12 tells whether the run has a room, has nothing to do, and waits for a signal.
func (r *run) canSpareInFormat12(room *pb.Room) bool {
	if r.tx.HasFormat(13) {
		return false
	}
	if i := r.permitFor(room); i < 0 || r.Permits[i].Ask != 0 || !r.Begun || r.StandsAside || r.needsWorker() || r.hasRemoteStep() {
		return false
	}
	return slices.ContainsFunc(r.Open, func(o *pb.Open) bool {
		return awaitsAnySignal(o.Step) && (o.Step.Place.Branch == "" || r.Lease == 0 || r.stays()) // The main line waits alone.
	})
}

func (r *run) spareRoomInFormat12(held *pb.Held) {
	if !r.canSpareInFormat12(held.Room) {
		return
	}
	i := r.permitFor(held.Room)
	spared := r.Permits[i:]
	r.Permits, r.AwaitsRoomBack = slices.Clone(r.Permits[:i]), true
	r.askForPermit(borrowerPriority)
	limit.Return(r.tx, spared)
	if r.lendTo(held.RunId); r.Lease != 0 {
		r.release(r.Wanted)
	}
	r.save()
}
