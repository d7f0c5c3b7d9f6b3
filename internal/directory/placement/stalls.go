package placement

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// An operation waits for all of a group's replicas to be well, but not for ever. A replica whose node answers, and that
// stays unwell for Settings.ReplaceAfterMs, has stalled, whatever the reason. It is replaced if it holds up an operation, or
// needs rebuilding. Its node is then shunned: replicas go there only if they can go nowhere else.

const (
	// leastPatience leaves a sound replica the time to open and to join, however short the setting is.
	leastPatience = 5 * time.Second
	// Nodes are shunned until nothing has moved for this many times the patience.
	shunnedFor = 3
)

// patience is how long a replica may hold up an operation. 0 is for ever.
func (r *round) patience() time.Duration {
	ms := r.layout.Settings.ReplaceAfterMs
	return choose(ms == 0, 0, max(time.Duration(ms)*time.Millisecond, leastPatience))
}

// findStalls counts the time for which each replica has held its group up. The count stands still while the replica is
// being sent a copy, or is not to blame. It runs backwards while the replica is well, so one that fails again and again stalls too.
func (r *round) findStalls() {
	patience := r.patience()
	for _, g := range r.groups {
		led := g.leader != nil && g.well(g.leader)
		for _, n := range g.members {
			f := finding{"stalled", g.Id, n.Id}
			held := r.before[f]
			switch {
			case g.well(n) && !g.isUnaware(n):
				held -= r.elapsed
			case led && n.answers() && !g.isCatchingUp(n):
				if held = min(held+r.elapsed, patience); held == patience && patience > 0 {
					g.stalled = append(g.stalled, n)
				}
			}
			if held > 0 {
				r.held[f] = held
			}
		}
	}
}

// isCatchingUp is true of a replica that is being made, which may take any time: its leader reads
// the whole store to check a snapshot, and it fetches and installs that, and then takes the log.
func (g *group) isCatchingUp(n *node) bool {
	r := n.replica(g.Id)
	if r != nil && r.Role != "stopped" && slices.Contains(g.report.GetPreparingSnapshotsFor(), n.Id) {
		return true
	}
	return r.GetReceivingSnapshot() || r.GetRole() == "learner" && r.Leader != 0 && !g.hasOutrun(r)
}

// hasOutrun is true of a replica that the leader's log no longer reaches, so that only a snapshot helps it.
func (g *group) hasOutrun(r *api.ReplicaStatus) bool {
	return r.GetCommitIndex()+1 < g.report.GetFirstIndex()
}

// needsRebuilding leaves out a replica that only trails, since a move would add to the load. It also leaves out one whose
// state differs from another's, which may be the sound one.
func (g *group) needsRebuilding(n *node) bool {
	r := n.replica(g.Id)
	return !r.TakesPart() || r.Damage != "" || g.hasOutrun(r)
}

// recallShunned marks the nodes that are still shunned.
func (r *round) recallShunned() {
	quiet := !slices.ContainsFunc(r.groups, (*group).moving)
	if len(r.shunned) > 0 && quiet && r.lasted(finding{what: "quiet"}, shunnedFor*r.patience().Milliseconds()) {
		r.shunned = nil
	}
	r.shunned = slices.DeleteFunc(r.shunned, func(id uint32) bool { return r.nodes[id] == nil })
	for _, id := range r.shunned {
		r.nodes[id].shunned = true
	}
}

// shun puts a node last in line for replicas.
func (r *round) shun(n *node) {
	n.shunned, r.shunned = true, append(without(r.shunned, n.Id), n.Id)
}

// lastResort is the node that has been shunned for longest, of those that could take a replica of g. So each gets its turn.
func (r *round) lastResort(g *group) *node {
	for _, id := range r.shunned {
		if n := r.nodes[id]; slices.Contains(r.open, n) && r.mayTake(n) && n.hasMemoryFor(g) && !slices.Contains(g.members, n) {
			return choose(n.hasRoom(), n, nil)
		}
	}
	return nil
}
