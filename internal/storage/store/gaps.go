package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// maxGaps bounds a table's gaps, and so the work of Freeze. The least recently used are forgotten.
const maxGaps = 128

// gaps are ranges of a table in which a read needs only the active layer: whatever row the base has
// there, the active layer deletes or replaces.
//
// They exist because queues and timers are read at the head, which is where their deleted rows pile
// up until a compaction. Without gaps each read would step over all of those, and even a table that
// is empty on disk would cost a seek in Pebble.
type gaps struct {
	list  []gap // in order; no two touch
	clock uint64
}

type gap struct {
	start, end []byte // never changed in place
	used       uint64
}

// after returns the index of the first gap that ends after key.
func (g *gaps) after(key []byte) int {
	return sort.Search(len(g.list), func(i int) bool { return bytes.Compare(g.list[i].end, key) > 0 })
}

func (g *gaps) cover(key []byte) bool {
	i := g.after(key)
	return i < len(g.list) && bytes.Compare(g.list[i].start, key) <= 0
}

// next returns the first stretch between gaps in [from, limit).
func (g *gaps) next(from, limit []byte) (start, end []byte) {
	i := g.after(from)
	if i < len(g.list) && bytes.Compare(g.list[i].start, from) <= 0 {
		g.clock++
		g.list[i].used = g.clock
		from = g.list[i].end
		i++
	}
	if i < len(g.list) {
		limit = g.list[i].start
	}
	return from, limit
}

// add notes that [start, end) is a gap, and joins it to those it touches.
func (g *gaps) add(start, end []byte) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	i := g.after(start)
	if i < len(g.list) && bytes.Compare(g.list[i].start, start) <= 0 && bytes.Compare(end, g.list[i].end) <= 0 {
		return
	}
	if i > 0 && bytes.Equal(g.list[i-1].end, start) {
		i--
	}
	j := i
	for ; j < len(g.list) && bytes.Compare(g.list[j].start, end) <= 0; j++ {
		start, end = earlier(start, g.list[j].start), later(end, g.list[j].end)
	}
	g.clock++
	g.list = slices.Replace(g.list, i, j, gap{bytes.Clone(start), bytes.Clone(end), g.clock})
	g.trim()
}

// reopen takes the keys from first to last, both included, out of the gap that holds them, if any.
func (g *gaps) reopen(first, last []byte) {
	i := g.after(first)
	if i == len(g.list) || bytes.Compare(g.list[i].start, first) > 0 {
		return
	}
	old := g.list[i]
	halves := []gap{{old.start, bytes.Clone(first), old.used}, {append(bytes.Clone(last), 0), old.end, old.used}}
	halves = slices.DeleteFunc(halves, func(h gap) bool { return bytes.Compare(h.start, h.end) >= 0 })
	g.list = slices.Replace(g.list, i, i+1, halves...)
	g.trim()
}

// reopenAround leaves of each gap what lies before all of l's rows in it, and what is known to lie after.
func (g *gaps) reopenAround(l *layer) {
	g.reopenFrom(l.appended.least)
	if l.order == nil {
		g.reopenFrom(l.least)
		return
	}
	for _, old := range slices.Clone(g.list) {
		at := l.seek(old.start)
		if first := at.row(); first != nil && bytes.Compare(first.key(), old.end) < 0 {
			g.reopen(first.key(), l.seek(old.end).previous().key())
		}
	}
}

// reopenFrom leaves only what lies before a key, unless that is nil.
func (g *gaps) reopenFrom(key []byte) {
	if key == nil {
		return
	}
	i := g.after(key)
	if i < len(g.list) && bytes.Compare(g.list[i].start, key) < 0 {
		g.list[i].end = bytes.Clone(key)
		i++
	}
	g.list = slices.Delete(g.list, i, len(g.list))
}

func (g *gaps) trim() {
	if len(g.list) > maxGaps {
		oldest := slices.MinFunc(g.list, func(a, b gap) int { return cmp.Compare(a.used, b.used) })
		i := g.after(oldest.start)
		g.list = slices.Delete(g.list, i, i+1)
	}
}
