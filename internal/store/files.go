package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// files reads one table's rows from Pebble. Nothing changes there between flushes, so its iterators
// last until the next Finish, and keep their files open and their blocks decoded. There are two
// because the body of a scan may get.
type files struct {
	db             *pebble.DB
	start, end     []byte
	points, ranges *pebble.Iterator
}

func (f *files) open() *pebble.Iterator {
	it, err := f.db.NewIter(&pebble.IterOptions{LowerBound: f.start, UpperBound: f.end, UseL6Filters: true})
	must(err)
	return it
}

// get seeks by prefix, which here is the whole key, since pebble.DB.Get ignores the last level's filters.
func (f *files) get(key []byte) ([]byte, bool) {
	if f.points == nil {
		f.points = f.open()
	}
	if !f.points.SeekPrefixGE(key) {
		must(f.points.Error())
		return nil, false
	}
	value, err := f.points.ValueAndErr()
	must(err)
	return bytes.Clone(value), true
}

func (f *files) scan(from, to []byte, visit visitor) bool {
	if f.ranges == nil {
		f.ranges = f.open()
	}
	it := f.ranges
	// Pebble may return a key past the limit, if it is already there.
	for at := it.SeekGEWithLimit(from, to); at == pebble.IterValid && bytes.Compare(it.Key(), to) < 0; at = it.NextWithLimit(to) {
		value, err := it.ValueAndErr()
		must(err)
		if !visit(it.Key(), value) {
			return false
		}
	}
	must(it.Error())
	return true
}

// steps counts the rows that scans have stepped over, including deleted rows and old versions.
func (f *files) steps() int {
	if f.ranges == nil {
		return 0
	}
	return f.ranges.Stats().ForwardStepCount[pebble.InternalIterCall]
}

// surrender appends the iterators to open, for the caller to close. The next read opens new ones.
func (f *files) surrender(open []*pebble.Iterator) []*pebble.Iterator {
	for _, it := range []*pebble.Iterator{f.points, f.ranges} {
		if it != nil {
			open = append(open, it)
		}
	}
	f.points, f.ranges = nil, nil
	return open
}
