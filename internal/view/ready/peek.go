package ready

import "keelson.dev/keelson/internal/view/state"

// This file is for queries, which look at lines and take nothing.

// turnsSeen is how many turns of each priority Oldest looks at. Every fairness key has its oldest item in
// one of the first two, unless items before that were removed out of turn.
const turnsSeen = 3

// Oldest is the item that joined the line first. A turn is in the order of arrival, so only its first item can be that.
func (l Line) Oldest(tx *state.Tx) (oldest Item, ok bool) {
	var first uint64
	for _, level := range l.load(tx, nil) {
		for range min(turnsSeen, 1+level.count-level.unkeyed.count) {
			rows, _ := l.front(tx, &level, 1, func(Item) bool { return true })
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

// ScanFew is Tx.ScanFew for what waits in all the lines of some tables.
func ScanFew(tx *state.Tx, base state.Table, limit int, visit func(Item)) (all bool) {
	return tx.ScanFew(base+items, limit, func(key state.Key, value []byte) { visit(row{key, value}.item()) })
}
