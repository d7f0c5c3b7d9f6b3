package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// Placement says on which nodes a group should be. The leader takes it there with one new table
// for each step, and any leader can go on from the table alone (journal/design/moves.md):
//
//  1. The table records the placement, so that a leader with an older one cannot turn back.
//  2. Each node that lacks a member asks to join, and gets a learner.
//  3. Learners that keep up become incoming, and the voters that they relieve outgoing. In this
//     joint table, a quorum is a majority of the old voters and one of the new. A side of a tie keeps its seat (tie.go).
//  4. An outgoing leader hands over. The outgoing members are removed.
//  5. The table says that the placement is reached. Whoever holds this entry knows that the one
//     before is committed, so only now can the group do without the nodes that it has left.
//
// A member whose disk is of no use is replaced by steps 2 to 4, with both members on one node.
type Placement = replicapb.Placement

// Place tells where the group should be. It keeps p, and ignores one that is older than the last.
func (r *Replica) Place(p *Placement) {
	if p.GetVersion() >= r.cfg.Placement.GetVersion() {
		r.cfg.Placement = p
	}
}

// admit answers a node's wish to join. The newcomer becomes a learner, in place of any earlier learner there.
func (r *Replica) admit(node NodeID, ticket uint64, knows uint32) {
	r.ties.note(node, finding{emptied, r.ties.findings[node].at})
	earlier := func(m *replicapb.Member) bool { return m.Learner && nodeOf(m.Id) == node }
	if i := slices.IndexFunc(r.members.List, earlier); i >= 0 && r.members.List[i].Ticket == ticket {
		p := r.peer(r.members.List[i].Id)
		p.heardAt, p.knows = r.ticks, knows
		r.wantSnapshot(p)
	} else if slices.Contains(r.members.Placement.GetNodes(), node) && !isJoint(r.members) {
		next := proto.CloneOf(r.members)
		newcomer := &replicapb.Member{Id: memberID(next.Version+1, node), Learner: true, Ticket: ticket}
		next.List = append(slices.DeleteFunc(next.List, earlier), newcomer)
		r.changeMembers(next)
	}
}

// steadyRounds gives a member that is still gaining on the leader the time to come near.
const steadyRounds = 3

// pursuit times a member in rounds, as section 4.2.1 of the Raft thesis does. A round ends when the member has all that was
// applied at its start. Under load, one with a slow disk or a far link is never level with the leader, but its rounds stay short.
type pursuit struct {
	target uint64 // 0 before the first round
	began  int64
	took   int64 // the ticks of the last round
	timely int   // the rounds in a row that took less time than a stalled disk does
}

func (p *pursuit) follow(match, applied uint64, now int64) {
	if match < p.target {
		return
	}
	if p.took = now - p.began; p.target != 0 && p.took < handOverTicks {
		p.timely++
	} else {
		p.timely = 0
	}
	p.target, p.began = applied, now
}

// isSteady is false as soon as a round outlasts the one before, so a member that stops is not counted on for long.
func (p *pursuit) isSteady(now int64) bool { return p.timely >= steadyRounds && now-p.began < p.took }

// tendMembers takes the next step toward one voter on each node of the placement.
func (r *Replica) tendMembers(progress []progress) {
	l := &r.leader
	l.level, l.keepingUp = l.level[:0], append(l.keepingUp[:0], r.home.member)
	for _, p := range progress {
		p.pursuit.follow(p.match, r.applied.index, r.ticks)
		heard, level := r.ticks-p.heardAt < electionTicks && !r.hasSuccessor(p.peer), p.match >= l.caughtUp
		if heard && level {
			l.level = append(l.level, p.id)
		}
		if heard && (level || p.pursuit.isSteady(r.ticks)) {
			l.keepingUp = append(l.keepingUp, p.id)
		}
	}
	l.caughtUp = r.applied.index

	switch table := r.members; {
	case findMember(table, r.home.member).Outgoing:
		r.handOverAmong(func(p *peer) bool { return slices.Contains(l.keepingUp, p.id) })
	case isJoint(table):
		r.changeMembers(leaveJoint(table))
	case r.cfg.Placement.GetVersion() > table.Placement.GetVersion():
		next := proto.CloneOf(table)
		next.Placement = r.cfg.Placement
		r.changeMembers(next)
	case slices.ContainsFunc(table.List, r.isIdleLearner):
		next := proto.CloneOf(table)
		next.List = slices.DeleteFunc(next.List, r.isIdleLearner)
		r.changeMembers(next)
	case !hasArrived(table):
		r.changeVoters()
	case table.Reached < table.Placement.GetVersion():
		next := proto.CloneOf(table)
		next.Reached = table.Placement.GetVersion()
		r.changeMembers(next)
	}
}

