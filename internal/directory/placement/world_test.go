package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
)

// tester is a *testing.T or a *rapid.T.
type tester interface {
	Helper()
	Fatalf(string, ...any)
}

// world is a model of a cluster, in which a round takes a second. Its groups do as the layout says,
// after a while, if they have a majority. It checks every decision against the rules.
type world struct {
	t       tester
	random  *rand.Rand
	layout  *api.Layout
	planner placement.Planner
	groups  map[uint32]*group
	down    map[uint32]bool
	// unheard nodes are up, but out of the controller's reach.
	unheard map[uint32]bool
	// unsaved nodes answer, but cannot save the layout.
	unsaved map[uint32]bool
	// full nodes answer, but their replicas are stopped.
	full map[uint32]bool
	// asked has the replicas that the planner has called unread. Each passes its scrub after a while, unless it is rotten.
	asked, rotten map[placement.Replica]bool
	// tied partitions have voters that disagree on their state, and so end no move.
	tied map[uint32]bool
	// spare is the room that some nodes have with no replica.
	spare map[uint32]int64
	// most is how many replicas the memory of some nodes holds.
	most map[uint32]uint32
	// uselessMs is, by node and partition, for how long in all a status has shown no voter or a layout that is too old.
	uselessMs map[[2]uint32]int64
	// rate and size give what the slots [from, to) carry.
	rate, size func(from, to uint32) uint64
	// history is the part of each partition's size that lies in segments.
	history uint64
	// Statuses are renewed with this chance in each round.
	freshness float64
	statuses  placement.Statuses
	lastNode  uint32
	// electionRounds is for how long a group's statuses show no leader after a hand-over.
	electionRounds int

	moves, handOvers int
	notes            []string
}

type group struct {
	voters        []uint32
	leader        uint32
	placed        uint64
	slot, slotEnd uint32
	// electing counts electionRounds down.
	electing int
}

const (
	second  = 1000
	minute  = 60 * second
	patient = 600 // rounds: longer than every wait of the default settings
)

func nothing(_, _ uint32) uint64 { return 0 }

// newWorld founds a cluster with a node for each of zones.
func newWorld(t tester, partitions, replicas int, zones ...string) *world {
	t.Helper()
	init := &api.Init{Partitions: uint32(partitions), Replicas: uint32(replicas)}
	for i := range zones {
		init.Addrs = append(init.Addrs, fmt.Sprint("node:", i+1))
	}
	inFormat := uint32(format.Newest)
	if len(zones) == 2 && replicas == 0 || len(zones) > 1 && replicas == 1 {
		inFormat = placement.OneNodeSince - 1
	}
	layout, err := directory.PlanIn(inFormat, init)
	if err != nil {
		t.Fatalf("%v", err)
	}
	for i, n := range layout.Nodes {
		n.Zone = zones[i]
	}
	w := &world{
		t: t, random: rand.New(rand.NewPCG(1, 2)), layout: layout, groups: map[uint32]*group{}, down: map[uint32]bool{}, unheard: map[uint32]bool{},
		asked: map[placement.Replica]bool{}, full: map[uint32]bool{}, uselessMs: map[[2]uint32]int64{},
		rate: nothing, size: nothing, freshness: 1, statuses: placement.Statuses{}, lastNode: uint32(len(zones)),
	}
	w.found()
	return w
}

// found places the groups as in a new cluster.
func (w *world) found() {
	placement.Spread(w.layout)
	for _, p := range w.layout.Partitions {
		w.groups[p.Id] = &group{voters: slices.Clone(p.Nodes), leader: p.Nodes[0], slot: p.Slot, slotEnd: p.SlotEnd}
	}
}

// inZones names the zones of count nodes. With no zones, they have none.
func inZones(count, zones int) []string {
	names := make([]string, count)
	for i := range names {
		if zones > 0 {
			names[i] = string(rune('a' + i*zones/count))
		}
	}
	return names
}

