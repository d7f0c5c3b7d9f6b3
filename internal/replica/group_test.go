package replica_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/lab/sim"
	"keelson.dev/keelson/internal/raftlog"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/store"
)

const (
	dataDir     = "data"
	reopenDelay = 200 * time.Millisecond
	// patience is virtual time, and far more than any recovery should take.
	patience = time.Minute
	// maxNodes leaves room to move to.
	maxNodes = 7
)

// group is one Raft group in a simulated world. Whatever a test does to it,
// every Apply, Lead and Barrier is checked against the one true history.
type group struct {
	*sim.World
	t     *testing.T
	ids   []uint32 // the nodes on which it should be
	procs map[uint32]*proc
	tune  func(*replica.Config)
	trace bytes.Buffer // printed on failure

	placement *replica.Placement            // the newest
	told      map[uint32]*replica.Placement // what each node knows

	history  []applied         // every proposal that any replica has applied
	proposed []time.Duration   // the true time of each proposal, by its number
	refused  map[uint64]bool   // proposals that must never apply
	leaders  map[uint64]uint32 // by term
	acked    int               // the length of the history that some proposer has seen applied
	barriers int
	padding  int
	losses   []loss
}

type applied struct {
	index, number uint64
	at            replica.Stamp
}

func newGroup(t *testing.T, seed uint64, size int, tune ...func(*replica.Config)) *group {
	cryptotest.SetGlobalRandom(t, seed)
	g := &group{
		World: sim.New(seed, maxNodes), t: t, padding: 200, told: map[uint32]*replica.Placement{},
		procs: map[uint32]*proc{}, refused: map[uint64]bool{}, leaders: map[uint64]uint32{},
	}
	g.tune = func(cfg *replica.Config) {
		for _, f := range tune {
			f(cfg)
		}
	}
	for id := range uint32(size) {
		g.ids = append(g.ids, id+1)
	}
	t.Cleanup(func() {
		if t.Failed() {
			lines := strings.Split(g.trace.String(), "\n")
			t.Logf("seed %d:\n%s\n%s", seed, strings.Join(lines[max(0, len(lines)-200):], "\n"), g.describe())
		}
		g.kill(g.running()...)
	})
	g.placement = &replica.Placement{Nodes: g.ids}
	for _, id := range g.ids {
		g.told[id] = g.placement
		if err := replica.Found(g.Node(id).Disk(), dataDir, id, g.ids); err != nil {
			t.Fatal(err)
		}
	}
	g.start(g.ids...)
	return g
}

// smallLog makes flushes and truncation common.
func smallLog(cfg *replica.Config) { cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 32<<10 }

func repeatable(cfg *replica.Config) { cfg.Store.Repeatable = true }

func (g *group) note(format string, args ...any) {
	fmt.Fprintf(&g.trace, "%12v %s\n", g.Now(), fmt.Sprintf(format, args...))
}

func (g *group) running() []uint32 { return slices.Sorted(maps.Keys(g.procs)) }

func (g *group) describe() (s string) {
	for _, id := range g.running() {
		s += fmt.Sprintf("node %d: %+v\n", id, g.status(id))
	}
	return s
}

// hosts reports whether the node believes that it should run a replica.
func (g *group) hosts(id uint32) bool {
	return slices.Contains(g.told[id].GetNodes(), id) || slices.Contains(g.told[id].GetLeaving(), id)
}

// start starts those of the nodes that are down, and host the group.
func (g *group) start(ids ...uint32) {
	for _, id := range ids {
		if g.Node(id).Process() == nil && g.hosts(id) {
			g.note("start %d", id)
			g.Node(id).Start(func(p *sim.Process) sim.Program { return newProc(g, id, p) })
		}
	}
}

func (g *group) kill(ids ...uint32) {
	for _, id := range ids {
		g.note("kill %d", id)
		g.Node(id).Kill()
	}
}

