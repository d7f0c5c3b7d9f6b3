package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"keelson.dev/keelson/internal/storage/durable"
)

const runsTable, recordsTable = 3, 4

func runKey(n int) []byte { return binary.BigEndian.AppendUint16([]byte{runsTable}, uint16(n)) }

// recordKey is above the short keys that the model writes in a series.
func recordKey(stream string, offset int) []byte {
	return binary.BigEndian.AppendUint16(append(append([]byte{recordsTable}, stream...), 0), 1<<15+uint16(offset))
}

func archive(s *Store, key, value []byte) {
	s.Put(key, value)
	s.Archive(key)
}

func noise(seed, size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(value) // never fails
	return value
}

func segmentNames(t *testing.T, s *Store) (names []string) {
	levels, err := s.disk.db.SSTables(pebble.WithKeyRangeFilter(segmentKeys, []byte{ownTable, ownTable}))
	succeed(t, err)
	for _, file := range slices.Concat(levels...) {
		names = append(names, file.BackingSSTNum.String()+tableSuffix)
	}
	return names
}

// historyModel adds to the model's actions. Its other writes never go beyond the end of a series.
type historyModel struct {
	m    *model
	ends map[string]int
}

var anyStream = rapid.SampledFrom([]string{"", "a", "a", "a\x01", "b"})

func TestHistoryAgainstMap(t *testing.T) {
	t.Parallel()
	checkAgainstMap(t, func(m *model, actions map[string]func(*rapid.T)) {
		h := &historyModel{m, map[string]int{}}
		m.keys = rapid.Custom(h.key)
		maps.Copy(actions, rapid.StateMachineActions(h))
		actions["AppendMore"], actions["FlushMore"] = h.Append, m.CompleteFlush
	})
}

func (h *historyModel) key(t *rapid.T) []byte {
	stream := anyStream.Draw(t, "stream")
	switch rapid.IntRange(0, 7).Draw(t, "kind") {
	case 5, 6:
		return runKey(rapid.IntRange(0, 8).Draw(t, "run"))
	case 7:
		return recordKey(stream, 0)[:rapid.IntRange(1, len(stream)+2).Draw(t, "length")]
	}
	return recordKey(stream, rapid.IntRange(0, h.ends[stream]).Draw(t, "offset"))
}

// Check gives the tables their shapes before any value can look like a locator.
func (h *historyModel) Check(*rapid.T) {
	h.m.store.table([]byte{runsTable}).setShape(singleRows)
	h.m.store.table([]byte{recordsTable}).setShape(singleRows + 1)
}

func (h *historyModel) Append(t *rapid.T) {
	stream := anyStream.Draw(t, "stream")
	for range rapid.IntRange(1, 2*longWalk).Draw(t, "records") {
		h.ends[stream] += rapid.IntRange(1, 2).Draw(t, "step")
		key := recordKey(stream, h.ends[stream])
		value := bytes.Repeat(key[len(key)-2:], rapid.SampledFrom([]int{20, 0, 1, maxRowInBlock}).Draw(t, "size"))
		if rapid.IntRange(0, 9).Draw(t, "marked") == 9 {
			value = append([]byte(locatorMark), value...)
		}
		h.m.store.Append(key, value, 1)
		h.m.rows[string(key)] = string(value)
	}
}

func (h *historyModel) Archive(t *rapid.T) {
	for _, n := range rapid.SliceOfN(rapid.IntRange(0, 8), 1, 6).Draw(t, "runs") {
		h.m.put(t, runKey(n), anyValue.Draw(t, "value"))
		h.m.store.Archive(runKey(n))
	}
}

func (h *historyModel) PutWhatLooksLikeALocator(t *rapid.T) {
	h.m.put(t, h.key(t), []byte(locatorMark+"\x01"))
}

func (h *historyModel) Trim(t *rapid.T) {
	stream := anyStream.Draw(t, "stream")
	for offset := range rapid.IntRange(0, h.ends[stream]+1).Draw(t, "up to") {
		key := recordKey(stream, offset)
		if _, exists := h.m.rows[string(key)]; exists {
			h.m.store.Delete(key)
			delete(h.m.rows, string(key))
		}
	}
}

// Collect takes two rounds, since a file that is dying is spared in the first.
func (h *historyModel) Collect(t *rapid.T) {
	for range 2 {
		h.m.store.disk.collect(context.Background())
	}
	if err := h.m.store.Err(); err != nil {
		t.Fatal(err)
	}
}