func (w *world) join(zones ...string) {
	for _, zone := range zones {
		w.lastNode++
		w.layout.Nodes = append(w.layout.Nodes, &api.Node{Id: w.lastNode, Zone: zone})
		w.layout.Version++
	}
}

func (w *world) must(err *api.Error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatalf("%v", err)
	}
}

func (w *world) setDuty(node uint32, duty api.Duty) *api.Error {
	return placement.SetDuty(w.layout, &api.SetDuty{Node: node, Duty: duty})
}

func (w *world) node(id uint32) *api.Node {
	if i := slices.IndexFunc(w.layout.Nodes, func(n *api.Node) bool { return n.Id == id }); i >= 0 {
		return w.layout.Nodes[i]
	}
	return nil
}

func (w *world) run(rounds int) {
	w.t.Helper()
	for range rounds {
		w.round()
	}
}

// settle runs until nothing has been decided for so many rounds.
func (w *world) settle(quiet int) (rounds int) {
	w.t.Helper()
	for last := 0; rounds < last+quiet; rounds++ {
		if w.round() {
			last = rounds
		}
		if last > 100*quiet {
			w.t.Fatalf("it never settles: %q", w.notes[len(w.notes)-10:])
		}
	}
	return rounds - quiet
}

func (w *world) round() (decided bool) {
	w.t.Helper()
	for _, p := range w.layout.Partitions {
		w.advance(p)
	}
	w.report()
	for _, g := range w.groups {
		g.electing = max(0, g.electing-1)
	}
	w.scrub()
	d := w.planner.Decide(w.layout, w.statuses, time.Second)
	for _, r := range d.Unread {
		w.asked[r] = true
	}
	w.notes = append(w.notes, d.Notes...)
	if d.Layout != nil {
		w.check(d.Layout)
		w.layout = d.Layout
	}
	for _, h := range d.HandOvers {
		w.handOvers++
		if g := w.groups[h.Partition]; g.leader == h.From && slices.Contains(g.voters, h.To) && !w.down[h.To] {
			g.leader, g.electing = h.To, w.electionRounds
		}
		delete(w.statuses, h.From) // the controller asks them at once
		delete(w.statuses, h.To)
	}
	return len(d.Notes) > 0
}

// scrub does what the controller and the nodes do about unread replicas.
func (w *world) scrub() {
	if w.planner.Read == nil {
		w.planner.Read = map[placement.Replica]bool{}
	}
	for _, p := range w.layout.Partitions {
		for _, id := range p.Hosts() {
			switch r := (placement.Replica{Partition: p.Id, Node: id}); {
			case len(w.asked) == 0:
			case len(p.Nodes) <= int(w.layout.Replicas):
				delete(w.asked, r)
				delete(w.planner.Read, r)
			case w.asked[r] && !w.rotten[r] && w.random.IntN(3) == 0:
				w.planner.Read[r] = true
			}
		}
	}
}

func (w *world) up(nodes []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(id uint32) bool { return w.down[id] || w.full[id] })
}

func (w *world) advance(p *api.Partition) {
	g := w.groups[p.Id]
	if g == nil {
		return
	}
	if g.leader != 0 && len(w.down)+len(w.full) == 0 && g.placed == p.Placed && g.slotEnd == p.SlotEnd {
		return
	}
	up := w.up(g.voters)
	switch {
	case 2*len(up) <= len(g.voters):
		g.leader = 0
	case !slices.Contains(up, g.leader):
		g.leader = up[w.random.IntN(len(up))]
	case w.random.IntN(4) > 0:
	case g.slotEnd != p.SlotEnd:
		w.groups[p.OtherHalf] = &group{voters: slices.Clone(g.voters), placed: g.placed, slot: p.SlotEnd, slotEnd: g.slotEnd}
		g.slotEnd = p.SlotEnd
	case g.placed != p.Placed && !w.tied[p.Id] && !slices.ContainsFunc(p.Nodes, func(id uint32) bool { return (w.down[id] || w.full[id]) && !slices.Contains(g.voters, id) }):
		if g.voters, g.placed = slices.Clone(p.Nodes), p.Placed; !slices.Contains(g.voters, g.leader) {
			g.leader = 0
		}
	}
}