func (g *group) powerCut(ids ...uint32) {
	for _, id := range ids {
		g.note("power cut %d", id)
		g.Node(id).PowerCut()
	}
}

func (g *group) status(id uint32) replica.Status {
	if p := g.procs[id]; p != nil && p.r != nil {
		return p.r.Status()
	} else if p != nil && p.err != nil {
		return replica.Status{Role: replica.RoleStopped, Waiting: p.err.Error()}
	}
	return replica.Status{}
}

func (g *group) others(not ...uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(g.ids), func(id uint32) bool { return slices.Contains(not, id) })
}

// await returns how long it took.
func (g *group) await(what string, done func() bool) time.Duration {
	g.t.Helper()
	start := g.Now()
	if !g.RunUntil(patience, done) {
		g.t.Fatalf("still waiting for %s after %v", what, patience)
	}
	return g.Now() - start
}

// leading returns the one of the nodes that leads the highest term, or 0.
func (g *group) leading(among ...uint32) (leader uint32) {
	for _, id := range among {
		if p := g.procs[id]; p != nil && p.leading && (leader == 0 || p.term > g.procs[leader].term) {
			leader = id
		}
	}
	return leader
}

func (g *group) awaitLeader(among ...uint32) uint32 {
	g.t.Helper()
	g.await("a leader", func() bool { return g.leading(among...) != 0 })
	return g.leading(among...)
}

// write gets n proposals acknowledged, one after the other.
func (g *group) write(n int) {
	g.t.Helper()
	for deadline := g.Now() + patience; n > 0; {
		if g.Now() > deadline {
			g.t.Fatalf("%d writes are still not acknowledged", n)
		}
		p, before := g.procs[g.awaitLeader(g.running()...)], g.acked
		p.Do(p.propose)
		if g.RunUntil(time.Second, func() bool { return g.acked > before }) {
			n, deadline = n-1, g.Now()+patience
		}
	}
}

// load makes every replica that thinks it leads propose and read, until stop is called.
func (g *group) load(gap time.Duration) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		for _, id := range g.running() {
			if p := g.procs[id]; p.leading {
				p.Do(p.propose)
				p.Do(p.read)
			}
		}
		if !stopped {
			g.After(g.Draw(sim.Span{Max: 2 * gap}), next)
		}
	}
	next()
	return func() { stopped = true }
}

// settle waits until every node is a voter that has applied everything, and checks all their rows.
func (g *group) settle() {
	g.t.Helper()
	all := func(ok func(*proc) bool) bool {
		return !slices.ContainsFunc(g.ids, func(id uint32) bool { return g.procs[id] == nil || !ok(g.procs[id]) })
	}
	g.await("every replica to be whole", func() bool {
		return g.leading(g.ids...) != 0 &&
			all(func(p *proc) bool { return p.r != nil && p.r.Serving() && p.count == len(g.history) }) &&
			all(func(p *proc) bool { return len(p.r.Status().Members) == len(g.ids) }) &&
			all((*proc).checkRows)
	})
}

// noProgress checks that for a good while, under load, nothing is acknowledged or read.
func (g *group) noProgress() {
	g.t.Helper()
	acked, barriers, stop := g.acked, g.barriers, g.load(50*time.Millisecond)
	g.Run(20 * time.Second)
	stop()
	if g.acked != acked || g.barriers != barriers {
		g.t.Fatalf("%d writes and %d reads got through", g.acked-acked, g.barriers-barriers)
	}
}

// watch shows f every message, and loses those for which it returns true.
func (g *group) watch(f func(from, to uint32, m *replicapb.Message) bool) {
	g.Net.Drop = func(from, to uint32, message any) bool { return f(from, to, message.(sim.Envelope).Open()) }
}

