package workflow

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// No run keeps a permit while it waits for a run that is held for that permit. What is known at a child's start settles the usual
// cases at once: see rooms.go. For all others, a run that is held tells those who may wait for it, again and again, and each of them
// judges by its present state. So it does not matter when a limit was set, when a wait began, or whether a notice was lost.

const (
	// A run tells again after half of its wait so far, within these bounds.
	firstTellMs, longestTellMs = 500, 60_000
	// A run passes on the news of one room only so often. It may wait for thousands of runs, or for one on many paths.
	passOnEveryMs = firstTellMs / 2
	maxPassedOn   = 32
	// maxHeldHops ends a notice that goes round a circle of runs.
	maxHeldHops = 1024
)

func (r *run) tellHeldInMs() int64 {
	return min(max((r.tx.Now-r.HeldSinceMs)/2, firstTellMs), longestTellMs)
}

func (r *run) planTellingHeld() {
	if !r.tx.HasFormat(12) || !limit.Asking(r.Permits) || !r.isFollowed() && r.Membership == nil && len(r.LentTo) == 0 &&
		!r.mayTryWithoutRoom() && !r.mayAskChildrenForKeeper() ||
		r.AwaitsRoomBack && !r.wantsWorker() {
		r.HeldSinceMs, r.TellHeldAtMs = 0, 0
	} else if r.TellHeldAtMs == 0 {
		r.HeldSinceMs = cmp.Or(r.HeldSinceMs, r.tx.Now)
		r.TellHeldAtMs = r.tx.Now + r.tellHeldInMs()
	}
}

// tellHeld does so if its time has come. The caller saves the run.
func (r *run) tellHeld() {
	if r.TellHeldAtMs == 0 || r.TellHeldAtMs > r.tx.Now {
		return
	}
	r.TellHeldAtMs = 0
	r.tryWithoutRoom()
	if gate := r.Permits[len(r.Permits)-1].Scope; limit.BoundsRuns(r.tx, gate.Workflow, gate.Key) {
		held := &pb.Held{Room: &pb.Room{Workflow: gate.Workflow, Key: gate.Key}, ForMs: 2 * r.tellHeldInMs(), RunId: r.id}
		r.outbox = append(append(r.outbox, r.heldMessages(held)...), askForJams(r.id, held))
		r.outbox = append(r.outbox, r.handBackMessages(pb.Held_HAND_BACK_WANTED, held.Room, r.LentTo...)...)
		r.outbox = append(r.outbox, r.askChildrenForKeeper(held)...)
	}
}

func (r *run) heldMessages(held *pb.Held) (messages []*pb.Message) {
	kind := &pb.Notice_Held{Held: &pb.Held{Room: held.Room, ForMs: held.ForMs, Hops: held.Hops + 1, RunId: held.RunId}}
	for _, f := range r.Followers {
		if !f.Gone {
			messages = append(messages, noticeMessage(&pb.Notice{RunId: r.id, Follower: addressOf(f), Kind: kind}, nil))
		}
	}
	if r.Membership != nil {
		messages = append(messages, noticeMessage(&pb.Notice{Membership: r.Membership, Kind: kind}, nil))
	}
	return messages
}

func heldSlot(namespace string, notice *pb.Notice) uint32 {
	if notice.Membership != nil {
		return notice.Membership.Slot
	}
	return api.NameSlot(namespace, cmp.Or(notice.Follower.GetRunId(), notice.RunId))
}

// takeHeld finds the run that a notice is for, and returns the messages that it leads to if that run does wait.
func takeHeld(tx *state.Tx, notice *pb.Notice, held *pb.Held) []*pb.Message {
	switch m := notice.Membership; {
	case held.HandBack != pb.Held_HAND_BACK_UNSPECIFIED:
		return load(tx, notice.RunId).takeHandBack(held)
	case held.Hops > maxHeldHops:
	case m != nil:
		s, member := loadScope(tx, m.Slot, m.Scope), new(pb.Member)
		if !tx.Load(memberKey(tx, m), member) || member.Order == 0 {
			return nil
		}
		if s.Membership != nil { // Its run has ended, and is still waited for.
			held.Hops++
			return []*pb.Message{noticeMessage(&pb.Notice{Membership: s.Membership, Kind: notice.Kind}, nil)}
		}
		if r := load(tx, s.RunId); r.Scope == s.number && r.atBarrier() {
			return r.waitForHeld(held)
		}
	case notice.Follower != nil:
		r, isSender := load(tx, notice.Follower.RunId), func(s *api.Source) bool { return s.ChildRunId == notice.RunId }
		if slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return slices.ContainsFunc(awaitedChildren(o.Step), isSender) }) {
			return r.waitForHeld(held)
		}
		return r.tellIfKeeper(held)
	default:
		if r := load(tx, notice.RunId); limit.Asking(r.Permits) {
			return r.heldMessages(held)
		}
	}
	return nil
}

// waitForHeld saves a run that waits for one which is held, and returns the messages for those who wait for it in turn.
func (r *run) waitForHeld(held *pb.Held) (further []*pb.Message) {
	isNewBorrower := len(r.LentTo) > 0 && r.noteBorrower(held)
	r.PassedOn = slices.DeleteFunc(r.PassedOn, func(p *pb.PassedOn) bool { return p.AtMs+passOnEveryMs <= r.tx.Now })
	if slices.ContainsFunc(r.PassedOn, func(p *pb.PassedOn) bool { return proto.Equal(p.Room, held.Room) }) {
		if isNewBorrower {
			r.save()
		}
		return nil
	}
	r.PassedOn = append(r.PassedOn[max(len(r.PassedOn)+1-maxPassedOn, 0):], &pb.PassedOn{Room: held.Room, AtMs: r.tx.Now})
	for _, p := range r.Permits {
		switch own := (&pb.Room{Workflow: p.Scope.Workflow, Key: p.Scope.Key}); {
		case r.StandsAside || p.Ask != 0 || own.Workflow == "" || !limit.BoundsRuns(r.tx, own.Workflow, own.Key):
		case proto.Equal(own, held.Room):
			if r.noteBorrower(held); r.isBusy() && slices.Contains(r.LentTo, held.RunId) { // The room must go to the borrower.
				further = append(further, r.handBackMessages(pb.Held_HAND_BACK_MOVE_UP, held.Room, held.RunId)...)
			} else {
				r.OwesRoom = true
			}
		default:
			further = append(further, reportJam(own, held))
		}
	}
	further = append(further, r.heldMessages(held)...)
	r.save()
	return further
}

// yieldIfOwesRoom takes the run from a worker that keeps it busy, as in a loop of short waits. It does so between calls.
func (r *run) yieldIfOwesRoom(step *api.Step) *api.StepOutcome {
	if !r.OwesRoom || r.openAt(step.Place) != nil || !onlyOpens(step) && step.Wait == nil && step.Kind != api.StepKind_STEP_KIND_COMMIT ||
		slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Remote || !pending(o) }) {
		return nil
	}
	if step.Place.Branch != "" { // A worker that does not open its calls may be in the middle of one.
		r.noteStrayCalls()
		r.unsettle()
	}
	r.release(true)
	r.save()
	return &api.StepOutcome{Yielded: true}
}