func (w *world) report() {
	fresh := placement.Statuses{}
	for _, n := range w.layout.Nodes {
		if w.statuses[n.Id] == nil || w.random.Float64() < w.freshness {
			fresh[n.Id] = &api.NodeStatus{DiskSpareBytes: w.spareOf(n.Id), MostReplicas: w.most[n.Id]}
			if !w.unsaved[n.Id] {
				fresh[n.Id].SavedLayoutVersion = w.layout.Version
			}
			w.statuses[n.Id] = fresh[n.Id]
			if w.down[n.Id] || w.unheard[n.Id] {
				fresh[n.Id].Error = "silent"
			}
		}
	}
	for _, p := range w.layout.Partitions {
		for _, id := range slices.Concat(p.Nodes, p.Leaving) {
			if status, g := fresh[id], w.groups[p.Id]; status != nil && status.Error == "" && g != nil {
				status.Replicas = append(status.Replicas, w.replica(p.Id, g, id))
			}
			if !w.saysItVotes(id, p.Id) || w.statuses[id].GetSavedLayoutVersion() < p.Readied {
				w.uselessMs[[2]uint32{id, p.Id}] += second
			}
		}
	}
}

func (w *world) replica(partition uint32, g *group, node uint32) *api.ReplicaStatus {
	r := &api.ReplicaStatus{Partition: partition, Role: "learner"}
	if w.full[node] {
		return &api.ReplicaStatus{Partition: partition, Role: "stopped", Problem: "no space left on device"}
	}
	if slices.Contains(g.voters, node) {
		r.Role, r.Placed, r.Slot, r.SlotEnd = "follower", g.placed, g.slot, g.slotEnd
	}
	if g.electing > 0 {
		r.Problem = "waiting for a majority to elect a leader"
		return r
	}
	if r.Role == "learner" {
		r.Leader = g.leader
	}
	if g.leader == node {
		r.Role = "leader"
	}
	if w.tied[partition] && r.TakesPart() {
		r.Problem, r.Disagrees = "at index 7, the state differs from that of nodes [3]", true
	}
	if this := (placement.Replica{Partition: partition, Node: node}); w.rotten[this] && w.asked[this] {
		r.Damage, r.Problem = "rot", "rot"
	}
	if g.leader != node || partition == directory.ID {
		return r
	}
	r.HistoryBytes = w.history
	if r.CommandsPerS, r.Bytes = w.rate(g.slot, g.slotEnd), w.size(g.slot, g.slotEnd); r.CommandsPerS < uint64(w.layout.Settings.SplitCommandsPerS) {
		return r
	}
	for at := g.slot + 1; at < g.slotEnd; at += 1 + (g.slotEnd-g.slot)/64 {
		if percent := uint32(100 * min(w.rate(g.slot, at), w.rate(at, g.slotEnd)) / r.CommandsPerS); percent > r.SmallerHalfPercent {
			r.MiddleSlot, r.SmallerHalfPercent = at, percent
		}
	}
	return r
}