func (h *historyModel) Clone(t *rapid.T) {
	if rapid.IntRange(0, 3).Draw(t, "rarely") != 3 {
		return
	}
	var syncs durable.Batch
	h.m.Forget(t)
	clone := h.m.store.Clone()
	must(clone.Checkpoint("scratch/clone", &syncs))
	must(syncs.Sync())
	copied, err := clone.Open(h.m.fs, "scratch/clone", Options{Repeatable: true})
	must(err)
	got := contents(copied)
	for key, want := range h.m.rows {
		if value, ok := copied.Get([]byte(key)); !ok || string(value) != want {
			t.Fatalf("the clone gets %q for %q, want %q", value, key, want)
		}
	}
	must(checkCatalog(copied))
	must(copied.Close())
	must(h.m.fs.RemoveAll("scratch"))
	if !maps.Equal(got, h.m.rows) {
		t.Fatalf("the clone holds %q, want %q", got, h.m.rows)
	}
}

// expiring writes history, and deletes most of it two rounds later, so that files are both removed and rewritten.
var expiring = script{
	rounds: 5,
	opts:   Options{Repeatable: true, MinSegmentBytes: 1},
	write: func(s *Store, round int) {
		const each = 5
		for n := each * round; n < each*(round+1); n++ {
			archive(s, runKey(n), noise(n, 40))
			s.Append(recordKey("a", n), noise(n, 40), 1)
			if old := n - 2*each; old >= 0 && old%each != 0 {
				s.Delete(runKey(old))
			}
			if old := n - 2*each + 2; old >= 0 {
				s.Delete(recordKey("a", old))
			}
		}
	},
	exercised: func(s *Store) bool {
		runs, records := s.disk.segments.tables[runsTable].files, s.disk.segments.tables[recordsTable].files
		return runs[0].bytes < runs[len(runs)-1].bytes-100 && len(records) < len(runs)
	},
}

func TestSegmentsSurvivePowerLossAtEveryWrite(t *testing.T) {
	expiring.losePowerAtEveryWrite(t, flush, nil)
}

func TestSegmentsSurvivePowerLossInAHurriedFlush(t *testing.T) {
	expiring.losePowerAtEveryWrite(t, hurriedFlush, nil)
}

func TestSegmentsSurvivePowerLossInAClone(t *testing.T)     { expiring.losePowerInAClone(t) }
func TestSegmentsSurviveAFullDiskAtEveryWrite(t *testing.T) { expiring.fillDiskAtEveryWrite(t) }
func TestDamagedSegmentsAreNeverServed(t *testing.T)        { expiring.damageEveryFile(t) }
func TestACloneHasTheHistoryOfItsMoment(t *testing.T)       { expiring.cloneAroundAFlush(t) }

func TestCompactionsLeaveSegmentsAlone(t *testing.T) {
	t.Parallel()
	s := memory(t)
	s.disk.segments.tinyBytes = 1 // or the collector would merge them
	var first []string
	for round := range enoughToCompact {
		archive(s, runKey(round), noise(round, 1000))
		for i := range 10 {
			s.Append(recordKey("a", 10*round+i), noise(10*round+i, 1000), 1)
		}
		if mustFlush(t, s); round == 0 {
			first = segmentNames(t, s)
		}
	}
	awaitCompactions(s)
	now := segmentNames(t, s)
	if !compacting.exercised(s) || len(first) != 2 || !slices.Contains(now, first[0]) || !slices.Contains(now, first[1]) {
		t.Errorf("the first segments were %q, and now there are %q", first, now)
	}
	if s.disk.measure(); s.HistoryBytes() < enoughToCompact*11_000 || s.HistoryBytes() < s.Bytes()*3/4 || s.HistoryBytes() > s.Bytes() {
		t.Errorf("%d of %d bytes are history", s.HistoryBytes(), s.Bytes())
	}
}

func TestAnIdleStoreFreesTheRoomOfDeadHistory(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const runs, size = 100, 500
			fs := vfs.NewMem()
			s := open(t, fs, dir)
			defer func() { succeed(t, s.Close()) }()
			for n := range runs {
				archive(s, runKey(n), noise(n, size))
				s.Append(recordKey("a", n), noise(n, size), 1)
			}
			mustFlush(t, s)
			for n := range runs {
				if s.Delete(recordKey("a", n)); n%10 != 0 {
					s.Delete(runKey(n))
				}
			}
			want := contents(s)
			if mustFlush(t, s); restarts {
				succeed(t, s.Close())
				s = open(t, fs, dir)
			}
			time.Sleep(3 * defaultTidyAfter)
			if files := segmentNames(t, s); len(files) != 1 || s.HistoryBytes() > runs*size/5 || s.disk.segments.needCollecting() {
				t.Errorf("a twentieth is alive, and %q have %d bytes", files, s.HistoryBytes())
			}
			if !maps.Equal(contents(s), want) {
				t.Error("the rows have changed")
			}
		})
	}
}

func TestSmallSegmentsAreMerged(t *testing.T) {
	t.Parallel()
	s, err := Open(vfs.NewMem(), dir, expiring.opts)
	succeed(t, err)
	defer s.Close()
	const flushes = 3 * mergeFiles
	for n := range flushes {
		s.Append(recordKey("a", n), noise(n, 100), 1)
		mustFlush(t, s)
	}
	if files, rows := segmentNames(t, s), contents(s); len(files) >= mergeFiles || len(rows) != flushes {
		t.Errorf("%d rows in %d files", len(rows), len(files))
	}
}

