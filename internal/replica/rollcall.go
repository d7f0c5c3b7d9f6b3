package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/witness"
)

// doubt is the state of a replica that may have forgotten something that it
// acknowledged. journal/old-disks.md proves the rule. There are two ways out.
//
// As the same member: it stands aside until every other node has reported, in a
// round that began after each of them had started. Then it adopts the highest
// term, with its vote spent, and takes appends. Until its own log has reached
// the best one reported, the floor, it helps to elect no log below that, its
// own included.
//
// As a new member: if the group cannot take it back as it is, a leader adds it
// as a learner. The old disk stays in use, for reports, until a snapshot is here.
type doubt struct {
	why    string
	ticket uint64 // marks the new member that it may ask to become

	// The latest report from each node. Only those of the current round are enough to go on.
	round   uint64
	reports map[NodeID]*replicapb.Report

	lost     bool     // it is certain that the disk is old or empty
	promised position // if so, the last entry that it is known to have acknowledged
	vouched  bool

	resumed bool // it no longer stands aside
	term    uint64
	floor   position
}

// checkWitness decides, at a start, whether the disk is proven.
func (r *Replica) checkWitness() {
	seen, have := r.cfg.Witness.Load(), r.mark()
	promised := position{seen.LogTerm, seen.Index}
	keptVote := have.Term > seen.Term || have.Term == seen.Term && (seen.Vote == raft.None || seen.Vote == have.Vote)
	switch {
	case seen.Disk != have.Disk:
		r.doubt = r.newDoubt("nothing shows that this disk is up to date")
	case !keptVote || !r.holds(promised):
		r.doubt = r.newDoubt("this disk has lost writes that it acknowledged")
		r.doubt.lost, r.doubt.promised = true, promised
		r.logger.Warn(r.doubt.why, "acknowledged", seen.Index, "holds", have.Index)
	}
}

func (r *Replica) newDoubt(why string) *doubt {
	return &doubt{why: why, ticket: r.rand.Uint64(), round: r.rand.Uint64(), reports: map[NodeID]*replicapb.Report{}}
}

// startDoubt takes a running replica out of Raft.
func (r *Replica) startDoubt(why string) {
	r.logger.Warn(why)
	r.cfg.Witness.Store(witness.Mark{})
	r.doubt = r.newDoubt(why)
	r.doubt.lost = true
	r.callRoll()
}

func (r *Replica) standsAside() bool { return r.doubt != nil && !r.doubt.resumed }

// mayElect reports whether this replica may help a log that ends at last to lead.
func (r *Replica) mayElect(last position) bool {
	return !last.before(r.forks.born) && (r.doubt == nil || r.doubt.resumed && !last.before(r.doubt.floor))
}

// Vouch is an operator's word that no node which has yet to report holds
// anything that is needed, so the replica goes on with what it has heard. If
// that is wrong, acknowledged writes may be lost. An empty disk still waits.
func (r *Replica) Vouch() {
	if d := r.doubt; d != nil {
		r.logger.Warn("an operator vouched for this disk")
		d.vouched, d.floor = true, position{}
		for _, report := range d.reports {
			report.Acknowledged = nil // a leader that is still there will say so again
		}
	}
}

// tickRollCall also runs for a proven replica that hears no leader, since that
// is how one learns that it was removed.
func (r *Replica) tickRollCall() {
	if r.doubt != nil && r.ticks%retryTicks == 0 || r.ticks%second == 0 && r.ticks-r.election.leaderSeen > 2*second {
		r.callRoll()
	}
}

func (r *Replica) callRoll() {
	call := &replicapb.RollCall{Member: r.home.member}
	if r.doubt != nil {
		call.Round = r.doubt.round
	}
	if r.mustJoin() {
		call.Ticket = r.doubt.ticket
	}
	for _, node := range r.groupNodes() {
		r.send(node, &replicapb.Message{RollCall: call})
	}
}

// groupNodes are those of the newest table heard of, or failing that the directory's.
func (r *Replica) groupNodes() []NodeID {
	if newest := r.newestMembers(); newest != nil {
		return nodesOf(newest)
	}
	return r.cfg.Peers
}

func (r *Replica) newestMembers() *replicapb.Members {
	newest := r.members
	if r.doubt != nil {
		for _, report := range r.doubt.reports {
			if report.Members.GetVersion() > newest.GetVersion() {
				newest = report.Members
			}
		}
	}
	return newest
}

