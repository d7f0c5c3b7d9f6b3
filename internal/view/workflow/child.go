package workflow

import (
	"bytes"
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/relay"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A run follows each child that it starts, and any other run that it waits for, as a fork does with
// its source's children. It has a Child row for each, in which the end is kept until the follower
// itself ends or continues as new. Every start or follow is answered with exactly one end, if only
// to say why there will be no other, so no wait is left hanging.
//
// The row is named by the other run's id and uid. A child's uid comes from the step that starts it, so the parent
// knows it at once, and two starts with one id each get their own answer.

// sendNotice sends messages with notices. Those for this partition are taken at once while the budget lasts. What
// they lead to joins the end of the list, so a cancel goes down a tree of runs in a loop, and not by recursion.
func sendNotice(tx *state.Tx, messages ...*pb.Message) {
	for ; len(messages) > 0; messages = messages[1:] {
		message := messages[0]
		notice := message.GetNotice()
		to := notice.RunId
		if notice.GetEnded() != nil || notice.GetSearch() != nil {
			to = notice.Follower.RunId
		}
		if notice.GetStart() != nil {
			message.Trace = tx.Trace
		}
		if slot := api.NameSlot(tx.Namespace, to); relay.Direct(tx, slot) {
			messages = append(messages, takeNotice(tx, notice, message.Origin)...)
		} else {
			post(tx, slot, message)
		}
	}
}

func noticeMessage(notice *pb.Notice, origin []byte) *pb.Message {
	return &pb.Message{Origin: origin, Kind: &pb.Message_Notice{Notice: notice}}
}

func endMessage(id string, follower *pb.Follower, result []byte, failure *api.Failure) *pb.Message {
	ended := &pb.Notice_Ended{Ended: &pb.Arrival{Result: result, Failure: failure}}
	return noticeMessage(&pb.Notice{RunId: id, Follower: follower, Kind: ended}, nil)
}

// takeNotice returns the notices that a cancel or a search for a cycle leads to, for its caller to send.
func takeNotice(tx *state.Tx, notice *pb.Notice, origin []byte) (further []*pb.Message) {
	switch kind := notice.Kind.(type) {
	case *pb.Notice_Start:
		if r := load(tx, notice.RunId); r.startFor(notice, kind.Start, origin) {
			r.save()
		}
	case *pb.Notice_Follow:
		takeFollow(tx, notice.RunId, notice.Follower)
	case *pb.Notice_Cancel:
		r := load(tx, notice.RunId)
		if !r.endDecided() && r.obeys(notice) {
			r.cancel(kind.Cancel)
			further, r.outbox = r.outbox, nil
			r.save()
		}
	case *pb.Notice_Ended:
		load(tx, notice.Follower.RunId).childEnded(notice.RunId, notice.Follower, kind.Ended)
	case *pb.Notice_Search:
		further = load(tx, notice.Follower.RunId).takeSearch(notice, kind.Search)
	}
	return further
}

func (r *run) parent() *pb.Follower {
	if !r.IsChild {
		return nil
	}
	return r.Followers[0]
}

// obeys tells whether a cancel comes from the run's parent, or from a fork that has taken over the step which started it.
func (r *run) obeys(cancel *pb.Notice) bool {
	parent, sender := r.parent(), cancel.Follower
	if parent == nil {
		return false
	}
	isParent := func(incarnation []byte) bool { return bytes.Equal(incarnation, parent.Incarnation) }
	return parent.RunId == sender.RunId && parent.Ticket == sender.Ticket ||
		parent.ChildUid == sender.ChildUid && slices.ContainsFunc(cancel.Predecessors, isParent)
}

// takeFollow answers a run that wants to hear of the end of another.
func takeFollow(tx *state.Tx, id string, follower *pb.Follower) {
	// A recheck asks again, also for a child that stood in for the one with the follower's uid.
	r := load(tx, id)
	if !slices.ContainsFunc(r.Followers, func(f *pb.Follower) bool { return f.RunId == follower.RunId && f.Ticket == follower.Ticket }) {
		var err *api.Error
		if r, err = loadByUID(tx, id, follower.ChildUid); err != nil {
			refuseFollower(tx, id, follower, err)
			return
		}
	}
	r.addFollower(follower)
}

func (r *run) addFollower(follower *pb.Follower) {
	if r.ended() {
		sendNotice(r.tx, endMessage(r.id, follower, r.Ending.Result, r.Ending.Failure))
		return
	}
	// A follower that asks again, or has continued as new, takes the place of its former self.
	i := slices.IndexFunc(r.Followers, func(f *pb.Follower) bool {
		return f.RunId == follower.RunId && (f.Ticket == follower.Ticket || !bytes.Equal(f.Incarnation, follower.Incarnation))
	})
	switch {
	case r.readOnly():
		refuseFollower(r.tx, r.id, follower, api.Errorf(api.Code_CODE_WRONG_STATUS, "run %q has not begun yet", r.id))
		return
	case i >= 0:
		r.Followers[i] = follower
	case len(r.Followers) < api.MaxFollowers:
		r.Followers = append(r.Followers, follower)
	default:
		refuseFollower(r.tx, r.id, follower,
			api.Errorf(api.Code_CODE_TOO_LARGE, "%d runs already wait for run %q, which is the limit", api.MaxFollowers, r.id))
		return
	}
	r.outbox = append(r.outbox, r.searchMessage(follower, nil))
	r.save()
}

// tellFollowers sends a run's end to those who wait for it. If the copies of its result would be too much for one item,
// they are sent a few at a time, as deadlines are handled. That is done from a row of its own, since the run may be
// replaced or removed meanwhile.
func (r *run) tellFollowers() {
	if len(r.Followers) == 0 {
		return
	}
	if len(r.Followers)*r.Ending.SizeVT() <= state.YieldWork {
		for _, follower := range r.Followers {
			r.outbox = append(r.outbox, endMessage(r.id, follower, r.Ending.Result, r.Ending.Failure))
		}
		return
	}
	number := r.tx.Next()
	r.tx.Create(endingKey(r.tx, r.id, number).In(r.slot), &pb.Run{Followers: r.Followers, Ending: r.Ending})
	r.tx.Reschedule(state.Deadlines, endingKey(r.tx, r.id, number).Uint(0).In(r.slot), 0, r.tx.Now)
}

func endingKey(tx *state.Tx, id string, number uint64) state.Key {
	return tx.Key(Endings).Name(id).Uint(number)
}

// endingDue tells the next followers. Its place on the agenda says how many have been told, so the row is written only once.
func endingDue(tx *state.Tx, due state.Key) (rows int) {
	parts := due.Parts()
	id, number, told := parts.Name(), parts.Uint(), parts.Uint()
	key, ended := endingKey(tx, id, number).In(due.Slot()), new(pb.Run)
	tx.Load(key, ended)
	for _, follower := range ended.Followers[told:] {
		if rows > 0 && tx.ShouldYield() {
			tx.Reschedule(state.Deadlines, endingKey(tx, id, number).Uint(told+uint64(rows)).In(due.Slot()), 0, tx.Now)
			return rows
		}
		sendNotice(tx, endMessage(id, follower, ended.Ending.Result, ended.Ending.Failure))
		rows++
	}
	tx.Delete(key)
	return rows
}

func refuseFollower(tx *state.Tx, id string, follower *pb.Follower, err *api.Error) {
	sendNotice(tx, refusalMessage(id, follower, err))
}

// refusalMessage answers a follower with a failure that carries the error, so that its code can match it.
func refusalMessage(id string, follower *pb.Follower, err *api.Error) *pb.Message {
	refusal := failure(api.Failure_KIND_REFUSED, err.Message)
	refusal.Details = api.Encode(err)
	return endMessage(id, follower, nil, refusal)
}

func (r *run) childKey(id, uid string) state.Key {
	return r.tx.Key(Children).Name(r.id).Name(id).Name(uid).In(r.slot)
}

// child gives nil if the run does not follow this one.
func (r *run) child(id, uid string) *pb.Child {
	if child := new(pb.Child); r.FirstChildTicket != 0 && r.tx.Load(r.childKey(id, uid), child) && child.Ticket >= r.FirstChildTicket {
		return child
	}
	return nil
}

func (r *run) asFollower(childUID string, ticket uint64) *pb.Follower {
	return &pb.Follower{RunId: r.id, Incarnation: r.Incarnation, ChildUid: childUID, Ticket: ticket}
}

// follow sends a start or a follow, and makes the row that its answer will find.
func (r *run) follow(notice *pb.Notice, uid string, origin []byte) {
	notice.Follower = r.asFollower(uid, r.tx.Next())
	r.tx.Save(r.childKey(notice.RunId, uid), &pb.Child{Ticket: notice.Follower.Ticket})
	r.FirstChildTicket = cmp.Or(r.FirstChildTicket, notice.Follower.Ticket)
	r.outbox = append(r.outbox, noticeMessage(notice, origin))
}

func (r *run) startChild(start *api.Start, origin []byte) {
	r.follow(r.childStart(start), uidFor(origin, start.RunId), origin)
}

// childsEnd gives a run's end if it has arrived, and otherwise makes sure that it will.
func (r *run) childsEnd(id, uid string) *pb.Arrival {
	if id == "" {
		return nil
	}
	child := r.child(id, uid)
	if child == nil {
		r.follow(&pb.Notice{RunId: id, Kind: &pb.Notice_Follow{Follow: true}}, uid, nil)
	}
	return child.GetEnd()
}

func (r *run) childEnded(id string, follower *pb.Follower, end *pb.Arrival) {
	uid := follower.ChildUid
	child := r.child(id, uid)
	if child.GetTicket() != follower.Ticket || child.End != nil { // a recheck may have asked again
		return
	}
	end.TimeMs, child.End = r.tx.Now, end
	r.tx.Save(r.childKey(id, uid), child)
	r.fireTimers()
	for _, o := range slices.Clone(r.Open) {
		if o.Step.ChildRunId == id && o.Step.ChildUid == uid {
			r.recordWinner(o, end)
			r.addNews()
		}
	}
	r.save()
}

// passCancel cancels a child that was being waited for. A fork may not have begun to follow it yet.
func (r *run) passCancel(id, uid string) {
	if id == "" {
		return
	}
	if child := r.child(id, uid); child.GetEnd() == nil && (child != nil || len(r.Predecessors) > 0) {
		notice := &pb.Notice{
			RunId: id, Follower: r.asFollower(uid, child.GetTicket()), Predecessors: r.Predecessors, Kind: &pb.Notice_Cancel{Cancel: r.Cancel},
		}
		r.outbox = append(r.outbox, noticeMessage(notice, nil))
	}
}

// forgetChildren makes the run's Child rows void at once. There can be thousands, each with a large
// result, so it deletes only a first batch of them, and leaves the rest to a chore.
func (r *run) forgetChildren() {
	if r.FirstChildTicket != 0 {
		deleteChildren(r.tx, r.id, r.tx.Last(), r.tx.Key(Children).Name(r.id))
	}
	r.FirstChildTicket = 0
}

// deleteChildren deletes a run's Child rows from a key on, but for those that are newer than lastTicket.
// The chore's place on the agenda is all the state that it has.
func deleteChildren(tx *state.Tx, id string, lastTicket uint64, from state.Key) int {
	rows, next := tx.Batch(from, tx.Key(Children).Name(id).End(), func(key state.Key) {
		if child := new(pb.Child); tx.Load(key, child) && child.Ticket <= lastTicket {
			tx.Delete(key)
		}
	})
	if next != nil {
		chore := tx.Key(Children).Name(id).Uint(lastTicket).Bytes(next...).In(next.Slot())
		tx.Reschedule(state.Chores, chore, 0, tx.Aging())
	}
	return rows
}

func childrenDue(tx *state.Tx, chore state.Key) (rows int) {
	parts := chore.Parts()
	id, lastTicket := parts.Name(), parts.Uint()
	return deleteChildren(tx, id, lastTicket, state.Key(parts))
}
