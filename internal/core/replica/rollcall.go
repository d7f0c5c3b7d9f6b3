package replica

import (
	"maps"
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A roll call asks the group's nodes what their disks hold. Every node answers, even one that is empty or
// in doubt itself. The reports are what a replica in doubt goes by (doubt.go).

// reportsSearchSince is the first format in which a report may count before its node has applied its log. In earlier ones a node
// may serve a vouch that does not wait for applying by itself, and would check the clocks against an outdated counter.
const reportsSearchSince = 14

// report counts once its node has found every table in what it knew to be committed when it first answered in
// that round (tables.go). Until then, a newer table may lie in its log.
type report struct {
	*replicapb.Report
	mustKnow uint64
	firstEnd uint64 // the last index of its log at that first answer
	heardAt  int64  // tick; once there is a claim, only reports that have saved it move this
	unplaced bool   // its process was not known to be the one at its node's address
}

func (r *Replica) startRound() {
	r.doubt.round = r.rand.Uint64()
	r.callRoll()
}

// tickRollCall also calls the roll for a proven replica that hears no leader, since that
// is how one learns that it was removed.
func (r *Replica) tickRollCall() {
	leaderless := r.ticks-r.election.leaderSeen > 2*second
	if r.doubt != nil && r.ticks%retryTicks == 0 || leaderless && r.ticks%second == 0 {
		r.callRoll()
		r.reportForStrays()
	}
}

// strayLife stands for the process of any node that holds nothing.
const strayLife = 1

// reportForStrays answers as an empty disk would for the nodes that hold nothing, unless they have begun to answer for themselves.
// journal/bugs/H1-the-true-side-waits-for-a-stray.md has the argument.
func (r *Replica) reportForStrays() {
	if r.doubt == nil || r.cfg.HoldsNothing == nil {
		return
	}
	for _, node := range r.roll() {
		last := r.doubt.reports[node]
		answers := last.Report != nil && last.Life != strayLife && r.ticks-last.heardAt < second
		if node != r.cfg.Node && !answers && r.cfg.HoldsNothing(node) {
			r.receiveReport(node, &replicapb.Report{Round: r.doubt.round, Life: strayLife, Lost: true, Anew: true, Roster: r.roster.known}, nil)
		}
	}
}

func (r *Replica) rollCall(round uint64) *replicapb.RollCall {
	call := &replicapb.RollCall{Round: round, Member: r.home.member, Members: r.newestTable, Knows: r.cfg.Knows, Roster: r.roster.known}
	if r.log != nil {
		call.Past = r.past()
	}
	return call
}

func (r *Replica) callRoll() {
	call := r.rollCall(0)
	if r.doubt != nil {
		call.Round = r.doubt.round
	}
	if r.mustJoin() {
		call.Ticket = r.doubt.ticket
	}
	r.askForReadmission(call)
	for _, node := range r.knownNodes() {
		r.send(node, &replicapb.Message{RollCall: call})
	}
}

// knownNodes are all that may be able to tell where the group is.
func (r *Replica) knownNodes() []NodeID {
	placement := r.newestPlacement()
	nodes := slices.Concat(nodesOf(r.newestTable), placement.GetNodes(), placement.GetLeaving())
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
	consider(r.newestTable.GetPlacement())
	if r.doubt != nil {
		for _, node := range slices.Sorted(maps.Keys(r.doubt.reports)) {
			consider(r.doubt.reports[node].Placement)
		}
	}
	return newest
}

// roll lists the nodes that must report: those of the newest table. If the group has moved on from that
// table, one of its other voters will say so. But there may be no other, or they may have deleted their
// folders since, and then the nodes of the placement must report too.
func (r *Replica) roll() []NodeID {
	nodes, placement := nodesOf(r.newestTable), r.newestPlacement()
	emptied := r.mayReplaceDeleted() || slices.ContainsFunc(r.newestTable.GetList(), func(m *replicapb.Member) bool {
		return !m.Learner && r.doubt.reports[nodeOf(m.Id)].GetAnew()
	})
	if placement.GetVersion() > r.newestTable.GetReached() && (emptied || r.isLoneVoter()) {
		nodes = slices.Concat(nodes, placement.Nodes, placement.Leaving)
		slices.Sort(nodes)
	}
	return slices.Compact(nodes)
}

// mayReplaceDeleted is true of a folder that may stand where one was deleted: an empty one, or one from a fork
// that is unproven or has applied nothing. A parent can found the child's member even if the child has been here and left.
func (r *Replica) mayReplaceDeleted() bool {
	return r.log == nil || r.forks.born.index > 0 || r.forks.newborn && (r.doubt != nil || r.applied.index == r.forks.forkedAt)
}

func (r *Replica) isLoneVoter() bool {
	return !slices.ContainsFunc(r.newestTable.GetList(), func(m *replicapb.Member) bool { return !m.Learner && m.Id != r.home.member })
}

// IsLoneVoter tells whether the replica commits without any peer.
func (r *Replica) IsLoneVoter() bool { return r.isLoneVoter() }

func (r *Replica) answerRollCall(from NodeID, call *replicapb.RollCall) {
	r.hearOf(call.Members)
	r.hearStandings(call.Roster...)
	if call.Round != 0 && !r.leader.leading && !r.isFenced() {
		r.tables.wanted = true
		r.searchTables()
	}
	r.report(from, call)
	if r.mayBeDeposed(from, call) {
		r.Barrier(func(err error) {
			if err == nil {
				r.leader.confirmedFor[from] = call.Round
				r.report(from, call)
			}
		})
	}
	if call.Ticket != 0 && r.leader.leading && call.Knows >= r.leader.format && !r.mayUnseat(from) {
		r.admit(from, call.Ticket, call.Knows)
	}
	if call.ReturnTicket != 0 && r.leader.leading {
		r.readmit(call)
	}
}

// mayBeDeposed is true of a leader that no majority has confirmed since a caller began its round. Its log may yet grow
// by requests that a later leader has answered, so its report does not count until it is confirmed or has stepped down (tail.go).
func (r *Replica) mayBeDeposed(caller NodeID, call *replicapb.RollCall) bool {
	return r.leader.leading && call.Round != 0 && call.Ticket == 0 && r.leader.confirmedFor[caller] != call.Round
}

// mayUnseat is true if a caller that joined might take the seat of the process that has replaced it.
func (r *Replica) mayUnseat(node NodeID) bool {
	votes := func(m *replicapb.Member) bool { return !m.Learner && nodeOf(m.Id) == node }
	return slices.ContainsFunc(r.members.List, votes) && r.mayBeReplaced(node)
}

func (r *Replica) mayBeReplaced(node NodeID) bool {
	return r.cfg.MayBeReplaced != nil && r.cfg.MayBeReplaced(node)
}

func (r *Replica) report(to NodeID, call *replicapb.RollCall) {
	if !r.roster.isSaved() {
		r.roster.callers[to] = call
	}
	report := &replicapb.Report{
		Round: call.Round, Life: r.life, Member: r.home.member, Applied: r.applied.index, Anew: r.mayReplaceDeleted(),
		Members: r.newestTable, Placement: r.cfg.Placement, Lost: r.doubt != nil && r.doubt.lost,
		Roster: r.roster.saved, Refusals: r.cfg.Refusals.count(), Verdict: r.judgeCaller(call), Term: r.term,
		Leads: r.leader.leading,
	}
	if r.mayBeDeposed(to, call) {
		report.Applied = 0
	} else if !r.leader.leading && r.format >= reportsSearchSince { // Of such a node, callers ask only how far its table is the newest.
		report.Applied = r.tablesKnownTo()
	}
	if r.log != nil && !r.isFenced() { // A fenced log can never be elected, so it must be nobody's floor.
		report.Commit, report.Last = r.commit, r.last().proto()
	}
	for _, p := range r.progress() {
		if term, err := r.log.Term(p.match); err == nil && p.id == call.Member {
			report.Acknowledged = position{term, p.match}.proto()
		}
	}
	r.send(to, &replicapb.Message{Report: report})
}

func (r *Replica) receiveReport(from NodeID, m *replicapb.Report, lineage *replicapb.Lineage) {
	r.hearOf(m.Members)
	r.hearStandings(m.Roster...)
	r.obeyVerdict(m, lineage)
	r.hearAcceptance(m)
	r.rivals = slices.DeleteFunc(r.rivals, func(node NodeID) bool { return node == from })
	d := r.doubt
	// A replica that has yet to hear of a refusal must not leave doubt, or it could help a fenced one to lead.
	if d == nil || m.Round != d.round || m.Refusals > r.cfg.Refusals.count() {
		return
	}
	last := d.reports[from]
	if last.GetRound() != m.Round {
		last.mustKnow, last.firstEnd = m.Commit, m.Last.GetIndex()
	}
	if r.hasSavedClaim(m) {
		last.heardAt = r.ticks
	}
	d.reports[from] = report{m, last.mustKnow, last.firstEnd, last.heardAt, m.Life != strayLife && r.mayBeReplaced(from)}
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
	var best position
	if !r.doubt.vouched { // A vouch may give up the newest table too.
		best = positionOf(r.newestTable.GetAt())
	}
	for _, report := range r.doubt.reports {
		if last := positionOf(report.Last); best.before(last) && !r.isRemoved(report.Member) {
			best = last
		}
	}
	return best
}

// hasSavedClaim is true of any report while there is no claim.
func (r *Replica) hasSavedClaim(m *replicapb.Report) bool {
	return standingOf(m.GetRoster(), r.home.member).GetIncarnation() >= r.doubt.claim
}

// awaited lists the nodes that the replica waits for: for their reports, or to save its claim.
func (r *Replica) awaited() []NodeID {
	unheard := r.unheard()
	return slices.DeleteFunc(r.roll(), func(node NodeID) bool {
		return node == r.cfg.Node || !slices.Contains(unheard, node) && r.hasSavedClaim(r.doubt.reports[node].Report)
	})
}

// unheard lists the nodes on the roll whose reports do not count yet.
func (r *Replica) unheard() []NodeID {
	return slices.DeleteFunc(r.roll(), func(node NodeID) bool {
		report := r.doubt.reports[node]
		return node == r.cfg.Node || report.GetRound() == r.doubt.round && report.Applied >= report.mustKnow && !r.mayHaveSuccessor(report)
	})
}

// mayHaveSuccessor is true of a report that would show its node's writes to be lost, while another process may be that node and have them.
func (r *Replica) mayHaveSuccessor(report report) bool {
	return report.unplaced && (report.Lost || r.isRemoved(report.Member))
}
