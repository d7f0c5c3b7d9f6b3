package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run may wait for a rival through other runs, and must then stand aside as it does for a child: see permits.go. So a run that
// waits for a child under a limit on concurrency tells its followers what room that needs. Those that wait for it pass that on.

// maxRooms is how many rooms are kept for one child. They are the latest, since those are what it may still be waiting for.
const maxRooms = 8

// roomsFor gives the room that a child needs, or nil if no limit on concurrency applies to it.
func (r *run) roomsFor(child *api.Start) *pb.Rooms {
	for _, key := range [...]string{child.FairnessKey, ""} {
		if limit.BoundsRuns(r.tx, child.Workflow, key) {
			return &pb.Rooms{Rooms: []*pb.Room{{Workflow: child.Workflow, Key: key}}}
		}
	}
	return nil
}

// withRooms gives the rooms of both lists, and those of more that are new.
func withRooms(known, more *pb.Rooms) (all, added *pb.Rooms) {
	rooms := slices.DeleteFunc(slices.Clone(more.GetRooms()), func(a *pb.Room) bool {
		return slices.ContainsFunc(known.GetRooms(), func(b *pb.Room) bool { return a.Workflow == b.Workflow && a.Key == b.Key })
	})
	if len(rooms) == 0 {
		return known, nil
	}
	both := slices.Concat(known.GetRooms(), rooms)
	return &pb.Rooms{Rooms: both[max(len(both)-maxRooms, 0):]}, &pb.Rooms{Rooms: rooms}
}

// needsMessages tell followers that the run waits for others which need these rooms, if there are any.
func (r *run) needsMessages(rooms *pb.Rooms, followers ...*pb.Follower) (messages []*pb.Message) {
	for _, f := range followers {
		if rooms != nil && !f.Gone {
			messages = append(messages, noticeMessage(&pb.Notice{RunId: r.id, Follower: addressOf(f), Kind: &pb.Notice_Needs{Needs: rooms}}, nil))
		}
	}
	return messages
}

// startedMessages tell a member's scope of a run that has been started below, since compensations would wait for that. The news goes up
// as far as the first rival, since those above have heard of that one's own start. Scopes form a tree, which followers need not.
func startedMessages(member *pb.Membership, rooms *pb.Rooms) []*pb.Message {
	if member == nil {
		return nil
	}
	started := &pb.Notice_Needs{Needs: &pb.Rooms{Rooms: rooms.Rooms, OnlyStarted: true}}
	return []*pb.Message{noticeMessage(&pb.Notice{Membership: member, Kind: started}, nil)}
}

// takeStarted is the scope's part, and returns the messages that it leads to.
func takeStarted(tx *state.Tx, from *pb.Membership, rooms *pb.Rooms) (further []*pb.Message) {
	s, member := loadScope(tx, from.Slot, from.Scope), new(pb.Member)
	if !tx.Load(memberKey(tx, from), member) {
		return nil
	}
	r := load(tx, s.RunId)
	if r.Scope != s.number { // The scope has outlived its run.
		return startedMessages(s.Membership, rooms)
	}
	if !r.holdsAnyOf(rooms) {
		return startedMessages(r.membership(), rooms)
	}
	r.noteRivalBelow(!member.Compensating)
	return nil
}

// holdsAnyOf tells whether runs that need these rooms are rivals of this one. It is told only once, so the permits that it has
// yet to ask for count too.
func (r *run) holdsAnyOf(rooms *pb.Rooms) bool {
	willAsk := !r.ended() && (r.StandsAside || !r.Begun)
	return slices.ContainsFunc(rooms.Rooms, func(room *pb.Room) bool {
		if willAsk && room.Workflow == r.Workflow && (room.Key == r.FairnessKey || limit.BoundsRuns(r.tx, r.Workflow, "")) {
			return true
		}
		return limit.TakesRoomOf(r.tx, r.Permits, room.Workflow, room.Key)
	})
}

// noteRivalBelow saves the run. awaited says that its compensations would wait for the rival.
func (r *run) noteRivalBelow(awaited bool) {
	if s := r.scope(); s != nil && awaited {
		if s.SharesLimit = true; s.Rivals > 0 {
			s.Rivals++ // Nothing tells of this one's end.
		}
		s.save()
	}
	r.SharesLimit = true
	r.save()
}

// awaitedRooms are those of the children that the run waits for.
func (r *run) awaitedRooms() (rooms *pb.Rooms) {
	for _, o := range r.Open {
		for _, s := range awaitedChildren(o.Step) {
			if r.tx.Limited() {
				rooms, _ = withRooms(rooms, r.child(s.ChildRunId, s.ChildUid).GetNeeds())
			}
		}
	}
	return rooms
}

// takeNeeds is the follower's part, and returns the messages that it leads to.
func (r *run) takeNeeds(notice *pb.Notice, rooms *pb.Rooms) (further []*pb.Message) {
	id, uid := notice.RunId, notice.Follower.ChildUid
	child := r.child(id, uid)
	if child == nil || child.Ticket != notice.Follower.Ticket || child.End != nil || r.ended() {
		return nil
	}
	if child.Needs, rooms = withRooms(child.Needs, rooms); rooms == nil {
		return nil
	}
	if slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return awaitsChild(o.Step, id, uid) }) {
		further = r.needsMessages(rooms, r.Followers...)
	}
	isRival := r.holdsAnyOf(rooms)
	child.NeedsNoRoom = child.NeedsNoRoom && !isRival
	r.tx.Save(r.childKey(id, uid), child)
	if isRival {
		r.noteRivalBelow(child.Awaited)
	}
	return further
}
