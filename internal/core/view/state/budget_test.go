package state_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

func panics(fn func()) (did bool) {
	defer func() { did = recover() != nil }()
	fn()
	return false
}

func TestARowOverTheBoundIsABug(t *testing.T) {
	tx := statetest.New(t)
	if !panics(func() { tx.Put(tx.Key(state.KVTables).In(0), make([]byte, state.MaxRowBytes+1)) }) {
		t.Error("the row was written")
	}
}

func TestAnItemWithoutEndIsStopped(t *testing.T) {
	tx := statetest.New(t)
	key := tx.Key(state.KVTables).In(0)
	tx.Put(key, make([]byte, api.MaxValueBytes))
	loop := func() *api.Error {
		for range 2 * state.MaxItemWork / api.MaxValueBytes {
			tx.Get(key)
		}
		return nil
	}
	if !panics(func() { _ = tx.Atomically(loop) }) {
		t.Error("the item ran to its end")
	}
}

func TestFourEntriesGiveOutFewerNumbersThanAnyTermAdds(t *testing.T) {
	tx := statetest.New(t)
	first := tx.Last()
	for range 4 {
		tx.End()
		tx.Begin(state.Time{Now: statetest.Start.Now, Format: format.Newest}, 1)
		for phase := range 7 {
			before := tx.Last()
			for tx.BeginPhase(); !tx.PhaseSpent(); tx.Next() {
				tx.Spend(700) // as for a push
			}
			if tx.Last() == before {
				t.Fatalf("phase %d is starved", phase)
			}
		}
	}
	if given := tx.Last() - first; given >= 250_000 {
		t.Errorf("they have given out %d", given)
	}
}
