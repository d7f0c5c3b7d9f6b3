package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const testSlots = 8

func runIn(slot uint16, n int) []byte { return binary.BigEndian.AppendUint16(runKey(n), slot) }

// writeSlots gives each slot a row, an archived row and two records.
func writeSlots(s *Store, slots Slots, round int) {
	s.Put(runIn(anySlot, round), noise(round, 40))
	for slot := slots.From; slot < slots.End; slot++ {
		s.Put(runIn(slot, 2*round), noise(round, 40))
		archive(s, runIn(slot, 2*round+1), noise(round, 40))
		for n := 2 * round; n < 2*round+2; n++ {
			s.Append(binary.BigEndian.AppendUint16(recordKey(fmt.Sprint(slot), n), slot), noise(n*testSlots+int(slot), 400), 1)
		}
	}
}

func shed(s *Store, keep Slots) {
	s.Shed(runsTable, keep)
	s.Shed(recordsTable, keep)
}

// unpurged counts Pebble's own rows outside some slots.
func unpurged(s *Store, kept Slots) (n int) {
	it, err := s.disk.db.NewIter(&pebble.IterOptions{UpperBound: tableStart(ownTable)})
	must(err)
	for more := it.First(); more; more = it.Next() {
		if kept.Excludes(it.Key()) {
			n++
		}
	}
	must(it.Close())
	return n
}

// shedding halves its slots twice, each time with rows both in memory and in the files.
var shedding = script{
	rounds: 4,
	opts:   Options{Repeatable: true, MinSegmentBytes: 1},
	write: func(s *Store, round int) {
		kept := []Slots{{0, testSlots}, {0, testSlots}, {0, 4}, {2, 4}}
		writeSlots(s, kept[min(round, 3)], round)
		if round == 1 || round == 2 {
			shed(s, kept[round+1])
		}
	},
	exercised: func(s *Store) bool { return unpurged(s, Slots{2, 4}) == 0 },
}

func TestSheddingSurvivesPowerLossAtEveryWrite(t *testing.T) {
	shedding.losePowerAtEveryWrite(t, flush, nil)
}
func TestACloneHasShedWhatItsStoreHad(t *testing.T) { shedding.cloneAroundAFlush(t) }

func TestShedRowsAreGoneAtOnceAndTheirRoomComesBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fs, keep := vfs.NewMem(), Slots{2, 3}
		s, err := Open(fs, dir, Options{MinSegmentBytes: 1})
		succeed(t, err)
		writeSlots(s, Slots{0, testSlots}, 0)
		mustFlush(t, s)
		writeSlots(s, Slots{0, testSlots}, 1)
		want, digest, history := contents(s), s.Digest(), s.disk.segments.size()
		maps.DeleteFunc(want, func(key, _ string) bool { return key[len(key)-2:] != "\x00\x02" && key[len(key)-2:] != "\xff\xff" })
		shed(s, keep)
		if _, found := s.Get(runIn(3, 0)); found || !maps.Equal(contents(s), want) || s.Digest() == digest {
			t.Errorf("it has %d rows, and should have %d and a new digest", len(contents(s)), len(want))
		}
		mustFlush(t, s)
		time.Sleep(4 * defaultTidyAfter)
		if n := unpurged(s, keep); n > 0 || s.HistoryBytes() > history*3/4 || !maps.Equal(contents(s), want) {
			t.Errorf("%d shed rows are left, and segments of %d bytes, where one round had %d", n, s.HistoryBytes(), history)
		}
		digest = s.Digest()
		succeed(t, s.Close())
		expectOneOf(t, fs, dir, []state{{want, digest}})
	})
}

