package replica

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/witness"
)

// doubt is the state of a replica that may have forgotten something that it
// acknowledged. journal/old-disks.md proves the rule. There are two ways out.
//
// As the same member: it stands aside until every other node on the roll has
// reported, in a round that began after each of them had started, and after the
// newest table was heard of. Then it adopts the highest term, with its vote
// spent, and takes appends. Until its own log has reached the best one reported,
// the floor, it helps to elect no log below that, its own included.
//
// As a new member: if the group cannot take it back as it is, a leader adds it
// as a learner. The old disk stays in use, for reports, until a snapshot is here.
type doubt struct {
	why    string
	ticket uint64 // marks the new member that it may ask to become

	// The latest report from each node. Only those of the current round are enough to go on.
	round   uint64
	reports map[NodeID]report
	callers []NodeID // those that have sent it Raft's messages, and may know of a newer table

	lost     bool     // it is certain that the disk is old or empty
	promised position // if so, the last entry that it is known to have acknowledged
	vouched  bool

	resumed bool // it no longer stands aside
	term    uint64
	floor   position
}

// report counts once its node has applied what it knew to be committed when it first answered in
// that round. Until then, a newer table may lie in its log.
type report struct {
	*replicapb.Report
	mustApply uint64
}

// listenTicks is how long a lone voter in doubt gives later members to call it.
const listenTicks = 2 * second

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
	return &doubt{why: why, ticket: r.rand.Uint64(), round: r.rand.Uint64(), reports: map[NodeID]report{}}
}

// startDoubt takes a running replica out of Raft.
func (r *Replica) startDoubt(why string) {
	r.logger.Warn(why)
	r.cfg.Witness.Store(witness.Mark{})
	r.doubt = r.newDoubt(why)
	r.doubt.lost = true
	r.callRoll()
}

func (r *Replica) startRound() {
	r.doubt.round = r.rand.Uint64()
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
	call := &replicapb.RollCall{Member: r.home.member, Members: r.newest, Knows: r.cfg.Knows}
	if r.doubt != nil {
		call.Round = r.doubt.round
	}
	if r.mustJoin() {
		call.Ticket = r.doubt.ticket
	}
	for _, node := range r.knownNodes() {
		r.send(node, &replicapb.Message{RollCall: call})
	}
}

