package ready_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/state/statetest"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

var line = ready.Line{Base: state.QueueTables, Name: "line"}

var _ = ready.WithLines(line.Base, "test", state.Schemas{})

func all(ready.Item) bool { return true }

// add uses a subject's first letter as its fairness key.
func add(tx *state.Tx, subjects string) {
	for subject := range strings.FieldsSeq(subjects) {
		line.Add(tx, 0, subject[:1], ready.Item{Subject: []byte(subject)})
	}
}

func expect(t *testing.T, items []ready.Item, want string) {
	t.Helper()
	var got []string
	for _, item := range items {
		got = append(got, string(item.Subject))
	}
	if !slices.Equal(got, strings.Fields(want)) {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestALateKeyNeitherWaitsForABacklogNorMakesUpForLostTurns(t *testing.T) {
	tx := statetest.New(t)
	add(tx, "a1 a2 a3 a4 a5 a6 a7")
	expect(t, line.TakeWhile(tx, 3, all), "a1 a2 a3")
	add(tx, "b1 b2 b3")
	expect(t, line.TakeWhile(tx, 10, all), "a4 b1 a5 b2 a6 b3 a7")
}

func TestTheOldestIsFoundBehindAnyNumberOfKeys(t *testing.T) {
	tx := statetest.New(t)
	add(tx, "a1 a2")
	for i := range 1000 { // All of these have their turn before a2.
		line.Add(tx, 0, fmt.Sprint(i), ready.Item{Subject: []byte("later")})
	}
	expect(t, line.TakeWhile(tx, 1, all), "a1")
	oldest, _ := line.Oldest(tx)
	expect(t, []ready.Item{oldest}, "a2")
}

func TestTakeWhileLeavesWhatWasRefusedAtTheFront(t *testing.T) {
	tx := statetest.New(t)
	add(tx, "a1")
	for _, subject := range []string{"b1", "b2"} {
		line.Add(tx, 1, "", ready.Item{Subject: []byte(subject)})
	}
	expect(t, line.TakeWhile(tx, 10, func(item ready.Item) bool { return string(item.Subject) != "b2" }), "b1")
	expect(t, line.TakeWhile(tx, 10, all), "b2 a1")
}

// waiter is the model of an item.
type waiter struct {
	priority     uint8
	key, subject string
	ticket       ready.Ticket
	// passedBy counts, for each other key, its items that went ahead while this was its key's first.
	passedBy map[string]int
}

func TestLineAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tx, added := statetest.New(t), 0
		var waiting, gone []*waiter
		take := func(t *rapid.T, limit int) {
			want := min(limit, len(waiting))
			items := line.TakeWhile(tx, limit, all)
			if len(items) != want {
				t.Fatalf("took %d, want %d", len(items), want)
			}
			for _, item := range items {
				i := slices.IndexFunc(waiting, func(w *waiter) bool { return w.subject == string(item.Subject) })
				checkTurn(t, waiting, i)
				gone, waiting = append(gone, waiting[i]), slices.Delete(waiting, i, i+1)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				priority, key := rapid.SampledFrom([]uint8{0, 0, 1, 2, 3, 4, 255}).Draw(t, "priority"), rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "key")
				for range rapid.IntRange(1, 6).Draw(t, "items") {
					added++
					w := &waiter{priority: priority, key: key, subject: fmt.Sprint("\x00", added), passedBy: make(map[string]int)}
					w.ticket = line.Add(tx, priority, key, ready.Item{Subject: []byte(w.subject), Slot: uint32(added)})
					waiting = append(waiting, w)
				}
			},
			"take": func(t *rapid.T) { take(t, rapid.IntRange(0, 4).Draw(t, "limit")) },
			"remove": func(t *rapid.T) {
				if known := slices.Concat(waiting, gone); len(known) > 0 {
					w := rapid.SampledFrom(known).Draw(t, "item")
					line.Remove(tx, w.ticket)
					if i := slices.Index(waiting, w); i >= 0 {
						waiting = slices.Delete(waiting, i, i+1)
					}
				}
			},
			"": func(t *rapid.T) {
				if line.Len(tx) != len(waiting) {
					t.Fatalf("the length is %d, want %d", line.Len(tx), len(waiting))
				}
				if oldest, ok := line.Oldest(tx); ok != (len(waiting) > 0) || ok && string(oldest.Subject) != waiting[0].subject {
					t.Fatalf("the oldest is %q, %v, among %v", oldest.Subject, ok, waiting)
				}
			},
		})
		take(t, added)
		if rows := statetest.Rows(tx, line.Base, line.Base+ready.Tables-1); rows != 0 {
			t.Fatalf("the empty line has %d rows", rows)
		}
	})
}

// checkTurn judges the taking of waiting[i]. A key's first item lets each other key go ahead at
// most twice: in the turn being served, and in its own.
func checkTurn(t *rapid.T, waiting []*waiter, i int) {
	taken, seen := waiting[i], make(map[string]bool)
	for j, w := range waiting {
		if w.priority > taken.priority || w.priority == taken.priority && w.key == taken.key && j < i {
			t.Fatalf("%v went ahead of %v", taken, w)
		}
		if w.priority != taken.priority || w.key == taken.key || seen[w.key] {
			continue
		}
		seen[w.key] = true
		w.passedBy[taken.key]++
		if w.passedBy[taken.key] > 2 {
			t.Fatalf("%v is starved", w)
		}
	}
}

