package placement

import "keelson.dev/keelson/api"

// Overtaken is the problem of a group that a vouch must not let go on.
const Overtaken = "another partition has heard from a later leader than any replica that answers knows of, so writes are missing " +
	"and a vouch could bring back ones that were replaced: start what is down, or see `keelson cluster recover`"

// LogEnd is how far the best copy of a group has come.
type LogEnd struct {
	Partition     uint32
	Term, Counter uint64
}

// UnconfirmedEnds lists the groups in which a vouch would commit entries that a later leader may have replaced.
// Each has an unproven replica and no leader, lacks a voter, and has unconfirmed entries in its best log.
func UnconfirmedEnds(layout *api.Layout, statuses Statuses) []LogEnd {
	var ends []LogEnd
	s := newSurvey(layout, statuses)
	for _, g := range s.groups {
		var best *api.Holding
		var unproven bool
		for _, id := range g.Hosts() {
			if r := s.nodes[id].replica(g.Id); r.GetHolding() != nil {
				unproven = unproven || r.Role == "unproven"
				if best == nil || compareHoldings(r.Holding, best) > 0 {
					best = r.Holding
				}
			}
		}
		if newest, present, _ := g.countDisks(s); g.leader == nil && unproven && lacksVoter(newest, present) && best.Unconfirmed > 0 {
			ends = append(ends, LogEnd{Partition: g.Id, Term: best.LastTerm, Counter: best.Counter})
		}
	}
	return ends
}

// MarkOvertaken notes that all of a group's copies are known to lack committed entries. So none counts towards a majority.
func (statuses Statuses) MarkOvertaken(partition uint32) {
	for _, status := range statuses {
		for _, r := range status.Replicas {
			if r.Partition == partition && r.Holding != nil {
				r.Holding.Lost, r.Problem = true, Overtaken
			}
		}
	}
}