// knownNodes are all that may be able to tell where the group is.
func (r *Replica) knownNodes() []NodeID {
	placement := r.newestPlacement()
	nodes := slices.Concat(nodesOf(r.newest), placement.GetNodes(), placement.GetLeaving())
	if r.doubt != nil {
		nodes = append(nodes, r.doubt.callers...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (r *Replica) newestPlacement() *Placement {
	newest := r.cfg.Placement
	consider := func(p *Placement) {
		if p.GetVersion() > newest.GetVersion() {
			newest = p
		}
	}
	consider(r.newest.GetPlacement())
	if r.doubt != nil {
		for _, node := range slices.Sorted(maps.Keys(r.doubt.reports)) {
			consider(r.doubt.reports[node].Placement)
		}
	}
	return newest
}

// roll lists the nodes that must report: those of the newest table. If the group has moved on from
// that, one of its voters will tell. But not if this is the only one, or if they have deleted their
// folders since. Then it takes the nodes of the placement too.
func (r *Replica) roll() []NodeID {
	nodes, placement := nodesOf(r.newest), r.newestPlacement()
	emptied := r.isAnew() || slices.ContainsFunc(r.newest.GetList(), func(m *replicapb.Member) bool {
		return !m.Learner && r.doubt.reports[nodeOf(m.Id)].GetAnew()
	})
	if placement.GetVersion() > r.newest.GetReached() && (emptied || r.isAlone()) {
		nodes = slices.Concat(nodes, placement.Nodes, placement.Leaving)
		slices.Sort(nodes)
	}
	return slices.Compact(nodes)
}

// isAnew is true of a folder that may stand in for a deleted one. A parent can found the child's
// member again, whole or blank, even if the child has been here and left.
func (r *Replica) isAnew() bool {
	return r.log == nil || r.doubt != nil && (r.forks.newborn || r.forks.born.index > 0)
}

func (r *Replica) isAlone() bool {
	return !slices.ContainsFunc(r.newest.GetList(), func(m *replicapb.Member) bool { return !m.Learner && m.Id != r.home.member })
}

// listening holds back a lone voter that has been run before. Its disk and its placement may both
// be from before the group grew, and then only a call from a later member can show that.
func (r *Replica) listening() bool {
	return r.ticks < listenTicks && r.isAlone() && r.log.HardState().GetVote() != raft.None
}

var errStrayed = fmt.Errorf("%w: the disk is from before the group grew, and has been run alone since", errDamaged)

// checkStrayed is for a lone voter that listened in vain, and now has word of a committed table. Only
// it could have made a newer one than its own, so if it did not, its log is no part of the group's.
// Raft cannot tell, since both have used the same terms.
func (r *Replica) checkStrayed(table uint32) {
	if table <= r.members.GetVersion() || r.doubt != nil || r.log == nil || !r.isVoter() || isJoint(r.members) {
		return
	}
	allApplied := r.applied == r.last() || r.leader.leading && r.leader.lastTable <= r.applied.index
	if allApplied && len(confState(r.members).Voters) == 1 {
		r.Fail(errStrayed)
	}
}

func (r *Replica) answerRollCall(from NodeID, call *replicapb.RollCall) {
	r.hearOf(call.Members)
	report := &replicapb.Report{
		Round: call.Round, Life: r.life, Member: r.home.member, Applied: r.applied.index, Anew: r.isAnew(),
		Members: r.newest, Placement: r.cfg.Placement, Lost: r.doubt != nil && r.doubt.lost,
	}
	if r.log != nil {
		report.Term, report.Commit, report.Last = r.term, r.commit, r.last().proto()
	}
	for _, p := range r.progress() {
		if term, err := r.log.Term(p.match); err == nil && p.id == call.Member {
			report.Acknowledged = position{term, p.match}.proto()
		}
	}
	r.send(from, &replicapb.Message{Report: report})
	if call.Ticket != 0 && r.leader.leading && call.Knows >= r.leader.format {
		r.admit(from, call.Ticket)
	}
}

func (r *Replica) receiveReport(from NodeID, m *replicapb.Report) {
	r.hearOf(m.Members)
	d := r.doubt
	if d == nil || m.Round != d.round {
		return
	}
	last := d.reports[from]
	if last.GetRound() != m.Round {
		last.mustApply = m.Commit
	}
	d.reports[from] = report{m, last.mustApply}
	if m.Life != last.GetLife() {
		// That node's last process may have committed something after the others reported.
		r.startRound()
	}
	// The best log may have ended in entries that never committed, and be gone
	// by now. Any full round gives a sound floor, so the lowest will do.
	if best := r.bestLog(); best.before(d.floor) && len(r.unheard()) == 0 {
		d.floor = best
	}
}

// bestLog leaves out the logs of removed members, which can never be elected.
func (r *Replica) bestLog() position {
	best := positionOf(r.newest.GetAt())
	for _, report := range r.doubt.reports {
		if last := positionOf(report.Last); best.before(last) && !r.isRemoved(report.Member) {
			best = last
		}
	}
	return best
}

// unheard lists the nodes on the roll whose reports do not count yet.
func (r *Replica) unheard() []NodeID {
	return slices.DeleteFunc(r.roll(), func(node NodeID) bool {
		report := r.doubt.reports[node]
		return node == r.cfg.Node || report.GetRound() == r.doubt.round && report.Applied >= report.mustApply
	})
}

// disowned reports whether the group cannot take this member back as it is.
// A Raft leader never resends what a follower has once acknowledged.
func (r *Replica) disowned() bool {
	if r.isRemoved(r.home.member) {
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

// isLeftBehind is true of a replica that is no member, on a node where none is wanted.
func (r *Replica) isLeftBehind() bool {
	return r.mustJoin() && !slices.Contains(r.newestPlacement().GetNodes(), r.cfg.Node)
}

// beyondRepair is true when an entry that this replica acknowledged is in no
// log any more, and enough disks have lost writes for it to have been committed.
func (r *Replica) beyondRepair() bool {
	d := r.doubt
	if !r.bestLog().before(d.promised) || !r.last().before(d.promised) {
		return false
	}
	voters, lost := confState(r.newest).Voters, 0
	for _, id := range voters {
		if id == r.home.member || d.reports[nodeOf(id)].GetLost() {
			lost++
		}
	}
	return lost > len(voters)/2
}

// settleDoubt moves a replica along the first way out of doubt.
func (r *Replica) settleDoubt() {
	switch {
	case r.standsAside():
	case r.isRemoved(r.home.member):
		r.startDoubt("the group has removed this member")
	case r.isSuperseded():
		r.startDoubt("an operator has recovered the group")
	}
	d := r.doubt
	if d == nil || r.isSuperseded() {
		return
	}
	if !d.resumed {
		if r.disowned() || !d.vouched && (len(r.unheard()) > 0 || r.listening() || r.beyondRepair()) || !r.logIsSynced() {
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
		if !d.vouched {
			r.checkStrayed(r.newest.Version)
		}
	}
}

func (r *Replica) resume() {
	d, hard := r.doubt, r.log.HardState()
	d.resumed, d.term, d.floor = true, hard.GetTerm(), r.bestLog()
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
