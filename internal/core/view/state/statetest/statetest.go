// Package statetest gives tests of one view a Tx without a whole Machine.
package statetest

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/storage/store"
)

// Start is the time of the entry that New begins.
var Start = state.Time{Now: 1_000_000}

// New begins an entry on an empty partition that owns every slot, in the default namespace.
func New(t interface{ Cleanup(func()) }) *state.Tx {
	s := store.NewMemory()
	t.Cleanup(func() { s.Close() })
	tx := state.Open(s)
	tx.Begin(Start, 1)
	tx.Configure(&viewpb.Config{LayoutVersion: 1, Partition: 1, SlotEnd: api.Slots, Settings: api.DefaultSettings()})
	tx.Enter(api.DefaultNamespace)
	return tx
}

// Rows counts the rows of the tables from first to last.
func Rows(tx *state.Tx, first, last state.Table) (n int) {
	for range tx.Scan(tx.BareKey(first), tx.BareKey(last).End()) {
		n++
	}
	return n
}
