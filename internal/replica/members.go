package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"keelson.dev/keelson/internal/replica/replicapb"
)

// A member id holds the version of the table that added it, so that it is never
// reused, and its node, so that even a member with a stale table can answer it.
func memberID(version uint32, node NodeID) uint64 { return uint64(version)<<32 | uint64(node) }

func nodeOf(member uint64) NodeID { return NodeID(member) }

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

func confState(members *replicapb.Members) *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, m := range members.List {
		if m.Learner {
			state.Learners = append(state.Learners, m.Id)
		} else {
			state.Voters = append(state.Voters, m.Id)
		}
	}
	return state
}

// peer is another member, as its leader sees it.
type peer struct {
	id       uint64
	heard    int64  // the tick of its last sign of life
	applied  uint64 // as of its last message
	learner  bool
	appends  []*replicapb.Raft // held back by sendAppends; Raft's flow control bounds them
	snapshot *outgoing
	// snapshotBytes is the size of the last that was made for it, until it has caught up.
	snapshotBytes int64
}

func (r *Replica) peer(id uint64) *peer {
	for _, p := range r.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

func (r *Replica) silent(p *peer) bool { return r.ticks-p.heard > silenceTicks }

func (r *Replica) isVoter() bool {
	self := findMember(r.members, r.home.member)
	return self != nil && !self.Learner
}

// progress is how far a peer has come in this leader's term.
type progress struct {
	*peer
	match, next uint64
}

// progress is empty unless Raft has this replica as leader.
func (r *Replica) progress() []progress {
	if r.raft == nil || r.raft.BasicStatus().RaftState != raft.StateLeader {
		return nil
	}
	var all []progress
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if p := r.peer(id); p != nil {
			all = append(all, progress{p, pr.Match, pr.Next})
		}
	})
	return all
}

func (r *Replica) setMembers(members *replicapb.Members) {
	var peers []*peer
	for _, m := range members.List {
		if m.Id != r.home.member {
			p := cmp.Or(r.peer(m.Id), &peer{id: m.Id, heard: r.ticks})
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
}

// applyMembers brings Raft to a new table, which differs from the old in at most one voter.
func (r *Replica) applyMembers(members *replicapb.Members) {
	change := func(t raftpb.ConfChangeType, id uint64) {
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: &t, NodeId: &id})
	}
	old := r.members
	r.setMembers(members)
	for _, m := range members.List {
		switch was := findMember(old, m.Id); {
		case was == nil:
			change(raftpb.ConfChangeAddLearnerNode, m.Id)
		case was.Learner && !m.Learner:
			change(raftpb.ConfChangeAddNode, m.Id)
		}
	}
	for _, m := range old.List {
		if findMember(members, m.Id) == nil {
			change(raftpb.ConfChangeRemoveNode, m.Id)
		}
	}
	// The log does not sync a commit index by itself. Until this is flushed, a
	// restart could forget the change and wait for members that are gone.
	r.flusher.dueTick = r.ticks
	state := confState(members)
	r.logger.Info("members changed", "voters", state.Voters, "learners", state.Learners)
}

// admit answers a node's wish to join. The newcomer becomes a learner, in place
// of any earlier learner there, and in line for the seat of that node's voter.
func (r *Replica) admit(node NodeID, ticket uint64) {
	newcomer := &replicapb.Member{Id: memberID(r.members.Version+1, node), Learner: true, Ticket: ticket}
	var list []*replicapb.Member
	for _, m := range r.members.List {
		switch {
		case nodeOf(m.Id) != node:
			list = append(list, m)
		case !m.Learner:
			list, newcomer.Replaces = append(list, m), m.Id
		case m.Ticket == ticket:
			p := r.peer(m.Id)
			p.heard = r.ticks
			r.wantSnapshot(p)
			return
		}
	}
	if slices.Contains(nodesOf(r.members), node) {
		r.changeMembers(append(list, newcomer))
	}
}

// tendMembers takes one step toward a table without learners. The old voter
// leaves before the new one is seated: with both in, a group of three would
// need three of four, and could never recover from losing the new disk too.
func (r *Replica) tendMembers(progress []progress) {
	caughtUp := r.leader.caughtUp
	r.leader.caughtUp = r.applied.index
	for _, p := range progress {
		if !p.learner {
			continue
		}
		old := findMember(r.members, findMember(r.members, p.id).Replaces)
		switch {
		case r.silent(p.peer) && old != nil:
			r.changeMembers(r.membersWithout(p.id))
		case r.ticks-p.heard > electionTicks || p.match < caughtUp:
			continue
		case old != nil:
			r.changeMembers(r.membersWithout(old.Id))
		default:
			r.changeMembers(append(r.membersWithout(p.id), &replicapb.Member{Id: p.id}))
		}
		return
	}
}

func (r *Replica) membersWithout(id uint64) []*replicapb.Member {
	return slices.DeleteFunc(slices.Clone(r.members.List), func(m *replicapb.Member) bool { return m.Id == id })
}
