package workflow

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run that was made to give up its room may be what the borrower waits for, to signal or cancel it. So while the lender is held, it
// asks for the room back, and a borrower that only waits hands it over. Both go to the front of the gate's line before the permit
// is returned, so that no third run gets in while the borrower is half done. The lender repeats this, so any notice may be lost.
//
// A busy borrower hands the room over after one more step, and then asks for it in turn, so two runs that need each other both get on.
// A parent that waits for a signal with no deadline offers its room to its held child in the same way.

const (
	// Other runs ask with priority 0.
	borrowerPriority, lenderPriority = 1, 2
	// The earliest are kept, since they get room first.
	maxBorrowers = 64
)

// noteBorrower tells whether it has changed the run.
func (r *run) noteBorrower(held *pb.Held) bool {
	return held.Room.Workflow == r.Workflow && r.lendTo(held.RunId)
}

func (r *run) lendTo(id string) (noted bool) {
	if id == "" || len(r.LentTo) >= maxBorrowers || slices.Contains(r.LentTo, id) {
		return false
	}
	r.LentTo = append(r.LentTo, id)
	return true
}

func (r *run) forgetBorrower(id string) {
	if r.LentTo = slices.DeleteFunc(r.LentTo, func(other string) bool { return other == id }); len(r.LentTo) == 0 {
		r.LentTo = nil
	}
}

// permitFor gives the index of the permit that the run has for a room, or has asked for. It is -1 if there is none.
func (r *run) permitFor(room *pb.Room) int {
	return slices.IndexFunc(r.Permits, func(p *viewpb.Permit) bool { return p.Scope.Workflow == room.Workflow && p.Scope.Key == room.Key })
}

func (r *run) hasRoom(room *pb.Room) bool {
	i := r.permitFor(room)
	return i >= 0 && r.Permits[i].Ask == 0 && r.Begun && !r.StandsAside
}

// mayWaitForEverFor tells whether nothing but a signal, which may have to come from this child, can let the run go on.
func (r *run) mayWaitForEverFor(child *pb.Child) bool {
	isOther := func(o *pb.Open) bool { return !awaitsAnySignal(o.Step) || o.Step.WakeAtMs != 0 }
	return child != nil && !child.Detached && r.onlyWaits() && len(r.Open) > 0 && !slices.ContainsFunc(r.Open, isOther)
}

// handBackRoom gives up the room that is owed, if the run still has it, and puts the run next in line.
func (r *run) handBackRoom() {
	if i := r.permitFor(r.OwedBack); r.hasRoom(r.OwedBack) && !r.ended() {
		spared := r.Permits[i:]
		r.Permits, r.AwaitsRoomBack = slices.Clone(r.Permits[:i]), true
		r.askForPermit(borrowerPriority)
		limit.Return(r.tx, spared)
	}
	r.OwedBack, r.StepsWhenAsked = nil, 0
}

func (r *run) handBackMessages(stage pb.Held_HandBack, room *pb.Room, to ...string) (messages []*pb.Message) {
	for _, id := range to {
		held := &pb.Held{Room: room, RunId: r.id, HandBack: stage}
		messages = append(messages, noticeMessage(&pb.Notice{RunId: id, Kind: &pb.Notice_Held{Held: held}}, nil))
	}
	return messages
}

func (r *run) onlyWaits() bool {
	return r.Begun && !r.StandsAside && (r.Lease == 0 || r.stays()) && !r.needsWorker() && !r.hasRemoteStep()
}

// takeHandBack plays either part, and returns the answer.
func (r *run) takeHandBack(held *pb.Held) []*pb.Message {
	switch held.HandBack {
	case pb.Held_HAND_BACK_WANTED:
		if r.hasRoom(held.Room) {
			return r.handBackMessages(pb.Held_HAND_BACK_OFFERED, held.Room, held.RunId)
		}
		if !r.started() || r.ended() {
			return r.handBackMessages(pb.Held_HAND_BACK_ENDED, held.Room, held.RunId)
		}
	case pb.Held_HAND_BACK_OFFERED:
		if i := r.permitFor(held.Room); i >= 0 && r.Permits[i].Ask != 0 {
			r.Permits = slices.Clone(r.Permits[:i])
			r.askForPermit(lenderPriority)
			r.save()
			return r.handBackMessages(pb.Held_HAND_BACK_ACCEPTED, held.Room, held.RunId)
		}
	case pb.Held_HAND_BACK_ACCEPTED:
		if r.hasRoom(held.Room) {
			if r.lendTo(held.RunId); r.OwedBack == nil {
				r.OwedBack, r.StepsWhenAsked = held.Room, r.Steps
			}
			if r.onlyWaits() && r.Lease != 0 {
				r.release(r.Wanted)
			}
			r.save()
		}
	case pb.Held_HAND_BACK_ENDED:
		if slices.Contains(r.LentTo, held.RunId) {
			r.forgetBorrower(held.RunId)
			r.save()
		}
	}
	return nil
}

// hasHadItsTurn tells whether a run that owes its room back has taken a step since it was asked.
func (r *run) hasHadItsTurn() bool { return r.OwedBack != nil && r.Steps != r.StepsWhenAsked }
