package ready

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"keelson.dev/keelson/internal/core/view/state"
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

func (s *share) countAndFlags() uint64 { return s.count<<2 | bit(s.opening)<<1 | bit(s.gapped) }

func (s *share) encode(data []byte) []byte { return pack(data, s.countAndFlags(), s.lastTurn, s.from) }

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

// head is a line's levels, highest priority first.
type head []level

// usualLevels lie in a head's object, and fit on the stack.
const usualLevels = 2

// headRow is a head as an object. It has no empty level.
type headRow struct {
	n   int
	few [usualLevels]level
	// many has all of the levels, if few has no room for them.
	many head
}

func (r *headRow) levels() head {
	if r.many != nil {
		return r.many
	}
	return r.few[:r.n]
}

func (r *headRow) set(h head) {
	if r.n, r.many = copy(r.few[:], h), nil; r.n < len(h) {
		r.many = append(make(head, 0, len(h)), h...)
	}
}

// numbers are what a head's row has of a level.
func (l *level) numbers() [8]uint64 {
	return [...]uint64{l.priority, l.count, l.served.turn, l.served.arrival, l.unkeyed.countAndFlags(), l.unkeyed.lastTurn, l.unkeyed.from, l.removed}
}

func (r *headRow) SizeVT() (size int) {
	for i, h := 0, r.levels(); i < len(h); i++ {
		for _, n := range h[i].numbers() {
			size += protowire.SizeVarint(n)
		}
	}
	return size
}

func (r *headRow) MarshalToSizedBufferVT(data []byte) (int, error) {
	data = data[:0]
	for _, l := range r.levels() {
		numbers := l.numbers()
		data = pack(data, numbers[:]...)
	}
	return len(data), nil
}

func (r *headRow) UnmarshalVTUnsafe(data []byte) error {
	h := make(head, 0, usualLevels)
	for r := numbers(data); len(r) > 0; {
		h = append(h, level{r.next(), r.next(), place{r.next(), r.next()}, r.share(), r.next()})
	}
	r.set(h)
	return nil
}

func sumOfHead(now, _ *headRow) (sum state.Sum) {
	for i, h := 0, now.levels(); i < len(h); i++ {
		numbers := h[i].numbers()
		sum = sum.Of(numbers[:]...)
	}
	return sum
}

// headKey is for an ID whose name has the line's name and lane, as they are in a key.
func headKey(table state.Key, id state.ID) state.Key {
	return table.Name(id.Namespace).Prefix(id.Name).In(state.WholePartition)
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
