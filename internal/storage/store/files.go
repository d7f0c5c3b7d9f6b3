package store

import (
	"bytes"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// files reads one table's rows from Pebble. Nothing changes there between flushes, so its iterators
// last until the next Finish, and keep their files open and their blocks decoded. There are two
// because the body of a scan may get. While the FileCache is crowded, each lasts for one read.
type files struct {
	db             *pebble.DB
	cache          *FileCache
	timer          *readTimer
	start, end     []byte
	points, ranges *pebble.Iterator
	budget         scanBudget
	// If the last scan was stopped at a row, ranges is still there, and it is the first from emptySince on.
	stopped    bool
	emptySince []byte
	// pastSteps are those of the iterators that scans have closed.
	pastSteps int
}

// readTimer adds up the time that a store's loop spends in Pebble. No answer depends on it.
type readTimer struct {
	opened time.Time
	total  time.Duration
}

func (t *readTimer) start() { t.total -= time.Since(t.opened) }
func (t *readTimer) stop()  { t.total += time.Since(t.opened) }

// scanBudget ends a scan after some rows, counting the deleted ones that Pebble steps over by itself.
//
// Pebble shows those only to the SkipPoint callback, and stops among them only at a limit key. So the
// callback counts them, and zeroes that key in place. No answer depends on whether Pebble notices.
type scanBudget struct {
	rows    int // 0 for no end
	limit   []byte
	reached []byte // once it is spent: the key after the last row
}

func (b *scanBudget) step(key []byte) (skip bool) {
	b.rows--
	if b.rows == 0 {
		b.reached = append(bytes.Clone(key), 0)
		clear(b.limit)
	}
	return false
}

// end is where a scan ends that was to go on to a key.
func (b *scanBudget) end(to []byte) []byte {
	if b.reached != nil {
		return b.reached
	}
	return to
}

func (f *files) open(skip func(key []byte) bool) *pebble.Iterator {
	it, err := f.db.NewIter(&pebble.IterOptions{LowerBound: f.start, UpperBound: f.end, UseL6Filters: true, SkipPoint: skip})
	must(err)
	return it
}

// get seeks by prefix, which here is the whole key, since pebble.DB.Get ignores the last level's filters.
func (f *files) get(key []byte) ([]byte, bool) {
	f.timer.start()
	defer f.timer.stop()
	if f.points == nil {
		f.points = f.open(nil)
	}
	defer f.endGet()
	if !f.points.SeekPrefixGE(key) {
		must(f.points.Error())
		return nil, false
	}
	value, err := f.points.ValueAndErr()
	must(err)
	return bytes.Clone(value), true
}

func (f *files) scan(from, to []byte, visit visitor) bool {
	f.timer.start()
	defer f.timer.stop()
	if f.ranges == nil {
		f.ranges = f.open(f.budget.step)
	}
	defer f.endScan()
	it, b := f.ranges, &f.budget
	b.limit = append(b.limit[:0], to...)
	for at := f.seek(from); at == pebble.IterValid; at = it.NextWithLimit(b.limit) {
		if bytes.Compare(it.Key(), b.end(to)) >= 0 {
			break // Pebble may return a key past the limit, if it is already there
		}
		value, err := it.ValueAndErr()
		must(err)
		f.timer.stop()
		f.stopped = !visit(it.Key(), value)
		f.timer.start()
		if f.stopped {
			return false
		}
		f.emptySince = append(append(f.emptySince[:0], it.Key()...), 0)
	}
	must(it.Error())
	return true
}

func (f *files) endGet() {
	if f.cache.crowded() {
		_ = f.points.Close() // only repeats the error of the read
		f.points = nil
	}
}

func (f *files) endScan() {
	if f.cache.crowded() {
		f.pastSteps = f.steps()
		_ = f.ranges.Close() // only repeats the error of the read
		f.ranges, f.stopped = nil, false
	}
}

// seek costs a search in each of up to maxDepth files, unless the scan goes on where the last was
// stopped. That of an agenda does so in every entry.
func (f *files) seek(from []byte) pebble.IterValidityState {
	there := f.stopped && bytes.Compare(f.emptySince, from) <= 0 && bytes.Compare(from, f.ranges.Key()) <= 0
	f.stopped, f.emptySince = false, append(f.emptySince[:0], from...)
	if there {
		return pebble.IterValid
	}
	return f.ranges.SeekGEWithLimit(from, f.budget.limit)
}

// steps counts the rows that scans have stepped over, including deleted rows and old versions.
func (f *files) steps() int {
	if f.ranges == nil {
		return f.pastSteps
	}
	return f.pastSteps + f.ranges.Stats().ForwardStepCount[pebble.InternalIterCall]
}

// takeIterators appends the iterators to open, for the caller to close. The next read opens new ones.
func (f *files) takeIterators(open []*pebble.Iterator) []*pebble.Iterator {
	for _, it := range []*pebble.Iterator{f.points, f.ranges} {
		if it != nil {
			open = append(open, it)
		}
	}
	f.points, f.ranges, f.stopped = nil, nil, false
	return open
}