// A job that is popped by route leaves its queue's line in this way.
func TestANewcomerDoesNotGetTheTurnsOfItemsThatWereRemoved(t *testing.T) {
	tx := statetest.New(t)
	var tickets []ready.Ticket
	for range 5 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: []byte("a0")}))
	}
	add(tx, "a1 a2")
	for _, ticket := range tickets {
		line.Remove(tx, ticket)
	}
	add(tx, "b1 b2 b3")
	expect(t, line.TakeWhile(tx, 10, all), "a1 b1 a2 b2 b3")
}

// c1 stays at the front, so the place of service cannot move past the turns that a's removals have emptied.
func TestANewcomerDoesNotGetEmptiedTurnsBehindAnItemThatStays(t *testing.T) {
	tx := statetest.New(t)
	add(tx, "c1")
	var tickets []ready.Ticket
	for range 5 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: []byte("a0")}))
	}
	add(tx, "a1")
	for _, ticket := range tickets {
		line.Remove(tx, ticket)
	}
	add(tx, "b1 b2 b3 b4")
	expect(t, line.TakeWhile(tx, 10, all), "c1 a1 b1 b2 b3 b4")
}

func TestAKeyThatWaitsDoesNotGetEmptiedTurnsEither(t *testing.T) {
	tx := statetest.New(t)
	add(tx, "b1")
	var tickets []ready.Ticket
	for range 5 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: []byte("a0")}))
	}
	add(tx, "a1 a2")
	for _, ticket := range tickets {
		line.Remove(tx, ticket)
	}
	add(tx, "b2 b3 b4")
	expect(t, line.TakeWhile(tx, 10, all), "b1 a1 a2 b2 b3 b4") // as if the removed items had never been there
}

// The turns that a's removals have left still hold b's items, and a1 was given a turn behind them.
func TestAKeyWhoseItemsWereRemovedDoesNotWaitBehindABacklog(t *testing.T) {
	tx := statetest.New(t)
	var tickets []ready.Ticket
	for range 5 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: []byte("a0")}))
	}
	add(tx, "a1 b1 b2 b3 b4 b5")
	for _, ticket := range tickets {
		line.Remove(tx, ticket)
	}
	expect(t, line.TakeWhile(tx, 10, all), "a1 b1 b2 b3 b4 b5")
}

func TestItemsThatHaveMovedUpTakeTurnsAndAreFoundByTheirTickets(t *testing.T) {
	tx := statetest.New(t)
	var tickets []ready.Ticket
	for i := range 9 {
		tickets = append(tickets, line.Add(tx, 0, "a", ready.Item{Subject: fmt.Append(nil, "a", i)}))
	}
	add(tx, "b1 b2 b3 b4 b5")
	for _, i := range []int{0, 1, 2, 3, 4, 6} {
		line.Remove(tx, tickets[i])
	}
	expect(t, line.TakeWhile(tx, 10, all), "a5 b1 a7 b2 a8 b3 b4 b5")
}

// Items are added, taken and removed while those of the other half are swept out. Turns must be fair again once that is over.
func TestLineAgainstModelAcrossSplits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tx, added, slotEnd := statetest.New(t), 0, uint32(api.Slots)
		var waiting []*waiter
		slots := make(map[*waiter]uint32)
		forgive := func() {
			for _, w := range waiting {
				clear(w.passedBy)
			}
		}
		sweep := func(*rapid.T) {
			tx.Sweep(state.SweepEnd, false, func(tx *state.Tx, row state.Key) { ready.Uncount(tx, line.Base, row) })
			tx.Enter(api.DefaultNamespace)
		}
		take := func(t *rapid.T, limit int) {
			items := line.TakeWhile(tx, limit, all)
			if want := min(limit, len(waiting)); len(items) != want {
				t.Fatalf("took %d, want %d", len(items), want)
			}
			for _, item := range items {
				i := slices.IndexFunc(waiting, func(w *waiter) bool { return w.subject == string(item.Subject) })
				checkTurn(t, waiting, i)
				if waiting = slices.Delete(waiting, i, i+1); tx.SweepIsDue() {
					forgive()
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				key := rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "key")
				for range rapid.IntRange(1, 10).Draw(t, "items") {
					added++
					w := &waiter{key: key, subject: fmt.Sprint(added), passedBy: make(map[string]int)}
					slots[w] = slotEnd - rapid.Uint32Range(1, 3).Draw(t, "slot")
					w.ticket = line.Add(tx, 0, key, ready.Item{Subject: []byte(w.subject), Slot: slots[w]})
					waiting = append(waiting, w)
				}
			},
			"take": func(t *rapid.T) { take(t, rapid.IntRange(0, 4).Draw(t, "limit")) },
			"remove": func(t *rapid.T) {
				if len(waiting) > 0 {
					i := rapid.IntRange(0, len(waiting)-1).Draw(t, "item")
					line.Remove(tx, waiting[i].ticket)
					waiting = slices.Delete(waiting, i, i+1)
				}
			},
			"split": func(*rapid.T) {
				slotEnd--
				tx.Cede(&viewpb.Split{Partition: 2, Slot: slotEnd, SlotEnd: slotEnd + 1})
				waiting = slices.DeleteFunc(waiting, func(w *waiter) bool { return slots[w] == slotEnd })
				forgive()
			},
			"sweep": sweep,
		})
		for tx.SweepIsDue() {
			sweep(t)
		}
		if line.Len(tx) != len(waiting) {
			t.Fatalf("the length is %d, want %d", line.Len(tx), len(waiting))
		}
		take(t, added)
		if rows := statetest.Rows(tx, line.Base, line.Base+ready.Tables-1); rows != 0 {
			t.Fatalf("the empty line has %d rows", rows)
		}
	})
}
