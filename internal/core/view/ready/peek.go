package ready

import "keelson.dev/keelson/internal/core/view/state"

// This file is for those who look at lines and take nothing.

// turnsSeen is how many turns of each priority Oldest looks at. Every fairness key has its oldest item in
// one of the first two.
const turnsSeen = 3

// Oldest is the item that joined the line first. A turn is in the order of arrival, so only its first item can be that.
// It misses items that stand behind very many of the other half of a split.
func (l Line) Oldest(tx *state.Tx) (oldest Item, ok bool) {
	var first uint64
	line := l.open(tx)
	for _, level := range line.levels(nil) {
		v := line.open(&level)
		for range min(turnsSeen, 1+v.count-v.unkeyed.count) {
			item, at, found := v.first()
			if !found {
				break
			}
			if !ok || at.arrival < first {
				oldest, ok, first = item, true, at.arrival
			}
			v.served = place{turn: at.turn + 1}
		}
	}
	return oldest, ok
}

// HasOwn tells whether any item is of this partition's slots, which Len cannot after a split. It may read the whole line.
func (l Line) HasOwn(tx *state.Tx) bool {
	from := tx.Key(l.Base + items).Name(l.Name).Name(l.Lane)
	for range tx.Scan(from, from.End()) {
		return true
	}
	return false
}

// End and Visit let several readers each go through a line once. They are for a line whose items have one priority and
// no fairness keys. In such a line each item's turn is above that of all before it, also those that have left.

// End gives the number of items, and the turn of the last one to be added.
func (l Line) End(tx *state.Tx) (n int, lastTurn uint64) {
	h := l.open(tx).head.Value.levels()
	if len(h) == 0 {
		return 0, 0
	}
	return int(h[0].count), h[0].unkeyed.lastTurn
}

// Visit shows accept the items after a turn, up to limit or to the first that it refuses, and gives the turn to go on
// from. accept is bound as for TakeWhile.
func (l Line) Visit(tx *state.Tx, after uint64, limit int, accept func(Item) bool) uint64 {
	line := l.open(tx)
	h := line.head.Value.levels()
	if len(h) == 0 || limit <= 0 {
		return after
	}
	v := line.open(&h[0])
	v.served = place{turn: max(after, v.served.turn) + 1}
	seen, stopped := 0, false
	gaveUpAt, gaveUp := v.items.Scan(v.front(), state.LastPlace, func(at state.Place, value []byte) bool {
		if stopped = !accept(rowOf(at, value).Item); !stopped {
			seen, after = seen+1, at.Major
			stopped = seen == min(limit, int(v.count))
		}
		return !stopped
	})
	switch {
	case gaveUp:
		return gaveUpAt.Major
	case !stopped || uint64(seen) == v.count:
		return v.unkeyed.lastTurn
	}
	return after
}

// ScanFew is Tx.ScanFew for what waits in all the lines of some tables.
func ScanFew(tx *state.Tx, base state.Table, limit int, visit func(Item)) (all bool) {
	return tx.ScanFew(base+items, limit, func(key state.Key, value []byte) { visit(rowOf(ticketOf(key).place(), value).Item) })
}

// Below gives copies of up to limit items whose priority is under the given one, beginning with the lowest.
func (l Line) Below(tx *state.Tx, priority uint8, limit int) (found []Item) {
	line := l.open(tx)
	h := line.levels(nil)
	for i := len(h) - 1; i >= 0 && h[i].priority < uint64(priority) && len(found) < limit; i-- {
		v, most := line.open(&h[i]), min(limit, len(found)+int(h[i].count))
		v.items.Scan(v.front(), state.LastPlace, func(at state.Place, value []byte) bool {
			item := rowOf(at, value).Item
			item.Subject = append([]byte(nil), item.Subject...)
			found = append(found, item)
			return len(found) < most
		})
	}
	return found
}
