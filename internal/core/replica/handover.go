package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// HandOver asks the follower that is best able to take over from this leader, and is false if
// there is none. Proposals are refused until it has, or for about 600 ms.
func (r *Replica) HandOver() bool { return r.handOverAmong(func(*peer) bool { return true }) }

// HandOverTo is HandOver to the voter on one node. It is false unless that voter is level with the leader.
func (r *Replica) HandOverTo(node NodeID) bool {
	return r.handOverAmong(func(p *peer) bool { return nodeOf(p.id) == node && slices.Contains(r.leader.level, p.id) })
}

// AskForLead asks a node for a HandOverTo this replica, if that node leads it. The request may be lost or ignored.
func (r *Replica) AskForLead(leader NodeID) {
	if leader == 0 || leader != r.Leader() || leader == r.cfg.Node || !r.mayCampaign() {
		return
	}
	defer r.catch()
	r.sendRaft(&raftpb.Message{Type: raftpb.MsgTransferLeader.Enum(), From: &r.home.member, To: new(r.soft.Lead), Term: new(r.term)})
}

// grantLead answers an AskForLead. Of several that come together the first wins, so that the followers do not split the vote.
func (r *Replica) grantLead(w *replicapb.Raft) {
	if w.Term == r.term && r.raft.BasicStatus().LeadTransferee == raft.None {
		r.HandOverTo(nodeOf(w.From))
	}
}

func (r *Replica) handOverAmong(chosen func(*peer) bool) bool {
	if r.err != nil {
		return false
	}
	defer r.catch()
	successors := slices.DeleteFunc(r.progress(), func(p progress) bool {
		return !r.maySucceed(p.peer) || r.ticks-p.heardAt >= electionTicks || p.match == 0 || !chosen(p.peer)
	})
	if len(successors) == 0 {
		return false
	}
	r.raft.TransferLeader(r.bestSuccessor(successors))
	return true
}

// bestSuccessor leaves out those that trail another in logging or applying, and takes the first of the rest in the group's order.
// To take the very longest log would send all of a node's leads to the peer that answers a moment sooner.
func (r *Replica) bestSuccessor(among []progress) uint64 {
	longest := slices.MaxFunc(among, func(a, b progress) int { return cmp.Compare(a.match, b.match) })
	among = slices.DeleteFunc(among, func(p progress) bool {
		return p.match < longest.match && !slices.Contains(r.leader.level, p.id)
	})
	furthest := slices.MaxFunc(among, func(a, b progress) int { return cmp.Compare(a.applied, b.applied) })
	best := furthest.id
	for _, p := range among {
		if !r.areFarApart(p.applied, furthest.applied) && standsBefore(r.cfg.Group, p.id, best) {
			best = p.id
		}
	}
	return best
}

// maySucceed leaves out a voter that has yet to apply the table, since Raft would not let it campaign.
func (r *Replica) maySucceed(p *peer) bool {
	m := findMember(r.members, p.id)
	return !m.Learner && !m.Outgoing && p.applied >= r.members.At.GetIndex()
}

// yieldIfBehind is for a replica that was elected, for its longer log say, while it was still catching up.
func (r *Replica) yieldIfBehind() {
	if !r.leader.leading && r.raft.BasicStatus().LeadTransferee == raft.None {
		r.handOverAmong(func(p *peer) bool { return r.ticks-p.heardAt < heartbeatTicks && r.isBehind(p.applied) })
	}
}
