package detour

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const far = 9

// network says which ways lead to the far node. On the others, everything vanishes.
type network struct {
	*Table
	mu    sync.Mutex
	open  map[uint32]bool
	pings int
}

func newNetwork(t *testing.T, open ...uint32) *network {
	n := new(network)
	n.set(open...)
	n.Table = New(t.Context(), Config{
		Helpers: func(uint32) []uint32 { return []uint32{1, 2} }, Logger: slog.New(slog.DiscardHandler),
		Ping: func(ctx context.Context, _ uint32, way Way) error {
			n.mu.Lock()
			n.pings++
			n.mu.Unlock()
			return n.travel(ctx, way)
		},
	})
	t.Cleanup(n.Wait)
	return n
}

func (n *network) set(open ...uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open = map[uint32]bool{}
	for _, via := range open {
		n.open[via] = true
	}
}

func (n *network) travel(ctx context.Context, way Way) error {
	n.mu.Lock()
	open := n.open[way.Via]
	n.mu.Unlock()
	if !open {
		<-ctx.Done()
	}
	time.Sleep(time.Millisecond)
	return ctx.Err()
}

func (n *network) reach(t *testing.T) (used Way, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err = n.Try(ctx, far, func(ctx context.Context, way Way) error {
		used = way
		return n.travel(ctx, way)
	})
	return used, err
}

func (n *network) expect(t *testing.T, via uint32) Way {
	t.Helper()
	way, err := n.reach(t)
	if err != nil || way.Via != via || n.Detours()[far] != via {
		t.Fatalf("it went through %d, and not %d: %v", way.Via, via, err)
	}
	return way
}

func (n *network) pingsDuring(f func()) int {
	n.mu.Lock()
	n.pings = 0
	n.mu.Unlock()
	f()
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pings
}

func TestADetourLastsAsLongAsTheCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2)
		detour := n.expect(t, 2)
		for range 20 { // A link that comes and goes is not yet trusted.
			n.set(0, 2)
			time.Sleep(time.Second)
			n.set(2)
			time.Sleep(time.Second)
		}
		if detour.InUse.Err() != nil {
			t.Fatal("the detour has ended")
		}
		n.set(0, 2)
		<-detour.InUse.Done()
		if pings := n.pingsDuring(func() { n.expect(t, 0); time.Sleep(time.Minute) }); pings > 0 {
			t.Errorf("%d pings were sent over a sound link", pings)
		}
	})
}

func TestAHelperThatFailsIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2)
		first := n.expect(t, 2)
		n.set(1)
		<-first.InUse.Done()
		n.expect(t, 1)
	})
}

func TestADeadNodeIsSoughtLessAndLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		const attempts = 300
		pings := n.pingsDuring(func() {
			for range attempts {
				if _, err := n.reach(t); err == nil {
					t.Fatal("it was reached")
				}
			}
		})
		if pings > attempts*5/4 { // Each attempt is worth a direct ping, but not a search.
			t.Errorf("%d pings were sent", pings)
		}
	})
}
