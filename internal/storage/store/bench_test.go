package store

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// One replica at peak takes 3,200 bookings a second, so these counts stand for times.
const (
	bookingsPerWait  = 320_000 // 100 s between a reservation and its settlement
	bookingsPerFlush = 16_000  // 5 s
	bookingsInFlush  = 1_000   // 0.3 s between Freeze and Finish
	bookingsInQueue  = 8       // a few milliseconds
)

const (
	jobs byte = iota + 1
	ready
	idempotency
	expiries
	runs
	deadlines
	trucks
	changes
	records
	heads
	requests
)

// BenchmarkPeak imitates one replica's writes and reads. Run it with -benchtime 1000000x or more:
// no booking is settled before 320,000 have been reserved.
func BenchmarkPeak(b *testing.B) {
	l := newLoad(b)
	l.run(b, func(n uint64) {
		l.reserve(n)
		if n >= bookingsPerWait {
			l.awaitCleaning(n - bookingsPerWait)
		}
	})
}

// BenchmarkPayloads appends 10 kB records that do not compress to 6,000 streams.
func BenchmarkPayloads(b *testing.B) {
	l := newLoad(b)
	l.flushEvery = 3 * bookingsInFlush
	l.run(b, func(n uint64) {
		payload := make([]byte, 10_000)
		_, _ = l.random.Read(payload)
		l.Insert(l.key(records, scramble(n)%6000, n), payload)
	})
}

type load struct {
	*Store
	random     *rand.ChaCha8
	truck      *rand.Zipf
	flushEvery uint64
	buf, end   []byte
}

func newLoad(b *testing.B) *load {
	cache := pebble.NewCache(128 << 20)
	defer cache.Unref()
	s, err := Open(vfs.Default, b.TempDir(), Options{BlockCache: cache})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { s.Close() })
	random := rand.NewChaCha8([32]byte{})
	return &load{Store: s, random: random, truck: rand.NewZipf(rand.New(random), 1.01, 1, 39_999), flushEvery: bookingsPerFlush}
}

// run reports the whole process's costs. It lets compactions finish before each flush, as they
// would at the real pace, so the wall time means little.
func (l *load) run(b *testing.B, step func(n uint64)) {
	var before, after syscall.Rusage
	var flush *Flush
	var slowestSwitch time.Duration
	var steps []time.Duration
	written := make(chan error, 1)
	finish := func() {
		if err := <-written; err != nil {
			b.Fatal(err)
		}
		slowestSwitch = max(slowestSwitch, timed(func() { l.Finish(flush) }))
		flush = nil
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	for n := uint64(1); b.Loop(); n++ {
		steps = append(steps, timed(func() {
			l.Savepoint()
			step(n - 1)
			l.Forget()
		}))
		if n%l.flushEvery == 0 {
			awaitCompactions(l.Store)
			slowestSwitch = max(slowestSwitch, timed(func() { flush = l.Freeze() }))
			go func(f *Flush) { written <- f.Write() }(flush)
		} else if flush != nil && n%l.flushEvery == bookingsInFlush {
			finish()
		}
	}
	if flush != nil {
		finish()
	}
	awaitCompactions(l.Store)
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)

	var loop time.Duration
	for _, d := range steps {
		loop += d
	}
	slices.Sort(steps)
	n := float64(len(steps))
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	b.ReportMetric(float64(cpu)/1e3/n, "cpu-µs/op")
	b.ReportMetric(float64(loop.Microseconds())/n, "loop-µs/op")
	b.ReportMetric(float64(steps[len(steps)*9999/10000].Microseconds()), "p99.99-µs")
	b.ReportMetric(float64(steps[len(steps)-1].Microseconds()), "max-µs")
	b.ReportMetric(float64(slowestSwitch.Microseconds()), "max-switch-µs")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/n, "disk-B/op")
	b.ReportMetric(float64(after.Maxrss>>10), "peak-MiB")
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func (l *load) reserve(n uint64) {
	l.Insert(l.key(jobs, n), l.value(300))
	l.Insert(l.key(ready, n), nil)
	l.Get(l.key(idempotency, scramble(n), n))
	l.Insert(l.key(idempotency, scramble(n), n), l.value(24))
	l.Insert(l.key(expiries, n, scramble(n)), nil)
	if n >= bookingsInQueue {
		l.Get(l.key(jobs, n-bookingsInQueue))
		l.Delete(l.key(jobs, n-bookingsInQueue))
		l.Delete(l.key(ready, n-bookingsInQueue))
	}
	for size := 400; size <= 550; size += 50 {
		l.update(l.key(runs, scramble(n), n), size)
	}
	l.Insert(l.key(deadlines, n+bookingsPerWait, scramble(n)), nil)
	l.update(l.key(trucks, scramble(l.truck.Uint64())), 16)
	l.Insert(l.key(changes, n), l.value(40))
	l.appendRecord(n, 2*n)
	l.answer(n)
	if n%4 == 0 {
		l.peek(ready, 1<<63)
		l.peek(deadlines, n+1)
		l.peek(expiries, 0)
	}
}

