package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A member id holds the version of the table that added it, so that it is never
// reused, and its node, so that even a member with a stale table can answer it.
func memberID(version uint32, node NodeID) uint64 { return uint64(version)<<32 | uint64(node) }

func nodeOf(member uint64) NodeID { return NodeID(member) }

func addedBy(member uint64) (table uint32) { return uint32(member >> 32) }

func nodesOf(members *replicapb.Members) []NodeID {
	var nodes []NodeID
	for _, m := range members.GetList() {
		nodes = append(nodes, nodeOf(m.Id))
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func findMember(members *replicapb.Members, id uint64) *replicapb.Member {
	for _, m := range members.GetList() {
		if m.Id == id {
			return m
		}
	}
	return nil
}

func isJoint(members *replicapb.Members) bool {
	return slices.ContainsFunc(members.List, func(m *replicapb.Member) bool { return m.Incoming || m.Outgoing })
}

func confState(members *replicapb.Members) *raftpb.ConfState {
	state, joint := new(raftpb.ConfState), isJoint(members)
	for _, m := range members.List {
		if m.Learner {
			state.Learners = append(state.Learners, m.Id)
			continue
		}
		if !m.Outgoing {
			state.Voters = append(state.Voters, m.Id)
		}
		if joint && !m.Incoming {
			state.VotersOutgoing = append(state.VotersOutgoing, m.Id)
		}
	}
	return state
}

func (r *Replica) isVoter() bool {
	self := findMember(r.members, r.home.member)
	return self != nil && !self.Learner
}

func (r *Replica) setMembers(members *replicapb.Members) {
	var peers []*peer
	for _, m := range members.List {
		if m.Id != r.home.member {
			p := cmp.Or(r.peer(m.Id), &peer{id: m.Id, heardAt: r.ticks})
			p.learner = m.Learner
			peers = append(peers, p)
		}
	}
	for _, p := range r.peers {
		if !slices.Contains(peers, p) {
			r.withdrawSnapshot(p)
		}
	}
	r.members, r.peers = members, peers
	r.forgetFormerPeers()
	r.hearOf(members)
}

// applyMembers brings Raft to the table that the last applied entry holds.
func (r *Replica) applyMembers(members *replicapb.Members) {
	old := r.members
	members.At = r.applied.proto()
	r.setMembers(members)
	for _, change := range confChanges(old, members) {
		r.raft.ApplyConfChange(change)
	}
	for _, m := range old.List {
		if r.leader.leading && r.isRemoved(m.Id) { // or it would learn only by missing its leader
			r.send(nodeOf(m.Id), &replicapb.Message{Report: &replicapb.Report{Members: members}})
		}
	}
	// If this is now the only voter, no heartbeat will confirm the barriers that wait. A new one confirms them all.
	if len(r.leader.reads) > 0 {
		r.Barrier(func(error) {})
	}
	// The log does not sync a commit index by itself. Until this is flushed, a
	// restart could forget the change and wait for members that are gone.
	r.flusher.dueTick = r.ticks
	state := confState(members)
	r.logger.Info("members changed", "voters", state.Voters, "were", state.VotersOutgoing, "learners", state.Learners,
		"placement", members.Placement.GetNodes())
}

// confChanges puts a step from one table to the next in Raft's terms. Only learners come and go outside a joint table.
func confChanges(old, next *replicapb.Members) (changes []*raftpb.ConfChangeV2) {
	if isJoint(old) {
		return []*raftpb.ConfChangeV2{{}} // an empty change leaves a joint table
	}
	one := func(t raftpb.ConfChangeType, id uint64) []*raftpb.ConfChangeSingle {
		return []*raftpb.ConfChangeSingle{{Type: &t, NodeId: &id}}
	}
	joint := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, m := range next.List {
		switch {
		case findMember(old, m.Id) == nil:
			changes = append(changes, &raftpb.ConfChangeV2{Changes: one(raftpb.ConfChangeAddLearnerNode, m.Id)})
		case m.Incoming:
			joint.Changes = append(joint.Changes, one(raftpb.ConfChangeAddNode, m.Id)...)
		case m.Outgoing:
			joint.Changes = append(joint.Changes, one(raftpb.ConfChangeRemoveNode, m.Id)...)
		}
	}
	for _, m := range old.List {
		if findMember(next, m.Id) == nil {
			changes = append(changes, &raftpb.ConfChangeV2{Changes: one(raftpb.ConfChangeRemoveNode, m.Id)})
		}
	}
	if len(joint.Changes) > 0 {
		changes = append(changes, joint)
	}
	return changes
}

// hearOf takes note of a committed table, which may be ahead of the log here.
func (r *Replica) hearOf(members *replicapb.Members) {
	if compareTables(members, r.newestTable) <= 0 || r.isVoid(members) {
		return
	}
	r.newestTable = members
	r.hearIncarnations(members)
	if r.doubt != nil {
		r.startRound()
	} else if !r.isRemoved(r.home.member) {
		r.checkStrayed(members.Version)
	}
}

// dropVoidTable forgets a table that was heard of before a vouch turned out to have given it up.
func (r *Replica) dropVoidTable() {
	if r.isVoid(r.newestTable) {
		r.newestTable = r.members
	}
}

// hasSuccessor is true of a member whose node has joined anew.
func (r *Replica) hasSuccessor(p *peer) bool {
	return slices.ContainsFunc(r.members.List, func(m *replicapb.Member) bool { return nodeOf(m.Id) == nodeOf(p.id) && m.Id > p.id })
}

// isRemoved tells a member that has gone for good from one that this replica has yet to hear of.
func (r *Replica) isRemoved(member uint64) bool {
	return addedBy(member) <= r.newestTable.GetVersion() && findMember(r.newestTable, member) == nil
}

// commitNewestTable applies a table that another node knows to be committed, if no leader is there to say so.
// The members that it removes have fallen silent, and an election by the old table might need them.
func (r *Replica) commitNewestTable() {
	at := positionOf(r.newestTable.At)
	if at.index > r.commit && r.ticks-r.election.leaderSeen > electionTicks && r.holds(at) && r.syncLog() {
		r.commitUpTo(at.index)
	}
}