// proc is a node's program: a replica, and its Machine, which keeps a row for each proposal.
type proc struct {
	*sim.Process
	g   *group
	id  uint32
	r   *replica.Replica
	err error // why it last stopped, or failed to open

	working int  // Host.Go work that has not finished
	offLoop bool // some of it is running
	store   *store.Store
	count   int // rows
	loads   int
	leading bool
	term    uint64
	mine    map[uint64]uint64 // the numbers of its proposals, by index

	skewed      bool // applies wrongly, as a bug would
	holdFlushes bool // no flush finishes
}

type host struct {
	sim.Host
	p *proc
}

func (h host) Go(work, done func()) {
	p, held := h.p, false
	var finish func()
	finish = func() {
		if held && p.holdFlushes {
			p.After(time.Millisecond, finish)
		} else {
			done()
		}
	}
	p.working++
	h.Host.Go(func() {
		if p.holdFlushes {
			p.OnDisk(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && !strings.Contains(op.Path, "/log/") {
					held = true
				}
				return nil
			})
			defer p.OnDisk(nil)
		}
		p.offLoop = true
		work()
		p.offLoop = false
		p.working--
	}, finish)
}

func newProc(g *group, id uint32, process *sim.Process) *proc {
	p := &proc{Process: process, g: g, id: id}
	g.procs[id] = p
	p.open()
	p.After(g.Draw(sim.Span{Max: replica.TickInterval}), func() {
		p.Every(replica.TickInterval, func() {
			if p.r != nil {
				p.r.Tick()
			}
		})
	})
	return p
}

func (p *proc) open() {
	h := host{sim.Host{Process: p.Process}, p}
	cfg := replica.Config{
		Node: p.id, FS: p.FS, Dir: dataDir, Placement: p.g.told[p.id], Witness: h,
		Logger: slog.New(tracer{p}), Log: raftlog.Options{SegmentBytes: 64 << 10, CacheBytes: 8 << 10},
	}
	p.g.tune(&cfg)
	r, err := replica.Open(cfg, h, p)
	p.r = r
	if err != nil {
		p.err = err
		p.g.note("node %d cannot open: %v", p.id, err)
		p.After(reopenDelay, p.open)
	}
}

func (p *proc) Receive(from uint32, message any) {
	if p.r != nil {
		p.r.Receive(from, message.(sim.Envelope).Open())
	}
}

func (p *proc) Unreachable(node uint32) {
	if p.r != nil {
		p.r.Unreachable(node)
	}
}

func (p *proc) Advance() {
	if p.r == nil {
		return
	}
	if err := p.r.Advance(); err != nil && p.working == 0 {
		_ = p.r.Close() // a failed disk may fail again
		p.r, p.err = nil, err
		p.After(reopenDelay, p.open)
	} else if p.r.Pending() {
		p.After(10*time.Microsecond, func() {})
	}
}

func (p *proc) Stop() {
	delete(p.g.procs, p.id)
	if p.r != nil {
		_ = p.r.Close() // on a disk that nobody will read
	}
}

func (p *proc) propose() {
	if !p.leading {
		return
	}
	g := p.g
	number := uint64(len(g.proposed))
	g.proposed = append(g.proposed, g.Now())
	index, err := p.r.Propose(payload(number, g.padding))
	if err != nil {
		g.refused[number] = true
	} else {
		p.mine[index] = number
	}
}

// payload does not compress.
func payload(number uint64, padding int) []byte {
	data := binary.BigEndian.AppendUint64(nil, number)
	for x := number; len(data) < 8+padding; {
		x = x*6364136223846793005 + 1442695040888963407
		data = binary.BigEndian.AppendUint32(data, uint32(x>>32))
	}
	return data
}

func (p *proc) read() {
	if !p.leading {
		return
	}
	before := len(p.g.history)
	p.r.Barrier(func(err error) {
		if err == nil {
			p.g.barriers++
			p.require(p.count >= before, "a barrier passed with %d of %d writes applied", p.count, before)
		}
	})
}

func (p *proc) require(ok bool, format string, args ...any) {
	if !ok {
		p.g.t.Fatalf("at %v on node %d: %s", p.g.Now(), p.id, fmt.Sprintf(format, args...))
	}
}

