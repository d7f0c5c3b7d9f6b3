package state_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

const table = state.KVTables

func TestKeysSortByTheirPartsAndComeApartAgain(t *testing.T) {
	tx := statetest.New(t)
	var keys []state.Key
	for _, name := range []string{"", "a", "a b", strings.Repeat("b", api.MaxNameBytes)} {
		for _, n := range []uint64{0, 255, 256, 1<<64 - 1} {
			for _, slot := range []uint32{0, state.WholePartition} {
				key := tx.Key(table).Name(name).Uint(n).In(slot)
				parts := key.Parts()
				if key.Table() != table || key.Namespace() != tx.Namespace || parts.Name() != name || parts.Uint() != n || key.Slot() != slot {
					t.Errorf("%q does not come apart as %q, %d and %d", key, name, n, slot)
				}
				if end := tx.Key(table).Name(name).Uint(n).End(); bytes.Compare(key, end) >= 0 {
					t.Errorf("%q is not below its end %q", key, end)
				}
				keys = append(keys, key)
			}
		}
	}
	if !slices.IsSortedFunc(keys, func(a, b state.Key) int { return bytes.Compare(a, b) }) {
		t.Errorf("out of order: %q", keys)
	}
}

func TestKeysOutliveTheirArena(t *testing.T) {
	tx := statetest.New(t)
	var keys []state.Key
	for i := range 1000 {
		keys = append(keys, tx.Key(table).Name(strings.Repeat("x", i%200)).Uint(uint64(i)).In(0))
	}
	for i, key := range keys {
		if parts := key.Parts(); len(parts.Name()) != i%200 || parts.Uint() != uint64(i) {
			t.Fatalf("key %d was overwritten: %q", i, key)
		}
	}
}

func TestAtomicallyUndoesOnlyWhatFailed(t *testing.T) {
	tx := statetest.New(t)
	_ = tx.Atomically(func() *api.Error {
		tx.Put(tx.Key(table).Name("kept"), nil)
		_ = tx.Atomically(func() *api.Error {
			tx.Put(tx.Key(table).Name("undone"), nil)
			return new(api.Error)
		})
		return nil
	})
	if _, kept := tx.Get(tx.Key(table).Name("kept")); !kept || statetest.Rows(tx, table, table) != 1 {
		t.Error("the rows are not those of the outer function alone")
	}
}

func TestAgenda(t *testing.T) {
	tx, start := statetest.New(t), statetest.Start.Now
	row := func(name string) state.Key { return tx.Key(table).Name(name).In(7) }
	run := func(afterMs int64, budget int, want string) {
		t.Helper()
		var got []string
		tx.Begin(state.Time{Now: start + afterMs}, 1)
		tx.RunDue(state.Deadlines, budget, func(tx *state.Tx, row state.Key, at int64) int {
			parts := row.Parts()
			name := parts.Name()
			got = append(got, fmt.Sprint(name, "@", at-start))
			if name == "endless" {
				tx.Reschedule(state.Deadlines, row, 0, tx.Now)
			}
			return 1
		})
		if strings.Join(got, " ") != want {
			t.Errorf("after %d ms got %v, want %s", afterMs, got, want)
		}
	}
	for name, ms := range map[string]int64{"a": 30, "b": 10, "c": 20, "moved": 5, "canceled": 6, "far": 3_600_000} {
		tx.Reschedule(state.Deadlines, row(name), 0, start+ms)
	}
	tx.Reschedule(state.Deadlines, row("moved"), start+5, start+40)
	tx.Reschedule(state.Deadlines, row("canceled"), start+6, 0)
	tx.Reschedule(state.Chores, row("chore"), 0, start)

	run(9, 10, "")
	if next := tx.NextDue(state.Deadlines); next != start+10 {
		t.Errorf("the next is due after %d ms", next-start)
	}
	run(30, 2, "b@10 c@20")
	run(40, 10, "a@30 moved@40")
	run(3_599_999, 10, "")
	tx.Reschedule(state.Deadlines, row("endless"), 0, start+1)
	run(3_600_000, 4, "endless@1 far@3600000 endless@3600000 endless@3600000")
}

func TestAPageHasRoomForAnyFirstItem(t *testing.T) {
	page := state.NewPage(10)
	if !page.Fits(2*api.MaxPageBytes) || page.Fits(0) {
		t.Error("a large item must fill the page alone")
	}
}

func TestTopicsDiffer(t *testing.T) {
	topics := []state.Topic{0, state.TopicOf(1, "a", "b"), state.TopicOf(2, "a", "b"), state.TopicOf(1, "b", "a"), state.TopicOf(1, "ab", ""), state.WorkTopic("a")}
	slices.Sort(topics)
	if len(slices.Compact(topics)) != len(topics) {
		t.Error("two topics are the same")
	}
}

func TestADelayAllowsForLogTimeCatchingUp(t *testing.T) {
	at := state.Time{Now: 1000, Lag: 30}
	if end, trueEnd := at.After(100), at.Now+at.Lag+100; end <= trueEnd {
		t.Errorf("a delay that may last until %d ends at %d", trueEnd, end)
	}
}
