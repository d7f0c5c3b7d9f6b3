package placement

import (
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// After a power cut the first node to have applied its logs wins every election, and would then work off the whole backlog alone.
// The balancer's wait keeps leads from a node that has just failed, but here all have. So it evens them out after afterOutageMs.
// journal/design/after-a-power-cut.md has the options.
const (
	forOutage     = "it has won too many elections after an outage"
	afterOutageMs = 2000
	// longestAftermath ends the haste if some replica never gets well.
	longestAftermath = 5 * time.Minute
)

// aftermath begins when most partitions have no leader that serves. It ends when all are well, and no lead is to be handed over.
// There is none while the balancer is off.
type aftermath struct {
	left time.Duration
	// tried has the replicas that have been handed the lead. One that trails in applying gives it back, and is not asked again.
	tried map[Replica]bool
}

func (a *aftermath) follow(r *round) {
	down := 0
	for _, g := range r.groups {
		if g.Slot != api.DirectorySlot && (g.leader == nil || g.report.Problem != "") {
			down++
		}
	}
	unsettled := func(g *group) bool {
		return g.unwell() != "" || slices.ContainsFunc(g.members, func(to *node) bool { return a.callsFor(g, to) })
	}
	switch a.left -= r.elapsed; {
	case r.layout.Settings.BalanceAfterMs == 0:
		*a = aftermath{}
	case 2*down > len(r.layout.DataPartitions()):
		*a = aftermath{longestAftermath, map[Replica]bool{}}
	case a.left <= 0 || !slices.ContainsFunc(r.groups, unsettled):
		*a = aftermath{}
	}
}

// callsFor tells whether a node should take the lead of g, which has a leader. It does not wait for g's other members, since one
// of them may need minutes for its log. It goes by numbers as well as by load, which a backlog makes uneven for a while.
func (a *aftermath) callsFor(g *group, to *node) bool {
	from := g.leader
	return a.left > 0 && !a.tried[Replica{Partition: g.Id, Node: to.Id}] &&
		g.Slot != api.DirectorySlot && from.dataLeads >= to.dataLeads+2 && pays(g.leadWeight, from.led, from.leads, to.led) &&
		!g.moving() && !g.Splitting && g.OtherHalf == 0 && g.well(from) && g.well(to) && !to.ailing && to.wanted() &&
		g.cutLinks(to) <= g.cutLinks(from) && (g.prefers(to.Zone) || !g.prefers(from.Zone))
}

func (a *aftermath) noteTried(g *group, to *node) {
	if a.left > 0 {
		a.tried[Replica{Partition: g.Id, Node: to.Id}] = true
	}
}
