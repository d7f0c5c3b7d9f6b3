package ready

import (
	"bytes"
	"encoding/binary"

	"keelson.dev/keelson/internal/core/view/state"
)

// A line's head is an object. Each of its levels has two sequences: one of items, and one of shares and followers.

// openLine is a line for the length of one call.
type openLine struct {
	tx   *state.Tx
	base state.Table
	// prefix is that of a level's sequence, once its first byte has the table and its last the priority.
	prefix state.Key
	head   *state.Object[headRow]
}

func (l Line) open(tx *state.Tx) openLine {
	const otherBytes = 5
	key := state.Key(tx.Scratch(len(tx.Namespace) + len(l.Name) + len(l.Lane) + otherBytes)).Bytes(0).Name(tx.Namespace).Name(l.Name).Name(l.Lane)
	return openLine{tx, l.Base, key.Bytes(0), headKinds[l.Base].Get(tx, tx.ID(state.Text(key[len(tx.Namespace)+2:])))}
}

// levels gives a copy that may be changed.
func (l *openLine) levels(into head) head { return append(into, l.head.Value.levels()...) }

func (l *openLine) save(h head) {
	for i := len(h) - 1; i >= 0; i-- {
		if h[i].count == 0 {
			h = append(h[:i], h[i+1:]...)
		}
	}
	if len(h) == 0 {
		l.head.Delete()
		return
	}
	l.head.Edit()
	l.head.Value.set(h)
	l.head.Save()
}

func (l *openLine) sequence(table state.Table, priority uint64) *state.Sequence {
	l.prefix[0], l.prefix[len(l.prefix)-1] = byte(l.base+table), byte(priority)
	return l.tx.Sequence(l.prefix)
}

// openLevel has a copy of a level, and its rows.
type openLevel struct {
	level
	line              openLine
	items, sharesOnce *state.Sequence
}

func (l *openLine) open(level *level) openLevel {
	return openLevel{level: *level, line: *l, items: l.sequence(items, level.priority)}
}

func (v *openLevel) shares() *state.Sequence {
	if v.sharesOnce == nil {
		v.sharesOnce = v.line.sequence(shares, v.priority)
	}
	return v.sharesOnce
}

// row is an item as it is stored. Its value is the fairness key, a zero byte and the subject.
type row struct {
	Item
	at          state.Place
	fairnessKey string
}

func rowOf(at state.Place, value []byte) row {
	end := bytes.IndexByte(value, 0)
	return row{Item{Subject: value[end+1:], Slot: at.Rest.Slot()}, at, state.Text(value[:end])}
}

func placeOf(at state.Place) place { return place{at.Major, at.Minor} }

// front lies before all of a level's items.
func (l *level) front() state.Place {
	return state.Place{Major: l.served.turn, Minor: l.served.arrival + 1}
}

// first finds the level's first item. If there is none, next is where the scan gave up, or zero.
func (v *openLevel) first() (item Item, next place, ok bool) {
	gaveUpAt, _ := v.items.Scan(v.front(), state.LastPlace, func(at state.Place, value []byte) bool {
		item, next, ok = rowOf(at, value).Item, placeOf(at), true
		return false
	})
	if !ok {
		next = placeOf(gaveUpAt)
	}
	return item, next, ok
}

// catchUp moves served past the turns that removals have emptied. A newcomer would otherwise get all of those, ahead of every other key.
func (v *openLevel) catchUp() {
	if _, next, _ := v.first(); next.turn > v.served.turn+1 {
		v.served = place{turn: next.turn - 1}
	}
}

func (v *openLevel) drop(r row, outOfTurn bool) {
	v.items.Delete(r.at)
	share, arrival := v.share(r.fairnessKey), r.at.Minor
	if share.opening && arrival == share.from {
		share.opening = false
	} else {
		v.shares().Delete(followerPlace(v.line.tx, r.fairnessKey, arrival))
	}
	if !outOfTurn && !share.opening {
		share.from = arrival
	}
	share.gapped = share.gapped || outOfTurn
	share.count--
	v.count--
	if share.gapped && !share.opening && share.count > 0 && share.count < v.count {
		v.moveUp(r.fairnessKey, &share)
	}
	v.setShare(r.fairnessKey, share, true)
}

// packedBytes is room for the value of a share or a follower.
const packedBytes = 3 * binary.MaxVarintLen64

// firstKeyedShare lies behind the followers of the empty fairness key, and before the rows of any other.
var firstKeyedShare = state.Key{1}

func sharePlace(tx *state.Tx, fairnessKey string) state.Place {
	return state.Place{Rest: state.Key(tx.Scratch(len(fairnessKey) + 1 + 2)).Name(fairnessKey).In(state.WholePartition)}
}

func (v *openLevel) share(fairnessKey string) share {
	if fairnessKey == "" {
		return v.unkeyed
	}
	if v.count > v.unkeyed.count {
		if value, ok := v.shares().Get(sharePlace(v.line.tx, fairnessKey)); ok {
			r := numbers(value)
			return r.share()
		}
	}
	return share{}
}

func (v *openLevel) setShare(fairnessKey string, s share, existed bool) {
	if s.count == 0 {
		s = share{}
	}
	switch tx := v.line.tx; {
	case fairnessKey == "":
		v.unkeyed = s
	case s.count == 0:
		v.shares().Delete(sharePlace(tx, fairnessKey))
	case existed:
		v.shares().Put(sharePlace(tx, fairnessKey), s.encode(tx.Scratch(packedBytes)))
	default:
		v.shares().Insert(sharePlace(tx, fairnessKey), s.encode(tx.Scratch(packedBytes)))
	}
}
