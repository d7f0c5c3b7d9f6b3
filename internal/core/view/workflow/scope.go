package workflow

import (
	"cmp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A run's scope has the unfinished children that its cancel, failure or termination reaches, and that its compensations wait for.
//
//   - A child becomes a member in the entry that records its start, unless it is detached. An order takes the same way as
//     the start, and so cannot overtake it.
//   - Only the run that the start has created holds the membership, and obeys an order. It tells the scope when it has ended.
//     Whatever finds no such run says the same: a start that is refused or uses an existing run, and any order.
//   - A member that has stopped its own members stays until those have left. So compensations wait for the whole tree
//     below them, and no run's end has to. Its row is kept for as long, since an order must find it.
//
// A scope is named by a number, and its rows go as its members do. So it stays with a run that continues as new, passes to a
// fork at once whatever its size, and goes on stopping its members after its run has been replaced or removed.
//
// Workers need no rule of their own. The first compensating step takes the run from its worker, and is not recorded.
// journal/design/children-end-with-their-parents.md has the alternatives.

// childrenNamed is how many of a run's unfinished children its description names.
const childrenNamed = 8

// scope is a Scope row while one operation works on it. One without members has no row.
type scope struct {
	pb.Scope
	tx     *state.Tx
	slot   uint32
	number uint64
}

func loadScope(tx *state.Tx, slot uint32, number uint64) *scope {
	s := &scope{tx: tx, slot: slot, number: number}
	tx.Load(s.key(), &s.Scope)
	return s
}

// scope gives nil if the run's scope has no members.
func (r *run) scope() *scope {
	if r.Scope == 0 {
		return nil
	}
	if s := loadScope(r.tx, r.slot, r.Scope); s.Members > 0 {
		return s
	}
	return nil
}

func (s *scope) key() state.Key { return s.tx.Key(Scopes).Uint(s.number).In(s.slot) }

func (s *scope) members() state.Key { return s.tx.Key(members).Uint(s.number) }

func (s *scope) memberKey(number uint64) state.Key { return s.members().Uint(number).In(s.slot) }

func (s *scope) membership(number uint64) *pb.Membership {
	return &pb.Membership{Slot: s.slot, Scope: s.number, Number: number}
}

func (s *scope) hasAwaited() bool { return s != nil && s.Awaited > 0 }

func (s *scope) save() {
	if s.Members == 0 {
		s.tx.Delete(s.key())
	} else {
		s.tx.Save(s.key(), &s.Scope)
	}
}

// addMember is for a child whose start is about to be sent.
func (r *run) addMember(member *pb.Member, sharesLimit bool) *pb.Membership {
	number := r.tx.Next()
	r.Scope = cmp.Or(r.Scope, number)
	s := loadScope(r.tx, r.slot, r.Scope)
	s.RunId = r.id
	s.Members++
	if member.Branch != "" {
		member.Incarnation = r.Incarnation
	}
	if !member.Compensating {
		s.Awaited++
		s.SharesLimit = s.SharesLimit || sharesLimit
		r.StoppedWaiting = false // The operator has not known of this one.
	}
	s.save()
	r.tx.Create(s.memberKey(number), member)
	return s.membership(number)
}

// stopChildren cancels or terminates the run's members. A cancel spares those of compensations.
func (r *run) stopChildren(order api.Failure_Kind, reason string) {
	s := r.scope()
	if s == nil {
		return
	}
	s.Reason = reason
	s.save()
	r.outbox = append(r.outbox, s.orders(&pb.MoreOrders{Order: order, From: s.members(), End: r.tx.Next()})...)
}

// cancelChildrenOfFailure has nothing to do after a cancel, since that has let no more be started.
func (r *run) cancelChildrenOfFailure() {
	if r.Cancel == nil {
		r.stopChildren(api.Failure_KIND_CANCELED, "its parent has failed")
	}
}

// orders makes those for a batch of members, and a message to the scope itself if there are more.
func (s *scope) orders(more *pb.MoreOrders) (messages []*pb.Message) {
	tx := s.tx
	_, more.From = tx.Batch(more.From, s.members().Uint(more.End), func(key state.Key) {
		member := new(pb.Member)
		tx.Load(key, member)
		switch {
		case more.Winner != nil && (member.Lost || !isLoser(member, more)):
			return
		case more.Winner != nil:
			member.Lost, member.Order = true, cmp.Or(member.Order, more.Order)
			s.Losers++
		case member.Order == more.Order || more.Order == api.Failure_KIND_CANCELED && (member.Compensating || member.Order != 0):
			return
		default:
			member.Order = more.Order
		}
		tx.Save(key, member)
		messages = append(messages, s.orderMessage(key, member))
	})
	if more.Winner != nil {
		if more.From == nil {
			s.dropLoser()
		}
		s.save()
	}
	if more.From != nil {
		messages = append(messages, noticeMessage(&pb.Notice{Membership: s.membership(0), Kind: &pb.Notice_MoreOrders{MoreOrders: more}}, nil))
	}
	return messages
}

func (s *scope) orderMessage(key state.Key, member *pb.Member) *pb.Message {
	parts := key.Parts()
	parts.Uint()
	order := &pb.Notice_Order{Order: failure(member.Order, s.Reason)}
	if member.Lost && member.Order == api.Failure_KIND_CANCELED {
		order.Order = lostRace
	}
	return noticeMessage(&pb.Notice{RunId: member.RunId, Uid: member.Uid, Membership: s.membership(parts.Uint()), Kind: order}, nil)
}

// orderAgain is for a recheck. The member's start, its order or its leaving may have been lost.
func orderAgain(tx *state.Tx, key state.Key) {
	if member, parts := new(pb.Member), key.Parts(); tx.Load(key, member) {
		sendNotice(tx, loadScope(tx, key.Slot(), parts.Uint()).orderMessage(key, member))
	}
}

// takeOrder is a member's part. It returns the messages that the order leads to.
func takeOrder(tx *state.Tx, notice *pb.Notice, order *api.Failure) (further []*pb.Message) {
	r := findMember(tx, notice)
	switch {
	case r == nil:
		return []*pb.Message{leftMessage(notice.Membership)}
	case order.Kind == api.Failure_KIND_TERMINATED && (r.ended() || r.endDecided() && tx.Mended()):
		r.stopChildren(order.Kind, order.Message)
		return r.outbox
	case r.endDecided():
		return nil
	case order.Kind == api.Failure_KIND_CANCELED:
		r.cancel(order)
	case order.Kind == api.Failure_KIND_TERMINATED:
		r.terminateForGood(order.Message, 0)
	default:
		return nil
	}
	further, r.outbox = r.outbox, nil
	r.save()
	return further
}

// findMember gives the run that holds a notice's membership, or nil. Its uid is not the expected one if unusedOrigin has changed it.
func findMember(tx *state.Tx, notice *pb.Notice) *run {
	return findAddressee(tx, notice.RunId, notice.Uid, func(r *run) bool { return r.holds(notice.Membership) })
}

// membership gives nil if the run is in no scope. After the run's end, its own scope keeps that.
func (r *run) membership() *pb.Membership {
	if r.Membership == nil {
		if s := r.scope(); s != nil {
			return s.Membership
		}
	}
	return r.Membership
}

// rejoin is for a child whose start is repeated. The caller saves one that has not ended.
func (r *run) rejoin(m *pb.Membership) {
	if r.Membership = m; r.ended() {
		r.leaveParent()
		sendNotice(r.tx, r.outbox...)
	}
}

func (r *run) holds(m *pb.Membership) bool {
	own := r.membership()
	return own != nil && own.Slot == m.Slot && own.Scope == m.Scope && own.Number == m.Number
}

// leaveParent is for a run that has just ended.
func (r *run) leaveParent() {
	if r.Membership == nil {
		return
	}
	if s := r.scope(); s.hasAwaited() && (r.Cancel != nil || r.Ending.Status != api.RunStatus_RUN_STATUS_COMPLETED) {
		s.Membership = r.Membership
		s.save()
	} else {
		r.outbox = append(r.outbox, leftMessage(r.Membership))
	}
	r.Membership = nil
}

func leftMessage(m *pb.Membership) *pb.Message {
	return noticeMessage(&pb.Notice{Membership: m, Kind: &pb.Notice_Left{Left: true}}, nil)
}

// declineMembership is for a start that creates no run.
func declineMembership(tx *state.Tx, start *pb.Notice) {
	if start.Membership != nil {
		sendNotice(tx, leftMessage(start.Membership))
	}
}

// takeLeft removes a member, if it is still there, and returns the messages that this leads to.
func takeLeft(tx *state.Tx, m *pb.Membership) (further []*pb.Message) {
	s, member := loadScope(tx, m.Slot, m.Scope), new(pb.Member)
	key := s.memberKey(m.Number)
	if !tx.Load(key, member) {
		return nil
	}
	invariant.Assert(s.Members > 0, "a scope has a row for as long as it has members")
	tx.Delete(key)
	s.Members--
	if !member.Compensating {
		s.Awaited--
	}
	if s.Awaited == 0 {
		further = s.endMembership()
		s.wakeRun()
	}
	if member.Lost {
		s.dropLoser()
	}
	s.save()
	return further
}

// dropLoser finds none if a sweep has outlasted the scope's row.
func (s *scope) dropLoser() {
	if s.Losers = max(s.Losers, 1) - 1; s.Losers == 0 && s.RunId != "" {
		s.wakeRun()
	}
}

// wakeRun has the run try again the compensation that was put off. That may be put off once more, for other children.
func (s *scope) wakeRun() {
	if r := load(s.tx, s.RunId); r.AwaitsChildren && r.Scope == s.number {
		r.AwaitsChildren = false
		r.save()
	}
}

func (s *scope) endMembership() (messages []*pb.Message) {
	if s.Membership != nil {
		messages, s.Membership = append(messages, leftMessage(s.Membership)), nil
	}
	return messages
}

// takeOverScope is for a fork that takes over its source's effects. If the source has ended, it now leaves its parent.
func (r *run) takeOverScope(source *run) {
	r.Scope, source.Scope = source.Scope, 0
	if s := r.scope(); s != nil {
		s.RunId = r.id
		r.outbox = append(r.outbox, s.endMembership()...)
		s.save()
	}
}

// yieldIfChildrenGoOn looks at a step that is about to be taken. A compensation shows that the run has failed, and must not
// overtake what its children may still do. So they are canceled, and the run is replayed once they have ended. The step has
// had no effect so far, since a compensating call is opened before its code starts. That of a race's loser waits only for the losers' children.
func (r *run) yieldIfChildrenGoOn(step *api.Step) (yielded bool) {
	if !step.Compensating || r.StoppedWaiting {
		return false
	}
	s, lost := r.scope(), undoesOnlyItself(r.Winners, step.Place.Branch)
	if !s.hasAwaited() || lost && s.Losers == 0 {
		return false
	}
	r.release(true)
	r.AwaitsChildren, r.Losses = true, nil
	// Like an unrecorded call, the failure has effects that no event shows. Newer code must not take another path past it.
	r.Unsettled = r.Unsettled || r.Cancel == nil
	r.unblock()
	if !lost {
		r.cancelChildrenOfFailure()
	}
	r.save()
	return true
}

// stopWaiting lets the run's compensations go ahead of its children.
func (r *run) stopWaiting() *api.Error {
	if !r.AwaitsChildren && !r.StoppedWaiting {
		return api.Errorf(api.Code_CODE_WRONG_STATUS,
			"run %q has no compensation that waits for its children: describe it to see what it waits for", r.id)
	}
	r.AwaitsChildren, r.StoppedWaiting = false, true
	return nil
}

// unfinishedChildIDs names the first few members.
func (r *run) unfinishedChildIDs() (ids []string) {
	s := r.scope()
	if s == nil {
		return nil
	}
	for _, key := range keysIn(r.tx, s.members(), childrenNamed) {
		member := new(pb.Member)
		r.tx.Load(key, member)
		ids = append(ids, member.RunId)
	}
	return ids
}
