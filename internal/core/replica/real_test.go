package replica_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/store"
)

var trio = []uint32{1, 2, 3}

// realGroup runs three replicas as a node does: real goroutines, clocks and files.
type realGroup struct {
	tb    testing.TB
	cfg   replica.Config
	began time.Time
	loops [4]atomic.Pointer[loop] // by node
	// tune, if set, finishes each replica's Config.
	tune func(*replica.Config)
}

// loop is the Host and the Machine of one replica.
type loop struct {
	g       *realGroup
	id      uint32
	r       *replica.Replica
	inbox   chan func()
	work    sync.WaitGroup
	stop    func()
	store   *store.Store
	leading bool
	applied map[uint64]func() // by index
}

func newRealGroup(tb testing.TB, cfg replica.Config) *realGroup {
	g := &realGroup{tb: tb, cfg: cfg, began: time.Now()}
	g.found()
	return g
}

func (g *realGroup) found() {
	for _, id := range trio {
		dir := fmt.Sprint(g.cfg.Dir, "/", id)
		if err := replica.Found(g.cfg.FS, dir, id, trio, format.Oldest); err != nil {
			g.tb.Fatal(err)
		}
		g.start(id, dir)
	}
}

func (g *realGroup) start(id uint32, dir string) {
	l := &loop{g: g, id: id, inbox: make(chan func(), 4096)}
	cfg := g.cfg
	cfg.Node, cfg.Dir, cfg.Placement = id, dir, &replica.Placement{Nodes: trio}
	if g.tune != nil {
		g.tune(&cfg)
	}
	var err error
	if l.r, err = replica.Open(cfg, l, l); err != nil {
		g.tb.Fatal(err)
	}
	g.loops[id].Store(l)
	quit, ended := make(chan struct{}), make(chan struct{})
	l.stop = sync.OnceFunc(func() { close(quit); <-ended })
	g.tb.Cleanup(l.stop)
	go func() {
		defer close(ended)
		l.run(quit)
		l.g.loops[id].Store(nil)
		l.work.Wait()
		if err := l.r.Close(); err != nil {
			g.tb.Error(err)
		}
	}()
}

func (l *loop) run(quit chan struct{}) {
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	for {
		if !l.r.Pending() {
			select {
			case f := <-l.inbox:
				f()
			case <-ticker.C:
				l.r.Tick()
			case <-quit:
				return
			}
		}
		for range len(l.inbox) {
			(<-l.inbox)()
		}
		if err := l.r.Advance(); err != nil {
			l.g.tb.Error(err)
		}
	}
}

// await polls a condition on the loop.
func (l *loop) await(done func() bool) {
	for answer := make(chan bool); ; time.Sleep(replica.TickInterval) {
		l.inbox <- func() { answer <- done() }
		if <-answer {
			return
		}
	}
}

func (l *loop) Wall() time.Time     { return time.Now() }
func (l *loop) Mono() time.Duration { return time.Since(l.g.began) }

func (l *loop) Go(work, done func()) { l.work.Go(func() { work(); l.inbox <- done }) }

func (l *loop) Send(to uint32, m *replicapb.Message) {
	bytes, _ := m.MarshalVT()
	m = new(replicapb.Message)
	_ = m.UnmarshalVTUnsafe(bytes)
	// It is lossy, and leaves room for the ends of work.
	if peer := l.g.loops[to].Load(); peer != nil && len(peer.inbox) < cap(peer.inbox)/2 {
		peer.inbox <- func() { peer.r.Receive(l.id, m) }
	}
}

func (l *loop) Load(s *store.Store, _ uint32) { l.store = s }
func (l *loop) Foresee([]byte) [][]byte       { return nil }
func (l *loop) ForeseeNext([][]byte)          {}
func (l *loop) Recap() []byte                 { return nil }
func (l *loop) Skip(_, _ uint64, _ []byte)    {}
func (l *loop) Leap(uint64)                   {}
func (l *loop) Lead(leading bool)             { l.leading, l.applied = leading, map[uint64]func(){} }

func (l *loop) Apply(index uint64, _ replica.Stamp, data []byte) {
	l.store.Put(rowKey(int(index%1000)), data[:100])
	if f := l.applied[index]; f != nil {
		delete(l.applied, index)
		f()
	}
}

// propose is lost unless this replica leads.
func (l *loop) propose(data []byte, applied func()) {
	l.inbox <- func() {
		if index, err := l.r.Propose(data); err == nil {
			l.applied[index] = applied
		}
	}
}

// This is for the race detector: work really overlaps the loop here.
func TestRebuildOnRealFilesAndGoroutines(t *testing.T) {
	cfg := replica.Config{FS: vfs.Default, Dir: t.TempDir()}
	smallLog(&cfg)
	g := newRealGroup(t, cfg)
	reach := func(id uint32, index uint64) {
		l := g.loops[id].Load()
		l.await(func() bool {
			for _, id := range trio[:2] {
				for range 10 {
					g.loops[id].Load().propose(payload(0, 1000), nil)
				}
			}
			if l.leading && id == 3 {
				l.r.HandOver()
			}
			return l.r.Serving() && l.r.Applied() > index
		})
	}
	reach(3, 200)
	g.loops[3].Load().stop()
	g.start(3, cfg.Dir+"/empty")
	reach(3, 600)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEntry commits 10 kB entries at a steady 1,000 a second, on three replicas that share one disk.
func BenchmarkEntry(b *testing.B) {
	g := newRealGroup(b, replica.Config{FS: vfs.Default, Dir: b.TempDir()})
	leader, data := g.loops[1].Load(), payload(0, 10_000)
	leader.await(func() bool { return leader.leading })
	var latencies []time.Duration
	n, start, cpu := 0, time.Now(), cpuTime()
	for ; b.Loop(); n++ {
		time.Sleep(time.Until(start.Add(time.Duration(n) * time.Millisecond)))
		sent := time.Now()
		leader.propose(data, func() { latencies = append(latencies, time.Since(sent)) })
	}
	leader.await(func() bool { return len(latencies) == n })
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(n), "cpu-µs/entry")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[n/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[n*99/100].Microseconds()), "p99-µs")
}

// BenchmarkIdle runs 333 idle groups of three, each replica with a goroutine and a ticker of its own.
func BenchmarkIdle(b *testing.B) {
	for range 333 {
		newRealGroup(b, replica.Config{FS: vfs.NewMem(), Dir: dataDir})
	}
	time.Sleep(2 * time.Second) // for the elections
	start, cpu := time.Now(), cpuTime()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric((cpuTime()-cpu).Seconds()/time.Since(start).Seconds(), "cores")
}
