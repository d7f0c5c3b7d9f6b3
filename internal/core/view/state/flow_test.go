package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
)

// flows is an agenda of deadlines, with a plain copy of what it should hold.
type flows struct {
	t       *testing.T
	tx      *state.Tx
	now     int64
	rows    uint64
	pending map[uint64]deadline
}

type deadline struct {
	flow state.Flow
	at   int64
}

func newFlows(t *testing.T) *flows {
	return &flows{t: t, tx: statetest.New(t), now: statetest.Start.Now, pending: map[uint64]deadline{}}
}

func flowNamed(name any) state.Flow { return state.FlowOf(table, "", fmt.Sprint(name)) }

func (f *flows) move(number uint64, flow state.Flow, to int64) {
	f.tx.RescheduleIn(flow, f.tx.Key(table).Uint(number).In(7), f.pending[number].at, to)
	f.pending[number] = deadline{flow, to}
	if to == 0 {
		delete(f.pending, number)
	}
}

func (f *flows) add(flow state.Flow, inMs int64) {
	f.rows++
	f.move(f.rows, flow, f.now+inMs)
}

// entry moves the clock, and counts by flow the rows that one entry handles.
func (f *flows) entry(afterMs int64, budget int) map[state.Flow]int {
	f.now += afterMs
	handled := map[state.Flow]int{}
	f.tx.Begin(state.Time{Now: f.now}, 1)
	f.tx.RunDue(state.Deadlines, budget, func(_ *state.Tx, row state.Key, at int64) int {
		parts := row.Parts()
		number := parts.Uint()
		d := f.pending[number]
		if d.at != at || at > f.now {
			f.t.Fatalf("at %d, row %d is handled for %d, and is due at %d", f.now, number, at, d.at)
		}
		delete(f.pending, number)
		handled[d.flow]++
		return 1
	})
	return handled
}

func TestABacklogDelaysNoOtherFlow(t *testing.T) {
	for name, spreadMs := range map[string]int64{"at one instant": 1, "over a second": 1000} {
		t.Run(name, func(t *testing.T) {
			f := newFlows(t)
			first, second, other := flowNamed("first"), flowNamed("second"), flowNamed("other")
			for i := range int64(5000) {
				f.add(first, i%spreadMs)
				f.add(second, i%spreadMs)
			}
			f.entry(spreadMs, 8)
			for range 20 {
				f.entry(1, 8)
			}
			for range 100 {
				f.add(other, 1)
				if got := f.entry(1, 9); got[other] != 1 || got[first] != 4 || got[second] != 4 {
					t.Fatalf("an entry handled %d and %d of the backlogs, and %d of the other flow", got[first], got[second], got[other])
				}
			}
		})
	}
}

func TestARetryBudgetIsRefilledByTimeAndBySuccess(t *testing.T) {
	f := newFlows(t)
	retries := flowNamed("charge").WithRetryBudget()
	for range 5000 {
		f.add(retries, 1)
	}
	handles := func(what string, afterMs int64, want int) {
		t.Helper()
		if got := f.entry(afterMs, 4096)[retries]; got != want {
			t.Fatalf("%s: %d retries, want %d", what, got, want)
		}
	}
	handles("the burst", 1, 1000)
	if next := f.tx.NextDue(state.Deadlines); next != f.now+10 {
		t.Fatalf("the next entry is wanted in %d ms", next-f.now)
	}
	handles("a second later", 1000, 100)
	for range 100 {
		f.tx.NoteSuccess(retries)
	}
	handles("after 100 successes", 0, 130)
	handles("an hour later", 3_600_000, 1000)
}

func TestRetriesGetWhatOtherDeadlinesLeaveAndAlwaysSome(t *testing.T) {
	f := newFlows(t)
	timers, retries := flowNamed("timers"), flowNamed("charge").WithRetryBudget()
	for range 500 {
		f.add(retries, 1)
	}
	f.entry(1, 8)
	for _, test := range []struct{ timers, retries int }{{0, 8}, {3, 5}, {8, 2}} {
		for range test.timers {
			f.add(timers, 1)
		}
		if got := f.entry(1, 8); got[timers] != test.timers || got[retries] != test.retries {
			t.Errorf("an entry handled %d of %d timers, and %d retries", got[timers], test.timers, got[retries])
		}
	}
}

// Entries are made only when NextDue asks for one, so a row that it overlooks is never handled.
func TestEveryDeadlineIsHandledOnceWhateverTheFlows(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFlows(t), rand.New(rand.NewPCG(seed, 0))
		names := 1 + random.IntN(100)
		for range 200 {
			for range random.IntN(30) {
				name := random.IntN(names)
				flow := flowNamed(name)
				if name%3 == 0 {
					flow = flow.WithRetryBudget()
				}
				f.add(flow, random.Int64N(600)-200)
			}
			if numbers := slices.Sorted(maps.Keys(f.pending)); len(numbers) > 0 {
				number := numbers[random.IntN(len(numbers))]
				f.move(number, f.pending[number].flow, random.Int64N(2)*(f.now+random.Int64N(100)-50))
			}
			f.entry(random.Int64N(5), 1+random.IntN(12))
		}
		for entries := 0; len(f.pending) > 0; entries++ {
			if entries > 10_000 {
				t.Fatalf("seed %d: %d rows are never handled", seed, len(f.pending))
			}
			f.entry(max(f.tx.NextDue(state.Deadlines)-f.now, 0), 1+random.IntN(12))
		}
		f.entry(60_000, 1)
		if f.tx.HasLateFlows() || statetest.Rows(f.tx, state.Deadlines, state.Deadlines) != 0 {
			t.Fatalf("seed %d: something is left", seed)
		}
	}
}
