package placement

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
)

const (
	// splitsPerCluster bounds the partitions that are getting ready to split, which means flushing all the time.
	splitsPerCluster = 4
	// readyingMs is how long they get for that.
	readyingMs = 2500
	// leastHalfPercent is the share of the load that a split must take away to be of any help.
	leastHalfPercent = 20
)

// advanceSplits takes each split one stage on: from wished for, to getting ready, to divided, to
// over. Until it is divided it can fall back to the first.
func (r *round) advanceSplits() {
	readying := 0
	for _, g := range r.groups {
		if g.Splitting {
			readying++
		}
	}
	for _, g := range r.groups {
		switch {
		case g.OtherHalf != 0:
			if other := r.group(g.OtherHalf); g.unsplit() == "" && other.unsplit() == "" {
				g.OtherHalf, other.OtherHalf = 0, 0
				r.change("the split into %v and %v is over", g, other)
			}
		case g.Splitting && g.unwell() != "":
			g.Splitting = false
			r.change("the split of %v is put off, and waits for %s", g, g.unwell())
		case g.Splitting:
			if r.lasted(finding{what: "getting ready", partition: g.Id}, readyingMs) {
				r.divide(g)
			}
		case g.SplitAt != 0 && g.obstacle() == "" && readying < splitsPerCluster:
			g.Splitting = true
			readying++
			r.change("%v gets ready to split at slot %d", g, g.SplitAt)
		}
	}
}

// divide is the split's commit point. Partitions are never removed, so the next id is a new one.
func (r *round) divide(g *group) {
	upper := &api.Partition{
		Slot: g.SplitAt, SlotEnd: g.SlotEnd, Nodes: slices.Clone(g.Nodes), Placed: g.Placed,
		Parent: g.Id, OtherHalf: g.Id, BytesAtSplit: g.report.GetBytes(), Recoveries: g.Recoveries,
	}
	for _, p := range r.layout.Partitions {
		upper.Id = max(upper.Id, p.Id+1)
	}
	g.SlotEnd, g.SplitAt, g.Splitting, g.OtherHalf, g.BytesAtSplit = upper.Slot, 0, false, upper.Id, upper.BytesAtSplit
	r.layout.Partitions = slices.Insert(r.layout.Partitions, slices.Index(r.layout.Partitions, g.Partition)+1, upper)
	r.change("%v gives slots %d-%d to partition %d", g, upper.Slot, upper.SlotEnd-1, upper.Id)
}

// unsplit is what a half of a split waits for.
func (g *group) unsplit() string {
	for _, n := range g.members {
		if r := n.replica(g.Id); g.well(n) && (r.Slot != g.Slot || r.SlotEnd != g.SlotEnd) {
			return fmt.Sprintf("node %d (it has not applied the split)", n.Id)
		}
	}
	return g.unwell()
}

// proposeSplits wishes for the split of partitions that stay too busy or too large, if it would help.
//
// For load, the leader's sample says so beforehand. For size only trying does, so a half that kept
// most of the bytes is left alone until it has twice as many.
func (r *round) proposeSplits() {
	limits := r.layout.Settings
	for _, g := range r.groups {
		if g.leader == nil || g.SplitAt != 0 || g.OtherHalf != 0 || g.SlotEnd-g.Slot < 2 {
			continue
		}
		rate, size := g.report.CommandsPerS, g.report.Bytes
		if size < g.BytesAtSplit/4*3 {
			g.BytesAtSplit = 0
			r.change("%v has shed the other half of its split", g)
		}
		busy := rate > uint64(limits.SplitCommandsPerS) && g.loadMiddle() != 0 &&
			r.lasted(finding{what: "busy", partition: g.Id}, limits.SplitAfterMs)
		large := size > max(uint64(limits.SplitBytes), 2*g.BytesAtSplit) &&
			r.lasted(finding{what: "large", partition: g.Id}, limits.SplitAfterMs)
		if busy || large {
			g.SplitAt = choose(busy, g.loadMiddle(), g.rangeMiddle())
			r.change("%v is to be split: it applies %d commands a second, and holds %d bytes", g, rate, size)
		}
	}
}

// loadMiddle is the slot at which a split would share out the load, or 0 if there is none.
func (g *group) loadMiddle() uint32 {
	if at := g.report.GetMiddleSlot(); at > g.Slot && at < g.SlotEnd && g.report.SmallerHalfPercent >= leastHalfPercent {
		return at
	}
	return 0
}

func (g *group) rangeMiddle() uint32 { return (g.Slot + g.SlotEnd) / 2 }
