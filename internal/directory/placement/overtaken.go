package placement

import (
	"slices"

	"keelson.dev/keelson/api"
)

// Overtaken is the problem of a group that a vouch must not let go on.
const Overtaken = "another partition has heard from a later leader than any replica that answers knows of, so writes are missing " +
	"and a vouch could bring back ones that were replaced: start what is down, or see `keelson cluster recover`"

// LogEnd is how far the best copy of a group has come.
type LogEnd struct {
	Partition     uint32
	Term, Counter uint64
}

// UnconfirmedEnds lists the groups in which a vouch would commit entries that a later leader may have replaced.
// Each has an unproven replica and no leader, and unconfirmed entries in its best log. It lacks a voter, or most of its disks are known to be old.
//
// With unseen, it also lists those of which no majority answers. A vouch for such a disk holds until a peer returns, which may have such entries.
func UnconfirmedEnds(layout *api.Layout, statuses Statuses, unseen bool) []LogEnd {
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
		if g.leader != nil || !unproven {
			continue
		}
		newest, present, sound := g.countDisks(s)
		lacking := lacksVoter(newest, present)
		mostlyOld := len(newest.Voters) > 1 && !isQuorum(sound, newest)
		if best.Unconfirmed > 0 && (lacking || mostlyOld) || unseen && lacking && !isQuorum(present, newest) {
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

func (g *group) isOvertaken(s *survey) bool {
	return slices.ContainsFunc(g.Hosts(), func(id uint32) bool { return s.nodes[id].replica(g.Id).GetProblem() == Overtaken })
}