// changeVoters takes step 3, as far as the learners are ready and no tie forbids it.
func (r *Replica) changeVoters() {
	table, l := r.members, &r.leader
	voters := nextVoters(table, l.keepingUp, func(uint64) bool { return false })
	leaves := func(m *replicapb.Member) bool {
		return !m.Learner && !slices.Contains(voters, m.Id) && !slices.Contains(table.Placement.GetNodes(), nodeOf(m.Id))
	}
	// Such a learner has copied an earlier leader. It will ask to join again.
	differs := func(m *replicapb.Member) bool { return m.Learner && r.differsNow(nodeOf(m.Id)) }
	switch {
	case !slices.ContainsFunc(table.List, leaves):
		l.inquiry = inquiry{}
	case !r.hasCompared():
		return
	case slices.ContainsFunc(table.List, differs):
		next := proto.CloneOf(table)
		next.List = slices.DeleteFunc(next.List, differs)
		r.changeMembers(next)
		return
	default:
		voters = nextVoters(table, l.keepingUp, r.mustStay)
	}
	if next := enterJoint(table, voters); isJoint(next) {
		r.changeMembers(next)
	}
}

// isMoving is true on a leader whose group has yet to reach its placement.
func (r *Replica) isMoving() bool {
	if !r.leader.leading {
		return false
	}
	goal := max(r.cfg.Placement.GetVersion(), r.members.Placement.GetVersion())
	return isJoint(r.members) || r.members.Reached < goal
}

// isIdleLearner is true of one that is not wanted any more, or has fallen silent.
func (r *Replica) isIdleLearner(m *replicapb.Member) bool {
	return m.Learner && (!slices.Contains(r.members.Placement.GetNodes(), nodeOf(m.Id)) || r.silent(r.peer(m.Id)))
}

func hasArrived(table *replicapb.Members) bool {
	nodes := table.Placement.GetNodes()
	return len(table.List) == len(nodes) && !slices.ContainsFunc(table.List, func(m *replicapb.Member) bool {
		return m.Learner || !slices.Contains(nodes, nodeOf(m.Id))
	})
}

// nextVoters chooses the voters that are nearest to the placement without weakening the group. Until
// every node of the placement is ready, the group keeps its size, and ready learners take the seats
// of those that are leaving. So a target that never comes holds up no other. It keeps its size too while a voter must stay.
func nextVoters(table *replicapb.Members, keepingUp []uint64, mustStay func(voter uint64) bool) []uint64 {
	nodes, state := table.Placement.GetNodes(), confState(table)
	lagging := func(id uint64) bool { return !slices.Contains(keepingUp, id) }
	ready := slices.DeleteFunc(state.Learners, lagging)
	var staying, leaving []uint64
	heldBack := false
	for _, id := range state.Voters {
		switch i := slices.IndexFunc(ready, func(learner uint64) bool { return nodeOf(learner) == nodeOf(id) }); {
		case i >= 0: // A learner on its own node relieves it.
			staying = append(staying, ready[i])
			ready = slices.Delete(ready, i, i+1)
		case slices.Contains(nodes, nodeOf(id)):
			staying = append(staying, id)
		case mustStay(id):
			staying, heldBack = append(staying, id), true
		case lagging(id):
			leaving = append(leaving, id)
		default:
			leaving = slices.Insert(leaving, 0, id) // if some must stay for now, it is these
		}
	}
	next := slices.Concat(staying, ready)
	if len(next) < len(nodes) || heldBack {
		next = append(next, leaving...)[:len(state.Voters)]
	}
	sound := func(ids []uint64) int { return len(slices.DeleteFunc(slices.Clone(ids), lagging)) }
	if sound(next) <= len(next)/2 || sound(next) < min(sound(state.Voters), len(next)) {
		return state.Voters
	}
	return next
}

func enterJoint(table *replicapb.Members, voters []uint64) *replicapb.Members {
	next := proto.CloneOf(table)
	for _, m := range next.List {
		if chosen := slices.Contains(voters, m.Id); chosen && m.Learner {
			m.Learner, m.Ticket, m.Incoming = false, 0, true
		} else if !chosen && !m.Learner {
			m.Outgoing = true
		}
	}
	return next
}

func leaveJoint(table *replicapb.Members) *replicapb.Members {
	next := proto.CloneOf(table)
	next.List = slices.DeleteFunc(next.List, (*replicapb.Member).GetOutgoing)
	for _, m := range next.List {
		m.Incoming = false
	}
	return next
}

// changeMembers proposes a new table. If another change is in flight, Raft logs
// an empty entry instead, and the caller's next look at the group tries again.
func (r *Replica) changeMembers(next *replicapb.Members) {
	next.Version, next.At = r.members.Version+1, nil
	for _, m := range next.List {
		m.Incarnation = max(m.Incarnation, r.incarnationOf(m.Id))
	}
	body, _ := next.MarshalVT() // never fails
	_, _ = r.propose(kindMembers, body)
}

// proposeMembers gives an entry the type of which Raft allows one at a time. What changes is in the
// entry's body. Raft only checks that it lists no change if, and only if, it ends a joint table.
func (r *Replica) proposeMembers(entry []byte) error {
	change := &raftpb.ConfChangeV2{Context: entry}
	if !isJoint(r.members) {
		change.Changes = []*raftpb.ConfChangeSingle{{}}
	}
	return r.raft.ProposeConfChange(change)
}
