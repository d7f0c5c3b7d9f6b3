package state_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/store"
	"keelson.dev/keelson/internal/view/state"
)

func TestARowWhoseDeadlineIsNearIsFetchedByTheFlush(t *testing.T) {
	s, err := store.Open(vfs.NewMem(), "store", store.Options{Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	tx := state.Open(s)
	entryAndFlush := func(nowMs int64, apply func()) {
		tx.Begin(state.Time{Now: nowMs, Steady: nowMs}, 1)
		apply()
		tx.End()
		flush := s.Freeze()
		if err := flush.Write(); err != nil {
			t.Fatal(err)
		}
		s.Finish(flush)
	}
	const hourMs = 3_600_000
	near, far := state.Key{byte(table)}.Name("near").In(0), state.Key{byte(table)}.Name("far").In(0)
	entryAndFlush(1, func() {
		tx.Put(near, []byte("sleeps"))
		tx.Reschedule(state.Deadlines, near, 0, hourMs)
		tx.Put(far, []byte("sleeps longer"))
		tx.Reschedule(state.Deadlines, far, 0, 2*hourMs)
	})
	entryAndFlush(hourMs-20_000, func() {})
	before := s.ReadTime()
	if value, _ := s.Get(near); string(value) != "sleeps" || s.ReadTime() != before {
		t.Errorf("the row that is due next is %q, or was read from disk", value)
	}
	if s.Get(far); s.ReadTime() == before {
		t.Error("the row that is due in an hour was fetched too")
	}
}
