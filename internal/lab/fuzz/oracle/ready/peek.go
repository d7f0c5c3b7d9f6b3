package ready

import "keelson.dev/keelson/internal/lab/fuzz/oracle/state"

// This file is for those who look at lines and take nothing.

// turnsSeen is how many turns of each priority Oldest looks at. Every fairness key has its oldest item in
// one of the first two.
const turnsSeen = 3

// Oldest is the item that joined the line first. A turn is in the order of arrival, so only its first item can be that.
// It misses items that stand behind very many of the other half of a split.
func (l Line) Oldest(tx *state.Tx) (oldest Item, ok bool) {
	var first uint64
	for _, level := range l.load(tx, nil) {
		for range min(turnsSeen, 1+level.count-level.unkeyed.count) {
			rows, _, _ := l.front(tx, &level, 1, func(Item) bool { return true })
			if len(rows) == 0 {
				break
			}
			at := ticketOf(rows[0].key).place()
			if !ok || at.arrival < first {
				oldest, ok, first = rows[0].item(), true, at.arrival
			}
			level.served = place{turn: at.turn + 1}
		}
	}
	return oldest, ok
}

// End and Visit let several readers each go through a line once. They are for a line whose items have one priority and
// no fairness keys. In such a line each item's turn is above that of all before it, also those that have left.

// End gives the number of items, and the turn of the last one to be added.
func (l Line) End(tx *state.Tx) (n int, lastTurn uint64) {
	h := l.load(tx, make(head, 0, usualLevels))
	if len(h) == 0 {
		return 0, 0
	}
	return int(h[0].count), h[0].unkeyed.lastTurn
}

// Visit shows accept the items after a turn, up to limit or to the first that it refuses, and gives the turn to go on
// from. accept is bound as for TakeWhile.
func (l Line) Visit(tx *state.Tx, after uint64, limit int, accept func(Item) bool) uint64 {
	h := l.load(tx, make(head, 0, usualLevels))
	if len(h) == 0 {
		return after
	}
	level := h[0]
	level.served = place{turn: max(after, level.served.turn) + 1}
	rows, all, gaveUpAt := l.front(tx, &level, limit, accept)
	switch {
	case all || uint64(len(rows)) == level.count:
		return level.unkeyed.lastTurn
	case gaveUpAt != nil:
		return ticketOf(gaveUpAt).place().turn
	case len(rows) > 0:
		return ticketOf(rows[len(rows)-1].key).place().turn
	}
	return after
}

// ScanFew is Tx.ScanFew for what waits in all the lines of some tables.
func ScanFew(tx *state.Tx, base state.Table, limit int, visit func(Item)) (all bool) {
	return tx.ScanFew(base+items, limit, func(key state.Key, value []byte) { visit(row{key, value}.item()) })
}
