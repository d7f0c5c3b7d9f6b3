package hosting

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/base/slow"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/storage/store"
	"keelson.dev/keelson/internal/wire/transport"
)

// planted is how long each planted delay lasts: enough for a warning, and too little for an election.
const planted = warnTime + 20*time.Millisecond

// mostKeys take many full entries, which wait for each other to be applied.
const mostKeys = 32 << 10

// group is a partition's replicas in one process, with disks and connections that a test can slow down.
type group struct {
	t        *testing.T
	replicas []*Hosted
	// slowDisk picks the operations that are delayed, and slowLinks delays all messages.
	slowDisk  atomic.Pointer[func(errorfs.Op) bool]
	slowLinks atomic.Bool
	answers   chan struct{}
	commands  uint64
	keyPrefix string

	mu  sync.Mutex
	log bytes.Buffer
}

func startGroup(t *testing.T, size, flushBytes int) *group {
	return startGroupOver(t, size, flushBytes, (*group).dial)
}

func startGroupOver(t *testing.T, size, flushBytes int, connect func(g *group, from, to uint32) (*transport.Conn, error), tunes ...func(*Config)) *group {
	g := &group{t: t, answers: make(chan struct{}, mostKeys)}
	init, nodes := new(api.Init), []uint32{1, 2, 3}[:size]
	for _, node := range nodes {
		init.Addrs = append(init.Addrs, fmt.Sprint("node:", node))
	}
	init.Partitions, init.Replicas = 1, uint32(size)
	layout, err := directory.Plan(init)
	if err != nil {
		t.Fatal(err)
	}
	noCache := pebble.NewCache(0)
	t.Cleanup(noCache.Unref)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, node := range nodes {
		cfg := replica.Config{
			Group: 1, Node: node, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(g.delayDisk)), Dir: "data", FlushBytes: flushBytes,
			Logger: slog.New(slog.NewTextHandler(g, &slog.HandlerOptions{Level: slog.LevelDebug})), Store: store.Options{BlockCache: noCache},
		}
		if err := replica.Found(cfg.FS, cfg.Dir, node, nodes, format.Newest); err != nil {
			t.Fatal(err)
		}
		dial := func(_ context.Context, to uint32) (*transport.Conn, error) { return connect(g, node, to) }
		hosting := Config{Replica: cfg, Now: time.Now, Waiting: new(WaitingBudget), DialPeer: dial, Gateway: gateway.New(node, layout, nil)}
		for _, tune := range tunes {
			tune(&hosting)
		}
		own := proto.CloneOf(layout)
		own.Partitions[0].Id = hosting.Replica.Group
		h := Start(hosting, own)
		t.Cleanup(h.Close)
		g.replicas = append(g.replicas, h)
	}
	t.Cleanup(func() { g.slowDisk.Store(nil) })
	return g
}

func (g *group) delayDisk(op errorfs.Op) error {
	if picks := g.slowDisk.Load(); picks != nil && (*picks)(op) {
		time.Sleep(planted)
	}
	return nil
}

func (g *group) slowDown(suffix string, kinds ...errorfs.OpKind) {
	picks := func(op errorfs.Op) bool { return slices.Contains(kinds, op.Kind) && strings.HasSuffix(op.Path, suffix) }
	g.slowDisk.Store(&picks)
}

func (g *group) dial(from, to uint32) (*transport.Conn, error) {
	g.mu.Lock()
	peer := g.replicas[to-1]
	g.mu.Unlock()
	near, nearEnd := transport.Pipe()
	far, farEnd := transport.Pipe()
	go g.carry(nearEnd, farEnd)
	go g.carry(farEnd, nearEnd)
	if err := peer.ServePeer(from, func() (*transport.Conn, error) { return far, nil }); err != nil {
		go near.Close()
		return nil, err
	}
	return near, nil
}

func (g *group) carry(from, to *transport.Conn) {
	defer to.Close()
	for {
		messages, err := receiveFromPeer(from)
		if err != nil {
			return
		}
		if g.slowLinks.Load() {
			time.Sleep(planted / 2)
		}
		for _, m := range messages {
			_ = to.Send(m) // Raft makes up for a loss.
		}
	}
}

func (g *group) Write(line []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.log.Write(line)
}

func (g *group) Answer(answers []*api.Answer) {
	for range answers {
		select {
		case g.answers <- struct{}{}:
		default:
		}
	}
}

func (g *group) leader() *Hosted {
	for ; ; time.Sleep(time.Millisecond) {
		for _, h := range g.replicas {
			if h.Vitals(g.t.Context()).Backlog != nil {
				return h
			}
		}
	}
}

