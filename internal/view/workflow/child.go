package workflow

import (
	"fmt"
	"math"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/limit"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A run follows each child that it starts, and any other run that it waits for, as a fork does with
// its source's children. It has a Child row for each, in which the end is kept until the follower
// itself ends or continues as new. Every start or follow is answered with exactly one end, if only
// to say why there will be no other, so no wait is left hanging.

// sendNotice sends a message with a notice.
func sendNotice(tx *state.Tx, message *pb.Message) {
	notice := message.GetNotice()
	to := notice.RunId
	if notice.GetEnded() != nil {
		to = notice.Follower.RunId
	}
	if notice.GetStart() != nil {
		message.Trace = tx.Trace
	}
	if slot := api.NameSlot(tx.Namespace, to); tx.Owns(slot) {
		takeNotice(tx, notice, message.Origin)
	} else {
		send(tx, slot, message)
	}
}

func noticeMessage(notice *pb.Notice, origin []byte) *pb.Message {
	return &pb.Message{Origin: origin, Kind: &pb.Message_Notice{Notice: notice}}
}

func endMessage(id string, follower *pb.Follower, result []byte, failure *api.Failure) *pb.Message {
	ended := &pb.Notice_Ended{Ended: &pb.Arrival{Result: result, Failure: failure}}
	return noticeMessage(&pb.Notice{RunId: id, Follower: follower, Kind: ended}, nil)
}

func takeNotice(tx *state.Tx, notice *pb.Notice, origin []byte) {
	switch kind := notice.Kind.(type) {
	case *pb.Notice_Start:
		load(tx, notice.RunId).startFor(notice, kind.Start, origin)
	case *pb.Notice_Follow:
		load(tx, notice.RunId).addFollower(notice.Follower)
	case *pb.Notice_Cancel:
		r := load(tx, notice.RunId)
		if parent := r.parent(); !r.endDecided() && parent.GetRunId() == notice.Follower.RunId && parent.Ticket == notice.Follower.Ticket {
			r.cancel(kind.Cancel)
			r.save()
		}
	case *pb.Notice_Ended:
		load(tx, notice.Follower.RunId).childEnded(notice.RunId, notice.Follower.Ticket, kind.Ended)
	}
}

func (r *run) parent() *pb.Follower {
	if !r.IsChild {
		return nil
	}
	return r.Followers[0]
}

// startFor starts the run as a notice asks: for a parent, a schedule or a job in another partition.
func (r *run) startFor(notice *pb.Notice, start *api.Start, origin []byte) {
	parent := notice.Follower
	if r.started() {
		limit.Return(r.tx, notice.Permits)
		if parent != nil {
			r.refuseFollower(parent, "the child could not start, since the run id %q is taken", r.id)
		}
		return
	}
	r.start(start, origin)
	r.Permits = notice.Permits
	if parent != nil {
		r.IsChild, r.Followers = true, []*pb.Follower{parent}
	}
	r.save()
}

func (r *run) addFollower(follower *pb.Follower) {
	switch {
	case !r.started():
		r.refuseFollower(follower, "there is no run %q to wait for", r.id)
	case r.ended():
		sendNotice(r.tx, endMessage(r.id, follower, r.Ending.Result, r.Ending.Failure))
	default:
		// A follower that has continued as new takes the place of its former self.
		i := slices.IndexFunc(r.Followers, func(f *pb.Follower) bool { return f.RunId == follower.RunId })
		if i >= 0 {
			r.Followers[i] = follower
		} else if len(r.Followers) < api.MaxFollowers {
			r.Followers = append(r.Followers, follower)
		} else {
			r.refuseFollower(follower, "%d runs already wait for run %q, which is the limit", api.MaxFollowers, r.id)
			return
		}
		r.save()
	}
}

func (r *run) refuseFollower(follower *pb.Follower, format string, args ...any) {
	sendNotice(r.tx, endMessage(r.id, follower, nil, failure(api.Failure_KIND_REFUSED, fmt.Sprintf(format, args...))))
}

func (r *run) childKey(id string) state.Key {
	return r.tx.Key(children).Name(r.id).Name(id).In(r.slot)
}

// child gives nil if the run does not follow this one.
func (r *run) child(id string) *pb.Child {
	if child := new(pb.Child); r.HasChildren && r.tx.Load(r.childKey(id), child) {
		return child
	}
	return nil
}

// follow sends a start or a follow, and makes the row that its answer will find.
func (r *run) follow(notice *pb.Notice, origin []byte) {
	notice.Follower = &pb.Follower{RunId: r.id, Ticket: r.tx.Next()}
	r.tx.Save(r.childKey(notice.RunId), &pb.Child{Ticket: notice.Follower.Ticket})
	r.HasChildren = true
	r.outbox = append(r.outbox, noticeMessage(notice, origin))
}

func (r *run) startChild(start *api.Start, origin []byte) {
	// Starting it again while it runs would answer "taken" to those who wait for the first start.
	if child := r.child(start.RunId); child == nil || child.End != nil {
		r.follow(&pb.Notice{RunId: start.RunId, Kind: &pb.Notice_Start{Start: start}}, origin)
	}
}

// childsEnd gives a run's end if it has arrived, and otherwise makes sure that it will.
func (r *run) childsEnd(id string) *pb.Arrival {
	if id == "" {
		return nil
	}
	child := r.child(id)
	if child == nil {
		r.follow(&pb.Notice{RunId: id, Kind: &pb.Notice_Follow{Follow: true}}, nil)
	}
	return child.GetEnd()
}

func (r *run) childEnded(id string, ticket uint64, end *pb.Arrival) {
	child := r.child(id)
	if child.GetTicket() != ticket || child.End != nil { // a recheck may have asked again
		return
	}
	end.TimeMs, child.End = r.tx.Now, end
	r.tx.Save(r.childKey(id), child)
	r.fireTimers()
	for _, o := range slices.Clone(r.Open) {
		if o.Step.ChildRunId == id {
			r.recordWinner(o, end)
			r.addNews()
		}
	}
	r.save()
}

// passCancel cancels a child that was being waited for. The child ignores anyone but its parent.
func (r *run) passCancel(id string) {
	if id == "" {
		return
	}
	if child := r.child(id); child != nil && child.End == nil {
		follower := &pb.Follower{RunId: r.id, Ticket: child.Ticket}
		notice := &pb.Notice{RunId: id, Follower: follower, Kind: &pb.Notice_Cancel{Cancel: r.Cancel}}
		r.outbox = append(r.outbox, noticeMessage(notice, nil))
	}
}

func (r *run) forgetChildren() {
	if r.HasChildren {
		for _, key := range keysIn(r.tx, r.tx.Key(children).Name(r.id), math.MaxInt) {
			r.tx.Delete(key)
		}
	}
	r.HasChildren = false
}
