package store

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gatedFS calls gate before it creates a table.
type gatedFS struct {
	vfs.FS
	gate func(compaction bool)
}

func (fs gatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, tableSuffix) {
		fs.gate(category == compactionWrites)
	}
	return fs.FS.Create(name, category)
}

func TestStoresTakeTurnsAtCompactingAndTheDeepestGoesFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		turns, proceed, began := NewTurns(1, 1), make(chan struct{}), make(chan int, 16)
		for n, flushes := range []int{enoughToCompact, enoughToCompact, enoughToCompact + 8, enoughToCompact + 4} {
			s, err := Open(gatedFS{vfs.NewMem(), func(compaction bool) {
				if compaction {
					began <- n
					<-proceed
				}
			}}, dir, Options{Turns: turns, SmallBytes: 1 << 20})
			succeed(t, err)
			defer s.Close()
			for i := range flushes {
				s.Put([]byte("key"), noise(i, 10))
				mustFlush(t, s)
			}
		}
		var order []int
		for synctest.Wait(); len(began) == 1; synctest.Wait() {
			order = append(order, <-began)
			proceed <- struct{}{}
		}
		if close(proceed); !slices.Equal(order, []int{0, 2, 3, 1}) {
			t.Errorf("they compacted alone in the order %v, and then %d began", order, len(began))
		}
	})
}

func TestFlushesTakeTurnsButOneThatHangsStopsNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		turns, start := NewTurns(1, 1), time.Now()
		began := make([]time.Duration, 3)
		var all sync.WaitGroup
		for n, takes := range []time.Duration{maxFlushWait / 4, time.Hour, 0} {
			s, err := Open(gatedFS{vfs.NewMem(), func(bool) {
				began[n] = time.Since(start)
				time.Sleep(takes)
			}}, dir, Options{Turns: turns, SmallBytes: 1 << 20})
			succeed(t, err)
			defer s.Close()
			all.Go(func() {
				if err := flush(s); err != nil {
					t.Error(err)
				}
			})
			synctest.Wait()
		}
		if all.Wait(); !slices.Equal(began, []time.Duration{0, maxFlushWait / 4, maxFlushWait}) {
			t.Errorf("they began after %v", began)
		}
	})
}

func TestASmallStoresTablesShareTheFilesOfSmallFlushes(t *testing.T) {
	t.Parallel()
	s, err := Open(vfs.NewMem(), dir, Options{SmallBytes: 64 << 10})
	succeed(t, err)
	defer s.Close()
	want := rows{}
	for round, c := range []struct{ valueBytes, files int }{{100, 1}, {1000, 3}, {30_000, 3 + 7}, {10, 10 + 4}} {
		for table := byte(1); table <= 3; table++ {
			key, value := []byte{table, byte(round)}, noise(round, c.valueBytes)
			s.Put(key, value)
			want[string(key)] = string(value)
		}
		if mustFlush(t, s); len(s.disk.liveFiles()) != c.files || !maps.Equal(contents(s), want) {
			t.Errorf("after flush %d, it has %d rows in the files %v", round, len(contents(s)), s.disk.liveFiles())
		}
	}
}

func TestACompactionThatHangsStopsNoOtherStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		turns, start := NewTurns(1, 1), time.Now()
		for n, flushes := range []int{enoughToCompact, maxDepth + 4} {
			s, err := Open(gatedFS{vfs.NewMem(), func(compaction bool) {
				if compaction && n == 0 {
					time.Sleep(time.Hour)
				}
			}}, dir, Options{Turns: turns, SmallBytes: 1 << 20})
			succeed(t, err)
			defer s.Close()
			for range flushes {
				s.Put([]byte("key"), nil)
				mustFlush(t, s)
			}
		}
		if took := time.Since(start); took < maxCompactionWait || took >= 2*maxCompactionWait {
			t.Errorf("the flushes took %v", took)
		}
		time.Sleep(2 * time.Hour)
		if synctest.Wait(); turns.free != 1 {
			t.Errorf("%d turns are free in the end", turns.free)
		}
	})
}

// A replica whose flush waits for seconds gives up its lead, and its workers lose their leases.
func TestALongCompactionSlowsFlushesAndStopsNone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		end := time.Now().Add(12 * time.Second)
		s, err := Open(gatedFS{vfs.NewMem(), func(compaction bool) {
			if compaction {
				time.Sleep(time.Until(end))
			}
		}}, dir, Options{SmallBytes: 1 << 20})
		succeed(t, err)
		defer s.Close()
		for flushes := 0; time.Now().Before(end); flushes++ {
			began := time.Now()
			s.Put([]byte("key"), nil)
			if mustFlush(t, s); time.Since(began) > 1500*time.Millisecond || flushes > 100 {
				t.Fatalf("flush %d took %v", flushes, time.Since(began))
			}
		}
	})
}

// slowSyncs takes time for each sync of a table.
type slowSyncs struct{ vfs.FS }

type slowSync struct{ vfs.File }

func (fs slowSyncs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, tableSuffix) {
		f = slowSync{f}
	}
	return f, err
}

func (f slowSync) Sync() error {
	time.Sleep(maxFlushWait / 20)
	return f.File.Sync()
}

// Fd keeps it from passing for a file in memory, whose syncs are never made side by side.
func (slowSync) Fd() uintptr { return 0 }

func (f slowSync) SyncData() error { return f.Sync() }

func TestAFlushThatIsWaitedForSyncsItsFilesSideBySide(t *testing.T) {
	t.Parallel()
	const tables = 12
	for _, waiter := range []string{"nobody", "its own store", "another store"} {
		synctest.Test(t, func(t *testing.T) {
			turns := NewTurns(1, 1)
			s, err := Open(slowSyncs{vfs.NewMem()}, dir, Options{Turns: turns})
			succeed(t, err)
			defer s.Close()
			for table := range byte(tables) {
				s.Put([]byte{1 + table, 0, 0, 0}, noise(0, 10))
			}
			f, began := s.Freeze(), time.Now()
			var other sync.WaitGroup
			defer other.Wait()
			switch waiter {
			case "its own store":
				s.Press()
			case "another store":
				other.Go(func() {
					time.Sleep(time.Millisecond)
					turns.awaitFlush()()
				})
			}
			succeed(t, f.Write())
			s.Finish(f)
			if syncs := time.Since(began) / (maxFlushWait / 20); (syncs >= tables) != (waiter == "nobody") {
				t.Errorf("with %s waiting, it took as long as %d syncs", waiter, syncs)
			}
		})
	}
}
