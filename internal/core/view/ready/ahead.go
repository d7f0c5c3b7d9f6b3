package ready

import (
	"strings"

	"keelson.dev/keelson/internal/core/view/state"
)

// This file names the rows of items before they are taken. It counts no work, and does nothing while the partition's rows are in memory.

// maxDemand bounds the items that one entry waits for.
const maxDemand = 2048

// LookAhead shows want the items that will soon be taken, so that it can name their rows to Tx.Want. It may do nothing else.
// The first n are about to be taken. They are shown again, since a line that moves slowly outlasts what was fetched for it.
func (l Line) LookAhead(tx *state.Tx, n int, want func(Item)) { l.show(tx, n, true, want) }

// show gives want the first n items, and with beyond also the next of the lookout. It returns how many of the n there are.
func (l Line) show(tx *state.Tx, n int, beyond bool, want func(Item)) (shown int) {
	if !tx.Cold() {
		return 0
	}
	tx.Unmetered(func() {
		line := l.open(tx)
		h := line.head.Value.levels()
		for i := 0; i < len(h) && shown < n; i++ {
			if h[i].count == 0 {
				continue
			}
			v := line.open(&h[i])
			shares, share := v.shares(), state.Place{}
			show := func(at state.Place, value []byte) {
				r := rowOf(at, value)
				if want(r.Item); r.fairnessKey != "" {
					share.Rest = share.Rest[:0].Name(r.fairnessKey).In(state.WholePartition)
					shares.Want(share)
				}
			}
			taken := min(n-shown, int(v.count))
			left, last := taken, v.front()
			v.items.Scan(v.front(), state.LastPlace, func(at state.Place, value []byte) bool {
				show(at, value)
				left, last = left-1, at
				return left > 0
			})
			if shown += taken; beyond && taken < int(v.count) {
				v.items.LookAhead(last, taken, show)
			}
		}
	})
	return shown
}

// Demand adds up what the commands of one entry will take from each line. Its zero value is ready.
type Demand struct {
	lines []lineDemand
	index map[lineName]int
}

type lineName struct {
	namespace string
	Line
}

type lineDemand struct {
	lineName
	n    int
	want func(Item)
}

// Add is for a line of the present namespace. The last want that is given for a line counts. It is bound as for LookAhead.
func (d *Demand) Add(tx *state.Tx, l Line, n int, want func(Item)) {
	i, known := d.index[lineName{tx.Namespace, l}]
	if !known {
		if d.index == nil {
			d.index = map[lineName]int{}
		}
		name := lineName{strings.Clone(tx.Namespace), Line{l.Base, strings.Clone(l.Name), strings.Clone(l.Lane)}}
		i, d.index[name] = len(d.lines), len(d.lines)
		d.lines = append(d.lines, lineDemand{lineName: name})
	}
	d.lines[i].n, d.lines[i].want = d.lines[i].n+n, want
}

// Want shows the first items of each line. It enters their namespaces.
func (d *Demand) Want(tx *state.Tx) {
	left := maxDemand
	for _, l := range d.lines {
		tx.Enter(l.namespace)
		left -= l.show(tx, min(l.n, left), false, l.want)
	}
}