// check holds the next layout to what must be true of every one.
func (w *world) check(next *api.Layout) {
	w.t.Helper()
	require := func(ok bool, format string, args ...any) {
		if !ok {
			w.t.Helper()
			w.t.Fatalf("%s\nafter %q", fmt.Sprintf(format, args...), w.notes[max(0, len(w.notes)-10):])
		}
	}
	require(next.Version == w.layout.Version+1 && proto.Equal(next.Settings, w.layout.Settings), "the version or the settings are wrong")
	nodes, ids, slot := map[uint32]*api.Node{}, map[uint32]bool{}, uint32(0)
	for _, n := range next.Nodes {
		nodes[n.Id] = n
	}
	for _, p := range next.Partitions {
		require(p.Slot == slot && p.SlotEnd > slot && !ids[p.Id], "%v does not follow slot %d, or its id is taken", p, slot)
		slot, ids[p.Id] = p.SlotEnd, true
		named := slices.Concat(p.Nodes, p.Leaving)
		for i, id := range named {
			require(nodes[id] != nil && !slices.Contains(named[:i], id), "%v names node %d, which is gone or is named twice", p, id)
		}
		if g := w.groups[p.Id]; g != nil {
			for _, id := range g.voters {
				require(slices.Contains(named, id), "node %d votes in %v, and would delete its replica", id, p)
			}
		}
		switch old, whole := w.layout.Partition(p.Id), w.layout.Owner(p.Slot); {
		case old == nil || old.SlotEnd != p.SlotEnd:
			require(whole.Splitting && len(whole.Arriving)+len(whole.Leaving) == 0 && slices.Equal(whole.Nodes, p.Nodes), "%v was not ready to split", whole)
			require(old != nil || p.Id == whole.SplitInto, "%v has another id than %v has announced", p, whole)
			for _, id := range p.Nodes {
				require(w.statuses[id].GetSavedLayoutVersion() >= whole.Readied, "node %d has not saved that %v is about to split", id, whole)
			}
		case slices.Equal(old.Nodes, p.Nodes):
			require(p.Placed == old.Placed, "%v says that its nodes changed", p)
		case isCalledOff(old, p):
			require(p.Placed == next.Version, "%v does not say that its nodes changed", p)
			for _, id := range p.Nodes[len(old.Nodes):] {
				require(!nodes[id].Lost && (nodes[id].Duty == api.Duty_DUTY_HOST || w.saysItVotes(id, p.Id)), "%v goes back to an unwanted node", p)
			}
			isShort := len(old.Nodes) < int(next.Replicas) || len(old.Nodes) == int(next.Replicas) &&
				slices.ContainsFunc(old.Nodes, func(id uint32) bool { return w.isOutOfOrder(id, p.Id) || nodes[id].Lost })
			require(isShort, "%v takes nodes back, though enough would stay", p)
			require(!p.Splitting && (p.OtherHalf == 0 || old.Resizing), "%v moves while it is split", p)
		default:
			w.moves++
			sound := 0
			for _, id := range p.Nodes {
				read := w.planner.Read[placement.Replica{Partition: p.Id, Node: id}]
				require(len(p.Nodes) >= len(old.Nodes) || read || !w.saysItVotes(id, p.Id), "%v counts on node %d, which has not been read", p, id)
				if read && w.saysItVotes(id, p.Id) {
					sound++
				}
			}
			require(len(p.Nodes) >= len(old.Nodes) || sound >= int(next.Replicas), "%v gives up a replica, though only %d that stay are sound", p, sound)
			for _, id := range old.Leaving {
				isKept := slices.Contains(p.Nodes, id) || len(p.Nodes) >= int(next.Replicas) || len(old.Leaving) <= len(old.Arriving)
				require(isKept || nodes[id].Lost || !w.saysItVotes(id, p.Id), "%v has too few replicas, and gives up that of node %d", p, id)
			}
			require(p.Placed == next.Version, "%v does not say that its nodes changed", p)
			require(len(p.Nodes) >= min(len(old.Nodes), int(next.Replicas)), "%v has too few replicas", p)
			for _, id := range p.Nodes {
				require(slices.Contains(old.Nodes, id) || nodes[id].Duty == api.Duty_DUTY_HOST && !nodes[id].Lost, "%v goes to an unwanted node", p)
			}
			unwell := slices.DeleteFunc(slices.Clone(old.Nodes), func(id uint32) bool { return w.saysItVotes(id, p.Id) })
			mends := slices.ContainsFunc(unwell, func(id uint32) bool { return !slices.Contains(p.Nodes, id) })
			require(mends || len(unwell) == 0, "%v moves while %v are not well", p, unwell)
			require(p.OtherHalf == 0 || w.isOutOfOrder(p.Leaving[len(p.Leaving)-1], p.Id), "%v moves while it is split", p)
		}
	}
	require(slot == api.DirectorySlot+1, "the slots end at %d", slot)
}