func TestAPurgeWaitsForANodeThatIsShortButNotForLong(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"stays short", "has time again", "needs the room"} {
		synctest.Test(t, func(t *testing.T) {
			var hasTime atomic.Bool
			keep := Slots{2, 3}
			s, err := Open(vfs.NewMem(), dir, Options{Short: func() bool { return !hasTime.Load() }})
			succeed(t, err)
			defer s.Close()
			writeSlots(s, Slots{0, testSlots}, 0)
			shed(s, keep)
			mustFlush(t, s)
			if time.Sleep(firstPurgeRest / 2); unpurged(s, keep) == 0 {
				t.Error("it did not wait")
			}
			hasTime.Store(then == "has time again")
			if s.SetCramped(then == "needs the room"); then == "stays short" {
				time.Sleep(firstPurgeRest / 2)
			}
			if time.Sleep(2 * time.Second); unpurged(s, keep) > 0 {
				t.Errorf("rows are left on a node that %s", then)
			}
		})
	}
}

func TestATourSeesEachRowOnceWhileFlushesMoveThem(t *testing.T) {
	t.Parallel()
	s, keep := memory(t), Slots{0, 1}
	const count = 2*tourRows + 100
	for n := range count {
		s.Put(runIn(uint16(n%2), n), []byte("in the files"))
	}
	archive(s, runIn(1, count), noise(0, 40))
	s.Put(runIn(2, 0), []byte("shed"))
	mustFlush(t, s)
	s.Shed(runsTable, Slots{0, 2})
	s.Put(runIn(1, count-1), []byte("frozen"))
	s.Put(runIn(1, 3), []byte("frozen"))
	s.Delete(runIn(1, 5))
	f := s.Freeze()
	s.Put(runIn(1, 3), []byte("active"))
	s.Put(runIn(1, count+1), []byte("active"))
	want, got := contents(s), rows{}
	maps.DeleteFunc(want, func(key, _ string) bool { return !keep.Excludes([]byte(key)) || key == string(runIn(1, count)) })

	tour, visit := s.Tour(runsTable, keep.Excludes), func(key, value []byte) { got[string(key)] += string(value) }
	more := tour.Step(visit)
	succeed(t, f.Write())
	s.Finish(f)
	for mustFlush(t, s); more; {
		more = tour.Step(visit)
	}
	if !maps.Equal(got, want) {
		t.Errorf("it saw %d rows, or wrong values, and there are %d", len(got), len(want))
	}
}

func TestAScanReadsNoSegmentForRowsThatWereShed(t *testing.T) {
	t.Parallel()
	s := memory(t)
	writeSlots(s, Slots{1, testSlots}, 0)
	mustFlush(t, s)
	shed(s, Slots{0, 1})
	if left := contents(s); len(left) != 1 || s.disk.segments.size() == 0 {
		t.Fatalf("it has %d rows, and segments of %d bytes", len(left), s.disk.segments.size())
	}
	for _, table := range []byte{runsTable, recordsTable} {
		if s.tables[table].files.scanned.rows != nil {
			t.Errorf("it has opened a segment of table %d", table)
		}
	}
}

func TestEachHalfOfASplitGivesBackTheRoomOfTheOther(t *testing.T) {
	t.Parallel()
	for _, keep := range []Slots{{0, 3}, {3, testSlots}} {
		synctest.Test(t, func(t *testing.T) {
			s, err := Open(vfs.NewMem(), dir, Options{MinSegmentBytes: 1})
			succeed(t, err)
			defer s.Close()
			s.AllowBlobRewrites()
			for n := range 400 {
				slot := uint16(n / 50)
				s.Put(runIn(slot, n), noise(n, 5000))
				s.Append(binary.BigEndian.AppendUint16(recordKey(fmt.Sprint(slot), n), slot), noise(n, 5000), 1)
			}
			mustFlush(t, s)
			s.disk.measure()
			share := s.Bytes() / testSlots * uint64(keep.End-keep.From)
			shed(s, keep)
			mustFlush(t, s)
			if time.Sleep(2 * defaultTidyAfter); s.Bytes() > share*11/10 {
				t.Errorf("slots %v take %d bytes, and their share was %d", keep, s.Bytes(), share)
			}
		})
	}
}