func (l *load) awaitCleaning(n uint64) {
	l.Delete(l.key(deadlines, n+bookingsPerWait, scramble(n)))
	for size := 600; size <= 800; size += 100 {
		l.update(l.key(runs, scramble(n), n), size)
	}
	l.appendRecord(n, 2*(n+bookingsPerWait)+1)
}

func (l *load) appendRecord(booking, offset uint64) {
	stream := scramble(booking) % 6000
	l.update(l.key(heads, stream), 24)
	l.Insert(l.key(records, stream, offset), l.value(100))
}

// answer records eight replies in one of 16 sessions, and drops that session's earlier ones.
func (l *load) answer(n uint64) {
	session, first := n%16, n/16*8
	var acknowledged []uint64
	for key := range l.span(requests, []uint64{session, 0}, []uint64{session, first}) {
		acknowledged = append(acknowledged, binary.BigEndian.Uint64(key[len(key)-10:]))
	}
	for _, number := range acknowledged {
		l.Delete(l.key(requests, session, number))
	}
	for i := range uint64(8) {
		l.Insert(l.key(requests, session, first+i), l.value(32))
	}
}

func (l *load) peek(table byte, before uint64) {
	seen := 0
	for range l.span(table, []uint64{0}, []uint64{before}) {
		seen++
		if seen == 4 {
			break
		}
	}
}

func (l *load) span(table byte, from, to []uint64) iter.Seq2[[]byte, []byte] {
	end := l.key(table, to...)
	l.end = append(l.end[:0], end[:len(end)-2]...)
	start := l.key(table, from...)
	return l.Scan(start[:len(start)-2], l.end)
}

func (l *load) update(key []byte, size int) {
	if _, ok := l.Get(key); ok {
		l.Put(key, l.value(size))
	} else {
		l.Insert(key, l.value(size))
	}
}

func (l *load) key(table byte, parts ...uint64) []byte {
	l.buf = append(append(l.buf[:0], table), "tidewell"...)
	for _, part := range parts {
		l.buf = binary.BigEndian.AppendUint64(l.buf, part)
	}
	return append(l.buf, 0, 7)
}

// value is a quarter random bytes, spread through text that every row shares.
func (l *load) value(size int) []byte {
	const text = `{"booking":"","shipper":"","truck":"","pallets":,"step":"reserve`
	v := make([]byte, size)
	for i := 0; i < size; i += 32 {
		if copy(v[i:], text[i%64:][:32]) >= 8 {
			binary.LittleEndian.PutUint64(v[i:], l.random.Uint64())
		}
	}
	return v
}

func scramble(n uint64) uint64 { return (n + 1) * 0x9E3779B97F4A7C15 }

func awaitCompactions(s *Store) {
	for s.disk.scheduler.awaitCompaction() {
	}
}

// BenchmarkReadsOfFiles has every block cached, so that what the store adds to a read weighs the most.
func BenchmarkReadsOfFiles(b *testing.B) {
	const rows = 100_000
	s := NewMemory()
	defer s.Close()
	for i := range rows {
		s.Put(numbered(i), make([]byte, 50))
	}
	f := s.Freeze()
	must(f.Write())
	s.Finish(f)
	files := &s.table(numbered(0)).files
	b.Run("get", func(b *testing.B) {
		for n := uint64(0); b.Loop(); n++ {
			files.get(numbered(int(scramble(n) % rows)))
			files.takeDiskTime()
		}
	})
	b.Run("scan of 100", func(b *testing.B) {
		for n := uint64(0); b.Loop(); n++ {
			from := int(scramble(n) % (rows - 100))
			files.scan(numbered(from), numbered(from+100), func(_, _ []byte) bool { return true })
		}
	})
}
