package placement

import (
	"cmp"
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
		case g.Splitting && (g.unwell() != "" || len(g.stalled) > 0):
			r.change("the split of %v is put off, and waits for %s", g, g.unready())
			g.Splitting, g.Readied = false, 0
		case g.Splitting:
			if r.lasted(finding{what: "getting ready", partition: g.Id}, readyingMs) && g.unaware() == nil {
				r.divide(g)
			}
		case g.SplitAt != 0 && g.splitObstacle() == "" && readying < splitsPerCluster:
			g.Splitting, g.Readied = true, r.layout.Version
			r.reserveID(g)
			g.expectHalves()
			readying++
			r.change("%v gets ready to split at slot %d", g, g.SplitAt)
		}
	}
}

func (g *group) expectHalves() {
	for _, n := range g.members {
		n.halves++
	}
}

// splitObstacle is why g may not get ready to split.
func (g *group) splitObstacle() string { return cmp.Or(g.obstacle(), g.roomToSplit()) }

// roomToSplit is what g lacks of that. The halves share their files, and the first to rewrite its part of those
// frees nothing. So each disk must have room for half of a replica.
func (g *group) roomToSplit() string {
	for _, n := range g.members {
		if n.answers() && n.status.DiskSpareBytes != nil && *n.status.DiskSpareBytes < int64(g.report.GetBytes()/2) {
			return fmt.Sprintf("room on node %d: delete data, or grow its disk", n.Id)
		}
		if n.answers() && !g.Splitting && !n.hasMemoryForMore() {
			return fmt.Sprintf("memory on node %d, which holds %d replicas at most: raise its --memory, or add nodes", n.Id, n.status.MostReplicas)
		}
	}
	return ""
}

// isAboutToSplit is false while a split waits for room, since a move may be what brings that.
func (g *group) isAboutToSplit() bool { return g.SplitAt != 0 && g.roomToSplit() == "" }

// reserveID chooses the id of the new half, unless it has one. Partitions are never removed, so the next id is a new one.
func (r *round) reserveID(g *group) {
	if g.SplitInto != 0 {
		return
	}
	var last uint32
	for _, p := range r.layout.Partitions {
		last = max(last, p.Id, p.SplitInto)
	}
	g.SplitInto = last + 1
}

// unaware is a node of g that answers, and has yet to save a layout in which g is getting ready. It is nil if there is none.
// A fork must reach no such node, since a recovery that had only its layout to go by could not repeat the division.
func (g *group) unaware() *node {
	for _, n := range g.members {
		if g.isUnaware(n) {
			return n
		}
	}
	return nil
}

func (g *group) isUnaware(n *node) bool {
	return n.answers() && n.status.SavedLayoutVersion < g.Readied
}

// divide is the split's commit point.
func (r *round) divide(g *group) {
	r.reserveID(g)
	upper := &api.Partition{
		Id: g.SplitInto, Slot: g.SplitAt, SlotEnd: g.SlotEnd, Nodes: slices.Clone(g.Nodes), Placed: g.Placed,
		Parent: g.Id, OtherHalf: g.Id, BytesAtSplit: g.bytesWithoutHistory(), Recoveries: g.Recoveries, LeaptMs: g.LeaptMs,
	}
	g.SlotEnd, g.OtherHalf, g.BytesAtSplit = upper.Slot, upper.Id, upper.BytesAtSplit
	g.SplitAt, g.SplitInto, g.Splitting, g.Readied = 0, 0, false, 0
	r.layout.Partitions = slices.Insert(r.layout.Partitions, slices.Index(r.layout.Partitions, g.Partition)+1, upper)
	r.change("%v gives slots %d-%d to partition %d", g, upper.Slot, upper.SlotEnd-1, upper.Id)
}

// unready is what a partition that is getting ready waits for.
func (g *group) unready() string {
	if n := g.unaware(); n != nil && g.unwell() == "" {
		return fmt.Sprintf("node %d (it has not saved the layout)", n.Id)
	}
	return cmp.Or(g.unwell(), "its replicas to flush")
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
		rate, size := g.report.CommandsPerS, g.bytesWithoutHistory()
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

// bytesWithoutHistory is the size that a split would relieve. Segments cost a partition's loop and compactions nothing.
func (g *group) bytesWithoutHistory() uint64 {
	return g.report.GetBytes() - min(g.report.GetHistoryBytes(), g.report.GetBytes())
}

// loadMiddle is the slot at which a split would share out the load, or 0 if there is none.
func (g *group) loadMiddle() uint32 {
	if at := g.report.GetMiddleSlot(); at > g.Slot && at < g.SlotEnd && g.report.SmallerHalfPercent >= leastHalfPercent {
		return at
	}
	return 0
}

func (g *group) rangeMiddle() uint32 { return (g.Slot + g.SlotEnd) / 2 }
