package state

import (
	"bytes"
	"slices"

	"keelson.dev/keelson/internal/storage/store"
)

// Some chores learn of their rows one by one, as a search does. While the store is cold, their reads are rehearsed from memory
// shortly before they are due, and again whenever what they lacked has been fetched. No result depends on that.

const (
	maxRehearsals = 4 * lookoutRows
	// maxRehearsalAttempts is enough for a search among millions of rows.
	maxRehearsalAttempts = 64
)

var rehearsedTables [1 << 8]bool

// Rehearsed says that a table's chores are to be given to Tx.Rehearse.
func Rehearsed(table Table) Table {
	rehearsedTables[table] = true
	return table
}

type rehearsal struct {
	agenda   Table
	at       int64
	row      Key
	fetch    store.Wait
	attempts int
}

func (tx *Tx) planRehearsal(agenda Table, at *Place) {
	if all := &tx.agendas.rehearsals; rehearsedTables[at.Rest.Table()] && len(*all) < maxRehearsals {
		*all = append(*all, rehearsal{agenda: agenda, at: at.time(), row: bytes.Clone(at.Rest)})
	}
}

// planFreshRehearsals is for the chores up to a place that no lookout sees, since they were scheduled after the last flush.
func (tx *Tx) planFreshRehearsals(agenda Table, s *Sequence, to *Place) {
	for i := s.search(&s.rehearsedTo); i < len(s.order) && s.table.rows[s.order[i]].before(to); i++ {
		if row := &s.table.rows[s.order[i]]; row.fresh {
			tx.planRehearsal(agenda, &row.Place)
		}
	}
	s.rehearsedTo.set(to)
}

// Rehearse follows an entry. It gives read the rows that will soon be due, with the time until then. read must change nothing,
// and must recover from a store.Miss.
func (tx *Tx) Rehearse(read func(row Key, inMs int64)) {
	all := tx.agendas.rehearsals
	for i := range all {
		r := &all[i]
		if r.at < *tx.agendaStart(r.agenda) || r.attempts == maxRehearsalAttempts || tx.foreign(r.row) {
			r.fetch = nil
		} else if r.fetch.Over() {
			tx.Unmetered(func() {
				tx.Enter(tx.namespaceOf(r.row))
				r.fetch = tx.store.Rehearse(func() { read(r.row, max(r.at-tx.agendaNow(r.agenda), 0)) })
			})
			r.attempts++
		}
	}
	tx.agendas.rehearsals = slices.DeleteFunc(all, func(r rehearsal) bool { return len(r.fetch) == 0 })
}
