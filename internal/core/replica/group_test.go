package replica_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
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
	*virtual.World
	t     *testing.T
	ids   []uint32 // the nodes on which it should be
	procs map[uint32]*proc
	tune  func(*replica.Config)
	trace bytes.Buffer // printed on failure

	placement *replica.Placement            // the newest
	told      map[uint32]*replica.Placement // what each node knows
	refusals  map[uint32]replica.Refusals   // likewise

	history  []applied         // every proposal that any replica has applied
	proposed []time.Duration   // the true time of each proposal, by its number
	refused  map[uint64]bool   // proposals that must never apply
	leaders  map[uint64]uint32 // by term
	acked    int               // the length of the history that some proposer has seen applied
	barriers int
	padding  int
	losses   []loss
	givenUp  map[uint32]uint64 // by node: a member whose history a vouch has given up

	// room, unless it is nil, gives how much of a snapshot a node may fetch.
	room func(node uint32) int64
	// full is a node whose disk is then in the worst shortage, or 0.
	full      uint32
	executors map[uint64][]uint32 // by index

	readmitsNobody bool
	overtaken      bool // what heirs are told
}

type applied struct {
	index, number uint64
	at            replica.Stamp
}

// newGroup founds most groups in the newest format. Those of every fourth seed wait for their raise.
func newGroup(t *testing.T, seed uint64, size int, tune ...func(*replica.Config)) *group {
	if seed%4 == 0 {
		return newGroupIn(format.Oldest, t, seed, size, tune...)
	}
	return newGroupIn(format.Newest, t, seed, size, tune...)
}

func newGroupIn(founding uint32, t *testing.T, seed uint64, size int, tune ...func(*replica.Config)) *group {
	cryptotest.SetGlobalRandom(t, seed)
	g := &group{
		World: virtual.New(seed, maxNodes), t: t, padding: 200, told: map[uint32]*replica.Placement{}, executors: map[uint64][]uint32{},
		procs: map[uint32]*proc{}, refused: map[uint64]bool{}, leaders: map[uint64]uint32{}, refusals: map[uint32]replica.Refusals{},
	}
	g.tune = func(cfg *replica.Config) {
		cfg.OldLogTime = 5 * time.Second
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
		if err := replica.Found(g.Node(id).Disk(), dataDir, id, g.ids, founding); err != nil {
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
			g.Node(id).Start(func(p *virtual.Process) virtual.Program { return newProc(g, id, p) })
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
			g.After(g.Draw(virtual.Span{Max: 2 * gap}), next)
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
	g.Net.Drop = func(from, to uint32, message any) bool { return f(from, to, message.(virtual.Envelope).Open()) }
}

func (g *group) requireWaiting(id uint32, words string) {
	g.t.Helper()
	if s := g.status(id); !strings.Contains(s.Waiting, words) {
		g.t.Fatalf("node %d says %q, and not %q", id, s.Waiting, words)
	}
}

func (g *group) isFounder(id uint32) bool { return g.status(id).Member>>32 == 1 }

func (g *group) requireFounder(ids ...uint32) {
	g.t.Helper()
	for _, id := range ids {
		if !g.isFounder(id) {
			g.t.Fatalf("node %d was rebuilt without need", id)
		}
	}
}

func (g *group) files(id uint32, part string) []string {
	return slices.DeleteFunc(g.Node(id).Files(dataDir), func(path string) bool { return !strings.Contains(path, part) })
}

// deliver hands a node a message, past the network. It passes for one from the sender's latest incarnation, or Raft would never see it.
func (g *group) deliver(from, to uint32, m *replicapb.Message) {
	if m.Raft != nil {
		m.Raft.FromIncarnation = g.procs[to].r.IncarnationOf(m.Raft.From)
	}
	g.procs[to].Do(func() { g.procs[to].r.Receive(from, m) })
}

// raftType is zero, a type that never travels, for a message that is not Raft's.
func raftType(m *replicapb.Message) raftpb.MessageType { return raftpb.MessageType(m.Raft.GetType()) }

// newProposal numbers a proposal, and notes the true time at which it is made.
func (g *group) newProposal() (number uint64) {
	g.proposed = append(g.proposed, g.Now())
	return uint64(len(g.proposed) - 1)
}
