package workflow

import (
	"slices"

	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A busy run that makes room for a held one lends it to that very run, and is next after it. Each goes to the front of the gate's
// line before the permit is returned, so that no third run gets in while the lender is half done.
//
// The borrower keeps the room until it ends, whatever it waits for, since the limit may be what keeps the two apart. roomless.go
// has what the lender can do meanwhile. A held lender asks again and again which borrowers have ended, so any notice may be lost.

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

func (r *run) handBackMessages(stage pb.Held_HandBack, room *pb.Room, to ...string) (messages []*pb.Message) {
	for _, id := range to {
		held := &pb.Held{Room: room, RunId: r.id, HandBack: stage}
		messages = append(messages, noticeMessage(&pb.Notice{RunId: id, Kind: &pb.Notice_Held{Held: held}}, nil))
	}
	return messages
}

// takeHandBack plays either part, and returns the answer.
func (r *run) takeHandBack(held *pb.Held) []*pb.Message {
	switch held.HandBack {
	case pb.Held_HAND_BACK_WANTED:
		if r.canSpareInFormat12(held.Room) {
			return r.handBackMessages(pb.Held_HAND_BACK_OFFERED, held.Room, held.RunId)
		}
		if !r.started() || r.ended() {
			return r.handBackMessages(pb.Held_HAND_BACK_ENDED, held.Room, held.RunId)
		}
	case pb.Held_HAND_BACK_MOVED_UP:
		if i := r.permitFor(held.Room); i >= 0 && r.Permits[i].Ask == 0 && !r.StandsAside && slices.Contains(r.LentTo, held.RunId) {
			r.OwesRoom = true
			r.save()
		}
	case pb.Held_HAND_BACK_OFFERED, pb.Held_HAND_BACK_MOVE_UP:
		if i := r.permitFor(held.Room); i >= 0 && r.Permits[i].Ask != 0 {
			r.Permits = slices.Clone(r.Permits[:i])
			r.askForPermit(lenderPriority)
			if r.save(); held.HandBack == pb.Held_HAND_BACK_MOVE_UP {
				return r.handBackMessages(pb.Held_HAND_BACK_MOVED_UP, held.Room, held.RunId)
			}
			return r.handBackMessages(pb.Held_HAND_BACK_ACCEPTED, held.Room, held.RunId)
		}
	case pb.Held_HAND_BACK_IS_KEPT:
		return r.tellIfKeeper(held)
	case pb.Held_HAND_BACK_KEPT:
		r.noteKeeper(held)
	case pb.Held_HAND_BACK_ACCEPTED:
		r.spareRoomInFormat12(held)
	case pb.Held_HAND_BACK_ENDED:
		if slices.Contains(r.LentTo, held.RunId) {
			r.forgetBorrower(held.RunId)
			r.save()
		}
	}
	return nil
}
