package placement

import (
	"slices"

	"keelson.dev/keelson/api"
)

// Standstill finds the groups that would have a leader if their rebooted replicas did not wait for silent nodes, or for closed replicas.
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

// MayNeedVouch lists the groups that are part of the standstill, or may be once their replicas have opened and applied their logs.
func MayNeedVouch(status *api.ClusterStatus) (ids []uint32) {
	statuses := Statuses{}
	for _, n := range status.Nodes {
		statuses[n.Node.GetId()] = n
	}
	s := newSurvey(status.Layout, statuses)
	for _, g := range s.groups {
		silent := func(id uint32) bool { return s.nodes[id].silent() }
		opening := func(id uint32) bool { return s.nodes[id].answers() && s.nodes[id].replica(g.Id).GetHolding() == nil }
		waits := func(w *api.WaitingGroup) bool { return w.Partition == g.Id }
		if slices.ContainsFunc(status.Standstill.GetGroups(), waits) ||
			g.leader == nil && slices.ContainsFunc(g.Hosts(), silent) && (g.hasQuorum(s) || slices.ContainsFunc(g.Hosts(), opening)) {
			ids = append(ids, g.Id)
		}
	}
	return ids
}

func (s *survey) waitingGroup(g *group) *api.WaitingGroup {
	if g.leader != nil || !g.hasQuorum(s) {
		return nil
	}
	w := &api.WaitingGroup{Partition: g.Id}
	for _, id := range g.Hosts() {
		r := s.nodes[id].replica(g.Id)
		if r.GetHolding() == nil {
			continue
		}
		// A node that answers will soon have reported, unless its replica is closed, or has moved away in a change that these disks lack.
		// One with another history has a runbook of its own.
		alive := func(id uint32) bool {
			n := s.nodes[id]
			if n == nil {
				return false
			}
			gone := !g.IsOn(id) && n.replica(g.Id) == nil
			return !n.silent() && n.replica(g.Id).GetRole() != "stopped" && !gone || n.status.Divergence != ""
		}
		// A vouch checks the clocks against the numbers that the logs have given out, which only applying shows.
		applies := func(other uint32) bool {
			peer := s.nodes[other].replica(g.Id)
			return other != id && len(r.Awaited) > 0 && alive(other) && !peer.GetHolding().GetLost() && peer.GetAppliedIndex() < peer.GetCommitIndex()
		}
		if slices.ContainsFunc(r.Awaited, alive) || slices.ContainsFunc(g.Hosts(), applies) {
			return nil
		}
		if len(r.Awaited) > 0 {
			w.Waiting, w.Silent = append(w.Waiting, id), append(w.Silent, r.Awaited...)
		}
	}
	if len(w.Waiting) == 0 {
		return nil
	}
	for _, id := range g.Hosts() { // The replicas do not wait for a node that has joined since their disks' time, but it may have the most.
		if s.nodes[id].silent() {
			w.Silent = append(w.Silent, id)
		}
	}
	slices.Sort(w.Silent)
	w.Silent = slices.Compact(w.Silent)
	return w
}
