package store

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxWanted bounds the keys that wait to be fetched, and maxAheadBytes the rows that wait to be read.
	maxWanted     = 4096
	maxAheadBytes = 4 << 20
	aheadOverhead = 96 // of a row in memory

	readersPerFetch = 16

	// A read that takes this long has waited for the disk. The time of such reads pays for naming rows ahead, at wantCost
	// each, so a store whose state is in memory spends nothing on that.
	diskWait  = 100 * time.Microsecond
	fetchCost = 100 * time.Microsecond
	wantCost  = time.Microsecond
	// A longer read has more likely lost its core.
	maxReadCredit = time.Millisecond
	maxCredit     = 50 * time.Millisecond
)

// readers bounds the threads that all stores have waiting for the disk.
var readers = make(chan struct{}, 128)

// ahead has rows of the files that were read off the loop, before it needed them. No answer depends on it.
type ahead struct {
	wanted []fetched
	// rows has a nil for each that is on its way. A flush voids them all, since it changes the files.
	rows   map[string]*fetched
	bytes  int
	epoch  int
	credit time.Duration
}

type fetched struct {
	key, value    []byte
	shape         shape
	known, exists bool
	took          time.Duration
	// For a range, end is where it ends, and rows how many are wanted.
	end  []byte
	rows int
}

func (a *ahead) forget() {
	a.rows, a.bytes = nil, 0
	a.epoch++
}

func (a *ahead) noteRead(took time.Duration) {
	if took >= diskWait {
		a.credit = min(a.credit+min(took-diskWait, maxReadCredit), maxCredit)
	}
}

// Cold tells whether reads have lately waited for the disk. Until then Want does nothing.
func (s *Store) Cold() bool { return s.ahead.credit > 0 || s.disk.repeatable || s.strict }

// Want says that a row will soon be read. If that would take the disk, the next Fetch has it.
func (s *Store) Want(key []byte) {
	a := &s.ahead
	if !s.Cold() || len(a.wanted) == maxWanted || s.disk.fileCache.crowded() {
		return
	}
	a.credit = max(a.credit-wantCost, 0)
	if _, asked := a.rows[string(key)]; asked || s.inMemory(key) {
		return
	}
	if a.bytes > maxAheadBytes {
		a.forget()
	}
	if a.rows == nil {
		a.rows = map[string]*fetched{}
	}
	a.rows[string(key)] = nil
	a.bytes += aheadOverhead + len(key)
	a.wanted = append(a.wanted, fetched{key: append([]byte(nil), key...), shape: s.table(key).files.shape})
}

// WantRange says that the first rows of [from, to) will soon be scanned. The next Fetch brings them into the block cache.
func (s *Store) WantRange(from, to []byte, rows int) {
	if a := &s.ahead; s.Cold() && len(a.wanted) < maxWanted && !s.disk.fileCache.crowded() {
		a.wanted = append(a.wanted, fetched{key: bytes.Clone(from), shape: s.table(from).files.shape, end: bytes.Clone(to), rows: rows})
	}
}

func (s *Store) inMemory(key []byte) bool {
	t, hash := s.table(key), xxhash.Sum64(key)
	if t.filter.lacks(hash) || t.active.get(hashOf(key), key) != nil || t.frozen.get(hashOf(key), key) != nil || t.gaps.cover(key) {
		return true
	}
	_, _, cached := s.cache.get(hash, key)
	return cached
}

// readFiles is the last resort of a Get.
func (s *Store) readFiles(t *table, key []byte) (value []byte, ok bool) {
	a := &s.ahead
	if row := a.rows[string(key)]; row != nil {
		return row.value, row.exists
	}
	before := s.reads.total
	value, ok = t.files.get(key)
	a.noteRead(s.reads.total - before)
	return value, ok
}

// Fetch reads wanted rows while the loop goes on. The order is StartFetch, Read, then Finish. Several may overlap.
type Fetch struct {
	store *Store
	epoch int
	rows  []fetched
}

// Wants tells whether StartFetch has anything to do.
func (s *Store) Wants() bool { return len(s.ahead.wanted) > 0 }

// StartFetch takes the rows that were wanted since the last.
func (s *Store) StartFetch() *Fetch {
	f := &Fetch{store: s, epoch: s.ahead.epoch, rows: s.ahead.wanted}
	s.ahead.wanted, s.ahead.credit = nil, max(s.ahead.credit-fetchCost, 0)
	return f
}

// Read reads the rows side by side. Any goroutine may call it, even once the store is closed.
func (f *Fetch) Read() {
	s := f.store
	s.fetching.RLock()
	defer s.fetching.RUnlock()
	var next atomic.Int64
	work := func() {
		tables := fetchedTables{timer: readTimer{opened: time.Now()}}
		defer tables.close()
		for i := next.Add(1); i <= int64(len(f.rows)) && !s.closed.Load(); i = next.Add(1) {
			f.rows[i-1].read(s.disk, &tables)
		}
	}
	if s.disk.repeatable {
		work()
		return
	}
	bounded := func() {
		readers <- struct{}{}
		work()
		<-readers
	}
	var others sync.WaitGroup
	for range min(len(f.rows), readersPerFetch) - 1 {
		others.Go(bounded)
	}
	bounded()
	others.Wait()
}

// fetchedTables are those that one goroutine of a Fetch has open. Its next row often lies in the blocks that its last did.
type fetchedTables struct {
	open  []*files
	timer readTimer
}

func (t *fetchedTables) of(d *disk, r *fetched) *files {
	for _, f := range t.open {
		if f.table == r.key[0] {
			return f
		}
	}
	f := newFiles(d, &t.timer, int(r.key[0]), r.shape)
	t.open = append(t.open, &f)
	return &f
}

func (t *fetchedTables) close() {
	for _, f := range t.open {
		closeAll(f.takeIterators(nil))
	}
	t.open = nil
}

// read leaves a failure for the loop to meet, if it does need the row. It leaves a large row in the block cache.
func (r *fetched) read(d *disk, tables *fetchedTables) {
	defer func() {
		if Recovered(recover()) != nil {
			tables.close()
		}
	}()
	files, before := tables.of(d, r), tables.timer.total
	if r.end != nil {
		files.budget.rows, files.budget.reached = r.rows, nil
		files.scan(r.key, r.end, func(_, _ []byte) bool { return true })
	} else if value, exists := files.get(r.key); len(value) <= maxKeptRow {
		r.value, r.exists, r.known = value, exists, true
	}
	r.took = tables.timer.total - before
}

// Finish hands the rows to the store. It is called on the loop.
func (f *Fetch) Finish() {
	a := &f.store.ahead
	for i := range f.rows {
		row := &f.rows[i]
		a.noteRead(row.took)
		if _, asked := a.rows[string(row.key)]; asked && row.known && f.epoch == a.epoch {
			a.rows[string(row.key)] = row
			a.bytes += len(row.value)
		}
	}
}
