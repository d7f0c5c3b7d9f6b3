// Package migrate rewrites the rows of a backup that the views cannot read as they are.
//
// The views read every row of format 5 and later, so only format 1 needs this, and it becomes format 5. Both are fixed for good.
// The package therefore has its own table numbers and encodings, and uses none of the views' code, which goes on changing.
// journal/design/formats.md lists what differs between the two.
package migrate

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// flushBytes bounds the memory that a migration takes.
const flushBytes = 32 << 20

// Rows takes two stores with the same rows, of the given format, and makes the second fit for the views.
// It writes the same on every replica, and leaves its last writes for the caller to flush.
func Rows(of uint32, from, to *store.Store) error {
	if of != format.First {
		return nil
	}
	m := &migration{from: from, to: to}
	m.load(headKey, &m.head)
	m.load(configKey, &m.config)
	for _, table := range slices.Sorted(maps.Keys(rewrites)) {
		for row, value := range from.Scan([]byte{table}, []byte{table + 1}) {
			rewrites[table](m, row, value)
			if m.err == nil && to.Dirty() > flushBytes {
				m.flush()
			}
			if m.err != nil {
				return fmt.Errorf("migrate the row %q from format %d: %w", row, of, m.err)
			}
		}
	}
	return nil
}

// migration reads only from one store, and so never meets a row that it has rewritten.
type migration struct {
	from, to *store.Store
	head     viewpb.Head
	config   viewpb.Config
	err      error
}

// rewrites has the tables whose rows change.
var rewrites = map[byte]func(m *migration, row key, value []byte){
	meta:               (*migration).meta,
	deadlines:          (*migration).deadline,
	chores:             (*migration).chore,
	outbox:             edit((*migration).relayMessage),
	jobs:               edit((*migration).job),
	queues:             edit((*migration).queueCounts),
	runs:               edit((*migration).run),
	pastRuns:           edit((*migration).run),
	children:           (*migration).child,
	schedules:          edit((*migration).schedule),
	visits:             edit((*migration).visit),
	gates:              edit((*migration).gate),
	asks:               edit((*migration).ask),
	jobLines + heads:   (*migration).lineHead,
	jobLines + items:   (*migration).lineItem,
	jobLines + shares:  (*migration).lineShare,
	runLines + heads:   (*migration).lineHead,
	runLines + items:   (*migration).lineItem,
	runLines + shares:  (*migration).lineShare,
	gateLines + heads:  (*migration).lineHead,
	gateLines + items:  (*migration).gateItem,
	gateLines + shares: (*migration).lineShare,
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// edit is for a table whose rows keep their keys and their type.
func edit[T any, P interface {
	*T
	message
}](change func(*migration, key, P)) func(*migration, key, []byte) {
	return func(m *migration, row key, value []byte) {
		decoded := P(new(T))
		m.decode(value, decoded)
		change(m, row, decoded)
		if changed := encode(decoded); !bytes.Equal(changed, value) {
			m.to.Put(row, changed)
		}
	}
}

// load leaves the message empty if there is no such row, as when a split has taken it away.
func (m *migration) load(row key, into message) (found bool) {
	value, found := m.from.Get(row)
	m.decode(value, into)
	return found
}

func (m *migration) decode(value []byte, into message) {
	if err := into.UnmarshalVT(value); err != nil {
		m.err = err
	}
}

func encode(m message) []byte {
	value, _ := m.MarshalVT() // never fails
	return value
}

func (m *migration) flush() {
	flush := m.to.Freeze()
	if m.err = flush.Write(); m.err == nil {
		m.to.Finish(flush)
	}
}