func TestReadsGoOnWhileASegmentIsReplaced(t *testing.T) {
	t.Parallel()
	s := memory(t)
	archive(s, runKey(1), []byte("ended"))
	mustFlush(t, s)
	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	readers.Go(func() {
		for r := newReader(s.disk, runsTable, singleRows); ctx.Err() == nil && !t.Failed(); r.close() {
			if value, _, err := r.get(runKey(1)); string(value) != "ended" {
				t.Errorf("read %q, %v", value, err)
			}
		}
	})
	for range 50 {
		succeed(t, s.disk.rewrite(ctx, slices.Clone(s.disk.segments.tables[runsTable].files), true))
	}
}

func TestALocatorWithoutItsSegmentIsDamage(t *testing.T) {
	t.Parallel()
	s := memory(t)
	archive(s, runKey(1), []byte("ended"))
	mustFlush(t, s)
	succeed(t, s.disk.db.Excise(t.Context(), segmentSpan(s.disk.segments.tables[runsTable].files)))
	defer func() {
		if err := Recovered(recover()); !IsDamage(err) {
			t.Errorf("got %v, want damage", err)
		}
	}()
	s.Get(runKey(1))
}

func TestDamageToASegmentIsFoundAndSurveyedAround(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s, err := Open(fs, dir, expiring.opts)
	succeed(t, err)
	for round := range 2 {
		expiring.write(s, round)
		mustFlush(t, s)
	}
	want, path := contents(s), fs.PathJoin(dir, segmentNames(t, s)[0])
	survey := func() (got rows, errors int) {
		opened, err := OpenSurvey(fs, dir, nil)
		succeed(t, err)
		defer opened.Close()
		got = rows{}
		for row, err := range opened.Rows([]byte{0}, []byte{ownTable}) {
			if err != nil {
				errors++
			} else if value, _ := opened.Get(row.Key); bytes.Equal(value, row.Value) {
				got[string(row.Key)] = string(row.Value)
			}
		}
		return got, errors
	}
	if got, errors := survey(); errors > 0 || !maps.Equal(got, want) {
		t.Errorf("a survey has %d errors and %q, want %q", errors, got, want)
	}

	data := readFile(t, fs, path)
	data[100] ^= 1
	replaceFile(t, fs, path, data)
	for _, part := range s.Parts() {
		if err := part.Check(fs); IsDamage(err) != (part.Name == path) {
			t.Errorf("the scrub of %s: %v", part.Name, err)
		}
	}
	succeed(t, s.Close())
	maps.DeleteFunc(want, func(key, _ string) bool { return key < string(runKey(5)) })
	if got, errors := survey(); errors != 5 || !maps.Equal(got, want) {
		t.Errorf("a survey has %d errors and %q, want 5 and %q", errors, got, want)
	}
	if err := Verify(fs, dir); !IsDamage(err) || !strings.Contains(err.Error(), fs.PathBase(path)) {
		t.Errorf("Verify: %v", err)
	}
}

func TestAppendsShareTheirMemory(t *testing.T) {
	s := open(t, vfs.NewMem(), dir)
	defer s.Close()
	key, value := recordKey("a", 0), make([]byte, 100)
	allocations := testing.AllocsPerRun(1000, func() {
		binary.BigEndian.PutUint16(key[3:], binary.BigEndian.Uint16(key[3:])+1)
		s.Append(key, value, 1)
	})
	if allocations > 0 || s.tables[recordsTable].active.count > 0 {
		t.Errorf("%v allocations for each append, and %d rows are hashed", allocations, s.tables[recordsTable].active.count)
	}
}

func FuzzLocatorsAndSamples(f *testing.F) {
	l := locator{segment: 300}
	l.extend(recordKey("a", 1))
	f.Add(recordKey("a", 1), l.appendValue(nil))
	l.extend(recordKey("a", 2))
	f.Add(recordKey("a", 2), l.appendValue(nil))
	f.Add([]byte{}, appendSegmentKey([]byte{segmentKeyBytes + 3}, runsTable, 1, runKey(1)))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		samples, _ := parseSamples(value)
		for _, sample := range samples {
			if _, _, row := splitSegmentKey(sample); len(row) == 0 {
				t.Errorf("the sample %x names no row", sample)
			}
		}
		var l, again locator
		if !(singleRows + 1).locates(value) || l.parse(key, value) != nil {
			return
		}
		if err := again.parse(key, l.appendValue(nil)); err != nil || fmt.Sprint(l) != fmt.Sprint(again) || !l.covers(key) {
			t.Errorf("%v comes back as %v, %v", l, again, err)
		}
	})
}
