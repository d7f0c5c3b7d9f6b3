package placement

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
)

// Overtaken is the problem of a group that a vouch must not let go on.
const Overtaken = "another partition has heard from a later leader than any replica that answers knows of, so writes are missing " +
	"and a vouch could bring back ones that were replaced: start what is down, or see `keelson cluster recover`"

// AwaitsHomes says why a vouch must not let a partition go on yet.
func AwaitsHomes(partition uint32, homes []uint32) string {
	return fmt.Sprintf("the last entries of partition %d may hold a step that has since been done elsewhere, and too few replicas of partitions %v answer to tell: "+
		"start their nodes or see `keelson cluster recover`, and then vouch again", partition, homes)
}

// LogEnd is how far the best copy of a group has come.
type LogEnd struct {
	Partition     uint32
	Term, Counter uint64
	// Homes must deny a later leader before the log is kept.
	Homes []uint32
}

// EndOf describes a copy's log.
func EndOf(layout *api.Layout, partition uint32, h *api.Holding) LogEnd {
	term := h.LastTerm
	if h.Unconfirmed == 1 && h.CommitTerm != 0 && h.CommitTerm < term { // A term's first entry is empty, so the log has nothing that its leader did.
		term--
	}
	return LogEnd{Partition: partition, Term: term, Counter: h.Counter, Homes: homesOf(layout, partition, h)}
}

// UnprovenEnds lists the groups in which a vouch could commit entries that a later leader has replaced. Each has an unproven replica and no leader.
// Either it lacks a voter, which may return with such entries before the election, or it has unconfirmed ones
// that hold a step or lie beside disks that are mostly known to be old, or one of its replicas has learned of a later leader.
//
// A vouch for fewer disks than a majority holds until a peer returns. With unseen, it allows for any step in that peer's log.
func UnprovenEnds(layout *api.Layout, statuses Statuses, unseen bool) []LogEnd {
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
		end := EndOf(layout, g.Id, best)
		if !lacking && len(end.Homes) == 0 && (!mostlyOld || best.Unconfirmed == 0) && !g.isHeldAsOvertaken(s) {
			continue
		}
		if unseen && !isQuorum(present, newest) {
			end.Homes = possibleHomes(layout, g.Id)
		}
		ends = append(ends, end)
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

// isHeldAsOvertaken is true if a replica says so among its own reasons to wait.
func (g *group) isHeldAsOvertaken(s *survey) bool {
	return slices.ContainsFunc(g.Hosts(), func(id uint32) bool { return strings.Contains(s.nodes[id].replica(g.Id).GetProblem(), Overtaken) })
}