// isCalledOff is true if a group that was to have fewer replicas has only taken back nodes that were leaving.
func isCalledOff(old, next *api.Partition) bool {
	return len(old.Leaving) > len(old.Arriving) && len(next.Nodes) > len(old.Nodes) && slices.Equal(next.Nodes[:len(old.Nodes)], old.Nodes) &&
		len(next.Hosts()) == len(old.Hosts())
}

// isOutOfOrder is true of a node that is silent. One that answers must have a replica that does not vote, and
// must be unwanted, or have been of no use for as long as a dead node is waited for.
func (w *world) isOutOfOrder(node, partition uint32) bool {
	n, patience := w.layout.Node(node), w.layout.Settings.ReplaceAfterMs
	stalled := patience > 0 && w.uselessMs[[2]uint32{node, partition}] >= patience
	return w.statuses[node].Error != "" || !w.saysItVotes(node, partition) && (n.Duty != api.Duty_DUTY_HOST || n.Lost || stalled)
}

func (w *world) saysItVotes(node, partition uint32) bool {
	return slices.ContainsFunc(w.statuses[node].GetReplicas(), func(r *api.ReplicaStatus) bool { return r.Partition == partition && r.TakesPart() && r.Damage == "" })
}

// counts are how many replicas of data partitions each node has, and how many it leads.
func (w *world) counts() (replicas, leads map[uint32]int) {
	replicas, leads = map[uint32]int{}, map[uint32]int{}
	for _, p := range w.layout.DataPartitions() {
		for _, id := range p.Nodes {
			replicas[id]++
		}
		leads[w.groups[p.Id].leader]++
	}
	return replicas, leads
}

// span is the least and the most of counts, over the nodes that take replicas.
func (w *world) span(counts map[uint32]int) (least, most int) {
	least = 1 << 30
	for _, n := range w.layout.Nodes {
		if n.Duty == api.Duty_DUTY_HOST && !n.Lost {
			least, most = min(least, counts[n.Id]), max(most, counts[n.Id])
		}
	}
	return least, most
}

// requireDone fails unless every wish has come true, and no replica could be in a better zone.
func (w *world) requireDone() {
	w.t.Helper()
	if operations := placement.Operations(w.layout, w.statuses); len(operations) > 0 {
		w.t.Fatalf("left undone: %v", operations)
	}
	if w.layout.Replicas == 1 && w.layout.Format >= placement.OneNodeSince && placement.OnlyHolder(w.layout) == 0 {
		w.t.Fatalf("one replica is on several nodes: %v", w.layout.Partitions)
	}
	for _, p := range w.layout.Partitions {
		inZone, fullest := map[string]int{}, 0
		for _, id := range p.Nodes {
			n := w.node(id)
			if n.Duty != api.Duty_DUTY_HOST || w.down[id] || len(p.Nodes) != int(w.layout.Replicas) || w.groups[p.Id].placed != p.Placed {
				w.t.Fatalf("%v is not where it should be: see %v", p, n)
			}
			if n.Zone != "" {
				inZone[n.Zone]++
				fullest = max(fullest, inZone[n.Zone])
			}
		}
		for _, n := range w.layout.Nodes {
			if n.Duty == api.Duty_DUTY_HOST && !w.down[n.Id] && !slices.Contains(p.Nodes, n.Id) && inZone[n.Zone]+1 < fullest {
				w.t.Fatalf("%v has %v in its zones, though there is %v", p, inZone, n)
			}
		}
	}
}