func (r *Replica) answerRollCall(from NodeID, call *replicapb.RollCall) {
	report := &replicapb.Report{Round: call.Round, Life: r.life, Members: r.members, Lost: r.doubt != nil && r.doubt.lost}
	if r.log != nil {
		report.Term, report.Commit, report.Last = r.term, r.commit, r.last().proto()
	}
	for _, p := range r.progress() {
		if term, err := r.log.Term(p.match); err == nil && p.id == call.Member {
			report.Acknowledged = position{term, p.match}.proto()
		}
	}
	r.send(from, &replicapb.Message{Report: report})
	if call.Ticket != 0 && r.leader.leading {
		r.admit(from, call.Ticket)
	}
}

func (r *Replica) receiveReport(from NodeID, report *replicapb.Report) {
	removed := report.Members.GetVersion() >= r.members.GetVersion() && findMember(report.Members, r.home.member) == nil
	if removed && !r.standsAside() {
		r.startDoubt("the group has removed this member")
	}
	d := r.doubt
	if d == nil || report.Round != d.round {
		return
	}
	restarted := report.Life != d.reports[from].GetLife()
	d.reports[from] = report
	if restarted {
		// That node's last process may have committed something after the others reported.
		d.round = r.rand.Uint64()
		r.callRoll()
	}
	// The best log may have ended in entries that never committed, and be gone
	// by now. Any full round gives a sound floor, so the lowest will do.
	if best := d.bestLog(); best.before(d.floor) && len(r.unheard()) == 0 {
		d.floor = best
	}
}

func (d *doubt) bestLog() (best position) {
	for _, report := range d.reports {
		if last := positionOf(report.Last); best.before(last) {
			best = last
		}
	}
	return best
}

// unheard lists the nodes that have not reported in this round.
func (r *Replica) unheard() []NodeID {
	return slices.DeleteFunc(slices.Clone(r.groupNodes()), func(node NodeID) bool {
		return node == r.cfg.Node || r.doubt.reports[node].GetRound() == r.doubt.round
	})
}

// disowned reports whether the group cannot take this member back as it is.
// A Raft leader never resends what a follower has once acknowledged.
func (r *Replica) disowned() bool {
	if findMember(r.newestMembers(), r.home.member) == nil {
		return true
	}
	for _, report := range r.doubt.reports {
		if !r.holds(positionOf(report.Acknowledged)) {
			return true
		}
	}
	return false
}

// mustJoin is never true of a disk that may be sound: the group may need its vote.
func (r *Replica) mustJoin() bool { return r.standsAside() && r.disowned() }

// beyondRepair is true when an entry that this replica acknowledged is in no
// log any more, and enough disks have lost writes for it to have been committed.
func (r *Replica) beyondRepair() bool {
	d := r.doubt
	if !d.bestLog().before(d.promised) || !r.last().before(d.promised) {
		return false
	}
	lost := 1
	for _, report := range d.reports {
		if report.Lost {
			lost++
		}
	}
	return lost > len(r.groupNodes())/2
}

// settleDoubt moves a replica along the first way out of doubt.
func (r *Replica) settleDoubt() {
	d := r.doubt
	if d == nil {
		return
	}
	if !d.resumed {
		if r.disowned() || !d.vouched && (len(r.unheard()) > 0 || r.beyondRepair()) || !r.logIsSynced() {
			return
		}
		r.resume()
	}
	synced := r.writer.synced
	voteSpent := synced.Term > d.term || synced.Term == d.term && synced.Vote != raft.None
	if voteSpent && !(position{synced.LogTerm, synced.Index}).before(d.floor) {
		r.doubt = nil
		r.testify(synced)
		r.logger.Info("the disk is proven up to date", "term", synced.Term, "index", synced.Index)
	}
}

func (r *Replica) resume() {
	d, hard := r.doubt, r.log.HardState()
	d.resumed, d.term, d.floor = true, hard.GetTerm(), d.bestLog()
	for _, report := range d.reports {
		d.term, r.servesFrom = max(d.term, report.Term), max(r.servesFrom, report.Commit)
	}
	r.forks.newAbove = max(r.forks.newAbove, d.floor.index)
	// From here on it acknowledges things that the witness does not hear of.
	r.cfg.Witness.Store(witness.Mark{})
	if d.term > hard.GetTerm() || hard.GetVote() == raft.None {
		r.log.Stage(&raftpb.HardState{Term: new(d.term), Vote: new(r.home.member), Commit: hard.Commit}, nil)
	}
	r.startRaft()
}