// put writes so many keys with one command each, and has the leader's loop do something more in the turn that takes them.
func (g *group) put(keys, valueBytes int, meanwhile func()) {
	var requests []*partition.Request
	for key := range keys {
		g.commands++
		cmd := &api.Command{
			Namespace: "test",
			Id:        &api.RequestId{Session: make([]byte, api.SessionBytes), Number: g.commands, DoneBelow: g.commands, FirstSentMs: time.Now().UnixMilli()},
			Effects:   []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: fmt.Sprint(g.keyPrefix, "key", key), Value: make([]byte, valueBytes)}}}},
		}
		if err := cmd.Address(nil); err != nil {
			g.t.Fatal(err)
		}
		requests = append(requests, partition.Decode(g, &api.Call{Tag: g.commands, Command: api.Encode(cmd)}))
	}
	_ = g.leader().call(g.t.Context(), func(l *loop) {
		for _, r := range requests {
			l.partition.Submit(r)
		}
		if meanwhile != nil {
			meanwhile()
		}
	})
	for range keys {
		select {
		case <-g.answers:
		case <-time.After(5 * time.Second): // A leader that is deposed answers nothing.
			return
		}
	}
}

// blames tells whether an entry has been counted under the cause, and logged with it.
func (g *group) blames(cause slow.Cause) bool {
	counted := g.leader().Vitals(g.t.Context()).Slow[cause].Entries > 0
	g.mu.Lock()
	defer g.mu.Unlock()
	return counted && strings.Contains(g.log.String(), fmt.Sprintf(" cause=%v ", cause))
}

// busyFor repeats some work until the calling thread has had a core for so long.
func busyFor(d time.Duration, work func()) {
	for began := threadUsage(0).cpu; threadUsage(0).cpu-began < d; {
		for range 100 {
			work()
		}
	}
}

func touchNewPages() {
	memory, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(err)
	}
	for i := 0; i < len(memory); i += 4096 {
		memory[i] = 1
	}
	_ = unix.Munmap(memory)
}

// On a crowded machine the wait for a core may rightly outweigh what was planted, so each cause is planted until it is named.
func TestEachCauseOfASlowEntryIsNamed(t *testing.T) {
	for _, c := range []struct {
		cause                slow.Cause
		replicas, flushBytes int
		plant                func(g *group)
	}{
		{cause: slow.Disk, plant: func(g *group) {
			g.slowDown(".segment", errorfs.OpFileSyncData)
			g.put(1, 1, nil)
		}},
		{cause: slow.FollowerDisk, replicas: 3, plant: func(g *group) {
			g.slowDown(".segment", errorfs.OpFileSyncData)
			g.put(1, 1, nil)
		}},
		{cause: slow.Network, replicas: 3, plant: func(g *group) {
			g.slowLinks.Store(true)
			g.put(1, 1, nil)
		}},
		{cause: slow.Follower, replicas: 3, plant: func(g *group) {
			var stalled sync.WaitGroup
			for _, h := range g.replicas {
				if l, _ := h.current(); l != nil && h != g.leader() {
					stalled.Add(1)
					l.post(func() { stalled.Done(); time.Sleep(planted) })
				}
			}
			stalled.Wait()
			g.put(1, 1, nil)
		}},
		{cause: slow.Compaction, flushBytes: 4 << 10, plant: func(g *group) {
			g.slowDown(".sst", errorfs.OpCreate)
			g.put(1, 16<<10, nil)
		}},
		{cause: slow.Reads, flushBytes: 4 << 10, plant: func(g *group) {
			g.slowDisk.Store(nil)
			g.keyPrefix = fmt.Sprint(g.commands) // A key that is used again stays in memory.
			g.put(32, 1<<10, nil)
			for v := g.leader().Vitals(g.t.Context()); v.Flushed < v.Applied; v = g.leader().Vitals(g.t.Context()) {
				time.Sleep(time.Millisecond)
			}
			g.slowDown(".sst", errorfs.OpFileReadAt)
			g.put(1, 1, nil)
		}},
		{cause: slow.Apply, plant: func(g *group) { g.put(mostKeys, 1, nil) }},
		{cause: slow.Loop, plant: func(g *group) {
			g.put(1, 1, func() { busyFor(planted, func() { _ = sha256.Sum256(make([]byte, 4096)) }) })
		}},
		{cause: slow.PageFaults, plant: func(g *group) { g.put(1, 1, func() { busyFor(planted, touchNewPages) }) }},
		{cause: slow.Scheduler, plant: func(g *group) { g.put(1, 1, func() { time.Sleep(planted) }) }},
		{cause: slow.Collector, plant: func(g *group) {
			type link struct{ next *link }
			var chain *link
			for range 1 << 22 {
				chain = &link{chain}
			}
			g.put(1, 1, runtime.GC)
			runtime.KeepAlive(chain)
		}},
	} {
		t.Run(c.cause.String(), func(t *testing.T) {
			g := startGroup(t, cmp.Or(c.replicas, 1), c.flushBytes)
			g.put(1, 1, nil)
			for tries := 0; tries == 0 || !g.blames(c.cause); tries++ {
				if tries == 200 {
					t.Fatalf("it was never named, and the slow entries were counted as %v", g.leader().Vitals(t.Context()).Slow)
				}
				c.plant(g)
			}
			if testing.Verbose() {
				t.Log(g.leader().Vitals(t.Context()).Slow)
			}
		})
	}
}
