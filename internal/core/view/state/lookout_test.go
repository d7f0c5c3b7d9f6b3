package state

import (
	"testing"

	"keelson.dev/keelson/internal/storage/store"
)

func fetch(s *store.Store) {
	for s.Wants() {
		f := s.StartFetch()
		f.Read()
		f.Finish()
	}
}

func TestTheRowsOfTimersAreFetchedBeforeTheyAreHandled(t *testing.T) {
	t.Parallel()
	const timers, firstMs = 4 * lookoutRows, 1000
	for name, spreadMs := range map[string]int64{"at one instant": 1, "in a backlog": 20, "in their time": 1000} {
		tx := openForSequences(t)
		tx.gapMs = idleLookAheadMs
		tx.RunDue(Deadlines, 1, nil)
		for n := range int64(timers) {
			tx.Enter("")
			row := tx.Key(sequenceTables + 3).Uint(uint64(n)).In(0)
			tx.Put(row, []byte("row")) // Insert would check it, and so bring it into the row cache.
			tx.Reschedule(Deadlines, row, 0, firstMs+n%spreadMs)
		}
		tx.End()
		flushStore(t, tx.store)
		var handled, read int
		for now := int64(firstMs - 20); now < firstMs+1100; now += 10 {
			tx.Begin(Time{Now: now}, 1)
			tx.RunDue(Deadlines, 100, func(tx *Tx, row Key, _ int64) int {
				before := tx.store.ReadTime()
				if _, ok := tx.Get(row); !ok || tx.store.ReadTime() != before {
					read++
				}
				handled++
				return 1
			})
			tx.End()
			fetch(tx.store)
		}
		if handled != timers || read > 0 {
			t.Errorf("%s: %d of %d timers were handled, and the loop read the rows of %d", name, handled, timers, read)
		}
	}
}

func TestALookoutShowsEachRowOnceAndStaysNearItsReader(t *testing.T) {
	t.Parallel()
	const rows = 4 * lookoutRows
	tx, prefix := openForSequences(t), Key{byte(sequenced[1])}
	for n := range uint64(rows) {
		tx.Sequence(prefix).Insert(Place{Major: n, Rest: NoSlot}, nil)
	}
	flushStore(t, tx.store)
	var shown uint64
	work := tx.Work()
	for reader := uint64(0); reader < rows; reader += 100 {
		tx.Sequence(prefix).LookAhead(Place{Major: reader}, lookoutRows, func(at Place, _ []byte) {
			if shown++; at.Major != shown-1 {
				t.Fatalf("row %d is shown in place of %d", at.Major, shown-1)
			}
		})
		if shown < min(reader+lookoutRows, rows) || shown > reader+2*lookoutRows || tx.Work() != work {
			t.Fatalf("a reader at %d has been shown %d rows, for %d bytes of work", reader, shown, tx.Work()-work)
		}
	}
}
