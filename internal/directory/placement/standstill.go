package placement

import (
	"slices"

	"keelson.dev/keelson/api"
)

// Standstill finds the groups that would have a leader if their rebooted replicas did not wait for silent nodes.
// It is nil if there are none. A group that has lost its majority is not among them, and a disk that is known
// to be old or empty does not count towards one: those need a recovery.
func Standstill(layout *api.Layout, statuses Statuses) *api.Standstill {
	s, all := newSurvey(layout, statuses), new(api.Standstill)
	for _, g := range s.groups {
		if waiting := s.waitingGroup(g); waiting != nil {
			all.Groups, all.Silent = append(all.Groups, waiting), append(all.Silent, waiting.Silent...)
		}
	}
	if len(all.Groups) == 0 {
		return nil
	}
	slices.Sort(all.Silent)
	all.Silent = slices.Compact(all.Silent)
	return all
}

func (s *survey) waitingGroup(g *group) *api.WaitingGroup {
	if g.leader != nil {
		return nil
	}
	w, sound := &api.WaitingGroup{Partition: g.Id}, map[uint64]bool{}
	var newest *api.Holding
	for _, id := range g.Hosts() {
		r := s.nodes[id].replica(g.Id)
		if r.GetHolding() == nil {
			continue
		}
		if newest == nil || r.Holding.Table > newest.Table {
			newest = r.Holding
		}
		// A node that answers will soon have reported. One with another history has a runbook of its own.
		alive := func(id uint32) bool {
			n := s.nodes[id]
			return n != nil && (!n.silent() || n.status.Divergence != "")
		}
		if slices.ContainsFunc(r.Awaited, alive) {
			return nil
		}
		if len(r.Awaited) > 0 {
			w.Waiting, w.Silent = append(w.Waiting, id), append(w.Silent, r.Awaited...)
		}
		sound[r.MemberId] = len(r.Awaited) > 0 || r.TakesPart() || r.Role == "candidate"
	}
	hasMajority := func(voters []uint64) bool {
		return len(voters) == 0 || 2*len(slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool { return !sound[id] })) > len(voters)
	}
	if len(w.Waiting) == 0 || !hasMajority(newest.Voters) || !hasMajority(newest.OldVoters) {
		return nil
	}
	slices.Sort(w.Silent)
	w.Silent = slices.Compact(w.Silent)
	return w
}
