package replica

import (
	"go.etcd.io/raft/v3"
)

// hurryTicks separates the turns of members that hurry an election, so that they do not split the vote.
const hurryTicks = 3

// election starts campaigns sooner than Raft's time-out would. That is always
// harmless: followers that still hear their leader ignore a pre-vote.
type election struct {
	leaderSeen int64 // the tick of the last heartbeat; Raft itself lets a learner believe in its leader for ever
	hurrying   bool
	turn       int64 // the tick of the next hurried campaign
}

// Unreachable reports that the connection to a node broke. If that node led
// the group, the others elect a new leader at once.
func (r *Replica) Unreachable(node NodeID) {
	if r.err != nil || r.muted() {
		return
	}
	defer r.catch()
	rank := 0 // among the other voters
	for _, m := range r.members.List {
		if nodeOf(m.Id) == node {
			r.raft.ReportUnreachable(m.Id)
		} else if !m.Learner && m.Id < r.home.member {
			rank++
		}
	}
	if lead := r.raft.BasicStatus().Lead; lead != raft.None && nodeOf(lead) == node && node != r.cfg.Node {
		_ = r.raft.ForgetLeader() // never fails
		r.soft.Lead = raft.None
		if r.isBehind(r.commit) {
			rank += len(r.peers)
		}
		r.hurry(rank)
	}
}

// isBehind reports whether applying up to index would keep a new leader from serving for long.
func (r *Replica) isBehind(index uint64) bool {
	return r.log.BytesAfter(r.applied.index)-r.log.BytesAfter(index) > behindBytes
}

// hurry has this member campaign after so many others have had their turns.
func (r *Replica) hurry(rank int) {
	r.election.hurrying, r.election.turn = true, r.ticks+int64(rank)*hurryTicks
	r.tickElection()
}

func (r *Replica) tickElection() {
	e := &r.election
	if r.soft.RaftState == raft.StateLeader {
		e.leaderSeen = r.ticks
	}
	// After two time-outs, Raft's own campaigns have taken over.
	if r.soft.Lead != raft.None || r.ticks-e.leaderSeen > 2*electionTicks {
		e.hurrying = false
	}
	if !e.hurrying || r.ticks < e.turn || !r.mayCampaign() {
		return
	}
	e.turn = r.ticks + hurryTicks*int64(max(len(r.peers), 1))
	// Once this replica has voted, it gives that election the time that its disk writes need.
	if r.soft.RaftState != raft.StateCandidate && !r.writer.running {
		_ = r.raft.Campaign() // never fails
	}
}

func (r *Replica) mayCampaign() bool {
	return r.stallTicks() < handOverTicks && r.mayElect(r.last())
}
