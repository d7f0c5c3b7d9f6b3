package replica

import (
	"maps"
	"slices"
)

// If most of a group's disks are old copies on rebooted machines, no report shows that the group has had a later leader.
// The best log may then be a deposed leader's, and to elect it would bring back entries that were replaced, or forget a refusal.
// Other groups may know better, so a replica in doubt has its node ask them first.

// Tail is the end of the best log of a group that has no leader at work.
type Tail struct {
	Node        NodeID
	Term, Index uint64
	// Confirmed says that all of it is known to be committed.
	Confirmed bool
}

// tailWaits says what keeps a replica in doubt from helping to elect the best log, if anything does, and which node has that log.
func (r *Replica) tailWaits() (why string, holder NodeID) {
	if r.cfg.HoldTail == nil || r.log == nil || r.isLoneVoter() {
		return "", 0
	}
	tail, leaderless := r.bestTail()
	if !leaderless || tail.Confirmed && tail.Index <= 1 { // Founders have nobody to ask yet.
		return "", 0
	}
	return r.cfg.HoldTail(tail), tail.Node
}

func (r *Replica) bestTail() (_ Tail, leaderless bool) {
	reports := r.doubt.reports
	best, holder, commit := r.last(), r.cfg.Node, r.commit
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		report := reports[node]
		if r.isGivenUp(node) || r.isRemoved(report.Member) {
			continue
		}
		switch last := positionOf(report.Last); {
		case report.Leads && report.Commit >= report.firstEnd: // One that was deposed in a pause leads too, but commits nothing.
			return Tail{}, false
		case best.before(last):
			best, holder, commit = last, node, report.Commit
		case best == last:
			if commit = max(commit, report.Commit); holder != r.cfg.Node && report.heardAt > reports[holder].heardAt {
				holder = node
			}
		}
	}
	return Tail{holder, best.term, best.index, commit >= best.index || r.majorityTook(best)}, true
}

// majorityTook tells whether most voters' logs end at an entry, and they are still in its term. That has committed it, even if nobody has heard so.
func (r *Replica) majorityTook(last position) bool {
	voters, took := confState(r.newestTable).Voters, 0
	for _, id := range voters {
		report := r.doubt.reports[nodeOf(id)]
		if id == r.home.member && r.last() == last && r.term == last.term ||
			id == report.GetMember() && positionOf(report.GetLast()) == last && report.GetTerm() == last.term {
			took++
		}
	}
	return !isJoint(r.newestTable) && 2*took > len(voters)
}
