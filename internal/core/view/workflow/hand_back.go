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

const (
	// Other runs ask with priority 0.
	borrowerPriority, lenderPriority = 1, 2
	// The earliest are kept, since they get room first.
	maxBorrowers = 64
)

// noteBorrower tells whether it has changed the run.
func (r *run) noteBorrower(held *pb.Held) bool {
	if held.RunId == "" || held.Room.Workflow != r.Workflow || len(r.LentTo) >= maxBorrowers || slices.Contains(r.LentTo, held.RunId) {
		return false
	}
	r.LentTo = append(r.LentTo, held.RunId)
	return true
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
	i := slices.IndexFunc(r.Permits, func(p *viewpb.Permit) bool {
		return p.Scope.Workflow == held.Room.Workflow && p.Scope.Key == held.Room.Key
	})
	canSpare := i >= 0 && r.Permits[i].Ask == 0 && r.onlyWaits()
	switch held.HandBack {
	case pb.Held_HAND_BACK_WANTED:
		if canSpare {
			return r.handBackMessages(pb.Held_HAND_BACK_OFFERED, held.Room, held.RunId)
		}
		if !r.started() || r.ended() {
			return r.handBackMessages(pb.Held_HAND_BACK_ENDED, held.Room, held.RunId)
		}
	case pb.Held_HAND_BACK_OFFERED:
		if i >= 0 && r.Permits[i].Ask != 0 {
			r.Permits = slices.Clone(r.Permits[:i])
			r.askForPermit(lenderPriority)
			r.save()
			return r.handBackMessages(pb.Held_HAND_BACK_ACCEPTED, held.Room, held.RunId)
		}
	case pb.Held_HAND_BACK_ACCEPTED:
		if canSpare {
			spared := r.Permits[i:]
			r.Permits, r.AwaitsRoomBack = slices.Clone(r.Permits[:i]), true
			r.askForPermit(borrowerPriority)
			limit.Return(r.tx, spared)
			if r.Lease != 0 {
				r.release(r.Wanted)
			}
			r.save()
		}
	case pb.Held_HAND_BACK_ENDED:
		if at := slices.Index(r.LentTo, held.RunId); at >= 0 {
			r.LentTo = slices.Delete(r.LentTo, at, at+1)
			r.save()
		}
	}
	return nil
}
