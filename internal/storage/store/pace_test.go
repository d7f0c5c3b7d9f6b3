package store

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stretch is how many times as long some work takes with its rests as without.
func stretch(p *pacer) float64 {
	const steps, step = 1000, workTime / 4
	began := time.Now()
	p.rested = began
	for range steps {
		time.Sleep(step)
		p.rest()
	}
	return float64(time.Since(began)) / float64(steps*step)
}

func TestCompactionsRestTheLessTheDeeperLevelZeroIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p paces
		for _, c := range []struct {
			idle              time.Duration
			depth             int
			flush, compaction float64
		}{
			{2 * leisureFlushGap, 1, 2, 1 + maxCompactionRest},
			{2 * leisureFlushGap, compactionDepth, 2, 1 + maxCompactionRest},
			{2 * leisureFlushGap, (compactionDepth + hurryDepth) / 2, 2, 1 + maxCompactionRest/2},
			{2 * leisureFlushGap, hurryDepth, 1, 1},
			{leisureFlushGap / 2, 1, 1, 1},
		} {
			p.set(c.idle, c.depth)
			if flush, compaction := stretch(&p.flush), stretch(&p.compaction); flush != c.flush || compaction != c.compaction {
				t.Errorf("%+v: a flush takes %v times as long, and a compaction %v times", c, flush, compaction)
			}
		}
	})
}

func TestASplitsScanRestsLongerOnANodeThatIsShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for short, want := range map[bool]float64{false: 2, true: 4} {
			p := pacer{short: func() bool { return short }}
			p.restPercent.Store(100)
			if got := stretch(&p); got != want {
				t.Errorf("short %v: it takes %v times as long", short, got)
			}
		}
	})
}

// categoryFS notes the categories of the files that are created.
type categoryFS struct {
	vfs.FS
	seen *sync.Map
}

func (fs categoryFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.seen.Store(category, true)
	return fs.FS.Create(name, category)
}

// Pebble does not export the name, and a compaction that went unrecognized would be paced as a flush.
func TestPebbleMarksACompactionsFilesAsExpected(t *testing.T) {
	fs := categoryFS{vfs.NewMem(), new(sync.Map)}
	s, err := Open(fs, "store", Options{Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for n := range compactionDepth {
		if _, ok := fs.seen.Load(compactionWrites); ok {
			t.Fatal("a flush was taken for a compaction")
		}
		s.Put(numbered(n), nil)
		mustFlush(t, s)
	}
	if _, ok := fs.seen.Load(compactionWrites); !ok {
		t.Error("the compaction was not recognized")
	}
}