var countKey = []byte("\x01count\xff\xff")

func rowKey(n int) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{2}, uint64(n)), 0xff, 0xff)
}

func (p *proc) Load(s *store.Store) {
	p.require(!p.leading, "loaded a state while leading")
	p.store, p.count = s, 0
	p.loads++
	if value, ok := s.Get(countKey); ok {
		p.count = int(binary.BigEndian.Uint64(value))
	}
}

func (p *proc) Apply(index uint64, at replica.Stamp, data []byte) {
	g, entry := p.g, applied{index, binary.BigEndian.Uint64(data), at}
	if g.isLost(p.id, index) {
		return
	}
	if p.count == len(g.history) {
		p.checkNew(entry)
		g.history = append(g.history, entry)
	}
	p.require(g.history[p.count] == entry, "write %d is %+v here and %+v elsewhere", p.count, entry, g.history[p.count])
	p.store.Insert(rowKey(p.count), data)
	p.count++
	p.store.Put(countKey, binary.BigEndian.AppendUint64(nil, uint64(p.count)))
	if p.skewed {
		p.store.Put([]byte("\x03oops\xff\xff"), nil)
	}
	if number, ok := p.mine[index]; ok {
		p.require(number == entry.number, "index %d was promised to proposal %d and went to %d", index, number, entry.number)
		delete(p.mine, index)
		g.acked = p.count
	}
}

func (p *proc) checkNew(e applied) {
	g := p.g
	p.require(!g.refused[e.number], "proposal %d was refused, and applied", e.number)
	trueTime := sim.Epoch.Add(g.proposed[e.number]).UnixMicro()
	p.require(e.at.Time <= trueTime, "a stamp is %d µs ahead of the true time", e.at.Time-trueTime)
	if len(g.history) == 0 {
		return
	}
	last := g.history[len(g.history)-1]
	p.require(e.index > last.index && e.number > last.number, "%+v follows %+v", e, last)
	p.require(e.at.Time >= last.at.Time && e.at.Steady >= last.at.Steady, "time went back from %+v to %+v", last.at, e.at)
	passed := (g.proposed[e.number] - g.proposed[last.number]).Microseconds()
	p.require(e.at.Steady-last.at.Steady <= passed, "steady time gained %d µs in %d µs", e.at.Steady-last.at.Steady, passed)
}

func (p *proc) Leap(uint64) {}

func (p *proc) Lead(leading bool) {
	p.require(leading != p.leading, "Lead(%v) came twice", leading)
	p.leading, p.mine = leading, map[uint64]uint64{}
	if leading {
		p.term = p.r.Now().Term
		other, ok := p.g.leaders[p.term]
		p.require(!ok || other == p.id, "node %d led term %d too", other, p.term)
		p.g.leaders[p.term] = p.id
	}
}

// checkRows is false if it meets damage, which it reports to the replica.
func (p *proc) checkRows() (ok bool) {
	defer func() {
		if recovered := recover(); recovered != nil {
			p.Do(func() { p.r.Fail(recovered.(store.Failure)) })
		}
	}()
	n := 0
	for _, value := range p.store.Scan([]byte{2}, []byte{3}) {
		p.require(bytes.Equal(value, payload(p.g.history[n].number, len(value)-8)), "row %d is wrong", n)
		n++
	}
	p.require(n == p.count, "has %d rows of %d", n, p.count)
	return true
}

// tracer writes a replica's log to the group's trace.
type tracer struct{ p *proc }

func (tracer) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (t tracer) WithAttrs([]slog.Attr) slog.Handler             { return t }
func (t tracer) WithGroup(string) slog.Handler                  { return t }

func (t tracer) Handle(_ context.Context, r slog.Record) error {
	line := r.Message
	r.Attrs(func(a slog.Attr) bool { line += " " + a.String(); return true })
	t.p.g.note("  node %d: %s", t.p.id, line)
	return nil
}
