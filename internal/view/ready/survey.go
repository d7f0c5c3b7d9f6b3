package ready

import "keelson.dev/keelson/internal/view/state"

// This file is for queries, which look at lines and take nothing.

// Oldest is the item that joined the line first, among up to depth at the front of each priority.
func (l Line) Oldest(tx *state.Tx, depth int) (oldest Item, ok bool) {
	var first uint64
	for _, level := range l.load(tx, nil) {
		rows, _ := l.front(tx, &level, depth, func(Item) bool { return true })
		for _, row := range rows {
			if arrival := Ticket(row.key[len(row.key)-ticketBytes:]).place().arrival; !ok || arrival < first {
				oldest, ok, first = row.item(), true, arrival
			}
		}
	}
	return oldest, ok
}

// Glance is Tx.Glance for what waits in all the lines of some tables.
func Glance(tx *state.Tx, base state.Table, limit int, visit func(Item)) (all bool) {
	return tx.Glance(base+items, limit, func(key state.Key, value []byte) { visit(row{key, value}.item()) })
}
