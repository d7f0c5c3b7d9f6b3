package placement

import (
	"cmp"
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
)

// forPreference is the reason for a move or a hand-over that serves Settings.LeaderZones.
const forPreference = "leaders are preferred in that zone"

// forZones is the reason for a move that spreads a group over more zones.
const forZones = "its zone has too many"

// forLinks is the reason for a hand-over that goes around a cut link. It is followed after cutLinkMs.
const (
	forLinks  = "that node has links to more of its replicas"
	cutLinkMs = 2000
)

// urgentHandOvers is how many of those for links or for an outage may share a round.
const urgentHandOvers = 32

// electionRounds is for how long statuses may show the election of a hand-over. The controller renews each within half as many.
const electionRounds = 16

// recentHandOvers has those of the last electionRounds, by partition.
type recentHandOvers map[uint32]recentHandOver

type recentHandOver struct {
	to     uint32
	rounds int
}

// countAwaitedLeads gives a lead that is in its election to the node that it was handed to, which might otherwise get too many.
func (s *survey) countAwaitedLeads(handed recentHandOvers) {
	for _, g := range s.groups {
		if to := s.nodes[handed[g.Id].to]; to != nil && g.leader == nil {
			s.countLead(g, to, 1)
		}
	}
}

// after is what they become with one more round.
func (handed recentHandOvers) after(decided []HandOver) recentHandOvers {
	next := recentHandOvers{}
	for id, h := range handed {
		if h.rounds++; h.rounds < electionRounds {
			next[id] = h
		}
	}
	for _, h := range decided {
		next[h.Partition] = recentHandOver{to: h.To}
	}
	return next
}

// balanceLeaders hands leads to followers that are better placed for them. Such a node has had all of its
// replicas well for the whole wait, so a lead that has left a failing node is not pulled back while it fails.
// No node takes part in two hand-overs at once, unless they go around a cut link or follow an outage.
func (r *round) balanceLeaders(mustWait bool, outage *aftermath) {
	engaged := map[*node]bool{}
	for _, g := range r.groups {
		if g.leader == nil {
			continue
		}
		from, handed := g.leader, false
		for _, to := range slices.SortedStableFunc(slices.Values(g.members), func(a, b *node) int { return cmp.Compare(a.led, b.led) }) {
			why := r.betterLeader(g, to)
			if why != forLinks && outage.callsFor(g, to) {
				why = forOutage
			}
			f := finding{"better leader", g.Id, to.Id}
			busy := (engaged[from] || engaged[to]) && (why != forLinks && why != forOutage || len(r.HandOvers) >= urgentHandOvers)
			if why == "" || !r.lasted(f, r.waitFor(why)) || mustWait || busy || handed {
				continue
			}
			delete(r.held, f) // An attempt holds up writes, so one that fails is not repeated at once.
			outage.noteTried(g, to)
			engaged[from], engaged[to], handed = true, true, true
			r.countLead(g, from, -1)
			r.countLead(g, to, 1)
			r.HandOvers = append(r.HandOvers, HandOver{g.Id, from.Id, to.Id})
			r.Notes = append(r.Notes, fmt.Sprintf("the lead of %v goes from node %d to node %d: %s", g, from.Id, to.Id, why))
		}
	}
}

// betterLeader is why a node should lead g in place of its leader, or empty if it should not.
//
// Raft takes no detour, so a replica that the leader has no link to stays unwell. Links therefore count for most, and are
// the only reason that does not wait for all to be well. Next is health, then the operator's preference, then the load
// of the nodes, and last the number of leads in each zone. No reason is followed at the cost of an earlier one, so hand-overs
// come to an end. Zones go by numbers and not by load, because the aim is to limit what the loss of one interrupts,
// and a hot spot must not move leads.
func (s *survey) betterLeader(g *group, to *node) (why string) {
	from := g.leader
	switch here, there := g.cutLinks(from), g.cutLinks(to); {
	case there < here && g.unwell() != "" && g.well(to) && to.replica(g.Id).Ailment == nil:
		return forLinks
	case there > here || g.obstacle() != "":
		return ""
	}
	switch here, there := g.prefers(from.Zone), g.prefers(to.Zone); {
	case to.ailing || !to.wanted() || here && !there:
		return ""
	case there && !here:
		return forPreference
	case pays(g.leadWeight, from.led, from.leads, to.led):
		return fmt.Sprintf("it weighs %.1f, and they lead %.1f and %.1f", g.leadWeight, from.led, to.led)
	}
	here, there := s.leadsIn[from.Zone], s.leadsIn[to.Zone]
	// A lead goes straight from the fullest zone to the emptiest, or it might have to be handed over twice.
	detour := slices.ContainsFunc(g.members, func(n *node) bool { return n.Zone != "" && (s.leadsIn[n.Zone] > here || s.leadsIn[n.Zone] < there) })
	if g.Slot == api.DirectorySlot || to.Zone == "" || here < there+2 || detour || to.led+g.leadWeight > from.led {
		return ""
	}
	return fmt.Sprintf("their zones lead %d and %d partitions", here, there)
}

// cutLinks counts the members of g to which a node has no direct link.
func (g *group) cutLinks(n *node) (count int) {
	for _, other := range g.members {
		if other.answers() && (n.detoursTo(other) || other.detoursTo(n)) {
			count++
		}
	}
	return count
}

func (n *node) detoursTo(other *node) bool {
	return slices.ContainsFunc(n.status.GetDetours(), func(d *api.Detour) bool { return d.To == other.Id })
}

// waitFor is how long a reason must have held before it is followed. The operator's preference is a wish, and the spread over
// zones is for safety. Neither is a matter of balance, so they are followed even while the balancer is switched off.
func (r *round) waitFor(why string) (ms int64) {
	if why == forLinks {
		return cutLinkMs
	}
	if why == forOutage {
		return min(afterOutageMs, r.layout.Settings.BalanceAfterMs)
	}
	if ms = r.layout.Settings.BalanceAfterMs; ms == 0 && (why == forPreference || why == forZones) {
		return api.DefaultSettings().BalanceAfterMs
	}
	return ms
}

// countLead adds the lead of g to those of a node and its zone, or takes it away. The directory serves no client, and counts for no zone.
func (s *survey) countLead(g *group, leader *node, n int) {
	leader.led += float64(n) * g.leadWeight
	if leader.leads += n; g.Slot == api.DirectorySlot {
		return
	}
	if leader.dataLeads += n; leader.Zone != "" {
		s.leadsIn[leader.Zone] += n
	}
}

func (g *group) prefers(zone string) bool { return slices.Contains(g.leaderZones, zone) }

// zoneWanted is the crowd of a zone that is better for a replica than even an empty one.
const zoneWanted = -1

// crowd tells how bad a zone is for a replica of g, once that on one node has left. It is the number of replicas there,
// except that a group needs one replica in a preferred zone in order to be led there.
func (g *group) crowd(zone string, apartFrom *node) int {
	if g.prefers(zone) && !slices.ContainsFunc(g.members, func(n *node) bool { return n != apartFrom && g.prefers(n.Zone) }) {
		return zoneWanted
	}
	return g.inZone(zone, apartFrom)
}
