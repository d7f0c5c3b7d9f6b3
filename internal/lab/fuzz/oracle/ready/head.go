package ready

import (
	"encoding/binary"
	"slices"
)

// place orders the items of one level: by turn, and within a turn by arrival.
type place struct{ turn, arrival uint64 }

// share is what one fairness key has in one level.
type share struct {
	count, lastTurn uint64
	// from is an arrival before which the key has no item.
	from uint64
	// opening says that the item with which the share began is still there. It arrived at from, and is no follower.
	opening bool
	// gapped is set once one of the key's items has left out of turn.
	gapped bool
}

func (s share) encode(data []byte) []byte {
	return pack(data, s.count<<2|bit(s.opening)<<1|bit(s.gapped), s.lastTurn, s.from)
}

func (r *numbers) share() share {
	count, lastTurn := r.next(), r.next()
	return share{count: count >> 2, lastTurn: lastTurn, from: r.next(), opening: count&2 != 0, gapped: count&1 != 0}
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// level is the items of one priority.
type level struct {
	priority, count uint64
	// served is the place of the last item taken. Every item of the level lies beyond it.
	served place
	// unkeyed is the share of the empty fairness key, which is too common to be given a row.
	unkeyed share
	// removed is 1 once an item has left out of turn, and until then 0.
	removed uint64
}

// head is a line's levels, highest priority first. It is read and written for every item, so it is
// packed by hand, which needs no allocation to decode.
type head []level

const (
	// usualLevels fit on the stack.
	usualLevels    = 4
	usualHeadBytes = 64
)

func (h head) decode(data []byte) head {
	for r := numbers(data); len(r) > 0; {
		h = append(h, level{r.next(), r.next(), place{r.next(), r.next()}, r.share(), r.next()})
	}
	return h
}

// encode leaves out empty levels.
func (h head) encode(data []byte) []byte {
	for _, l := range h {
		if l.count > 0 {
			data = pack(l.unkeyed.encode(pack(data, l.priority, l.count, l.served.turn, l.served.arrival)), l.removed)
		}
	}
	return data
}

// find gives the index at which a priority's level is, or would be.
func (h head) find(priority uint64) (int, bool) {
	i := 0
	for i < len(h) && h[i].priority > priority {
		i++
	}
	return i, i < len(h) && h[i].priority == priority
}

func pack(data []byte, ns ...uint64) []byte {
	data = slices.Grow(data, 4*len(ns))
	for _, n := range ns {
		data = binary.AppendUvarint(data, n)
	}
	return data
}

// numbers is the unread rest of what pack wrote.
type numbers []byte

func (r *numbers) next() uint64 {
	n, size := binary.Uvarint(*r)
	*r = (*r)[size:]
	return n
}
