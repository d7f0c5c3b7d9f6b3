package hosting

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/mesh"
	"keelson.dev/keelson/internal/wire/transport"
)

// neighbors are two groups on the same three nodes. Each believes that it owns all slots.
type neighbors struct {
	groups [2]*group
	// ownDials counts the groups' attempts at connections of their own, which fail while shut is set.
	ownDials atomic.Int32
	shut     atomic.Bool
}

func startNeighbors(t *testing.T) *neighbors {
	layout, err := directory.Plan(&api.Init{Partitions: 2, Addrs: []string{"node:1", "node:2", "node:3"}})
	if err != nil {
		t.Fatal(err)
	}
	n, gateways, meshes := new(neighbors), map[uint32]*gateway.Gateway{}, map[uint32]*mesh.Mesh{}
	for _, node := range layout.Nodes {
		dial := func(_ context.Context, to uint32) (*transport.Conn, error) {
			near, far := transport.Pipe()
			meshes[to].Serve(node.Id, far)
			return near, nil
		}
		gateways[node.Id] = gateway.New(node.Id, layout, nil)
		meshes[node.Id] = mesh.New(mesh.Config{Node: node.Id, Dial: dial, Rounds: &gateways[node.Id].Clock.Rounds}, layout)
		t.Cleanup(meshes[node.Id].Close)
	}
	dial := func(g *group, from, to uint32) (*transport.Conn, error) {
		if n.ownDials.Add(1); n.shut.Load() {
			return nil, errors.New("the node takes no new connections")
		}
		return g.dial(from, to)
	}
	for i := range n.groups {
		n.groups[i] = startGroupOver(t, 3, 0, dial, func(cfg *Config) {
			cfg.Replica.Group, cfg.Gateway, cfg.Mesh = uint32(i+1), gateways[cfg.Replica.Node], meshes[cfg.Replica.Node]
		})
		n.groups[i].put(1, 1, nil)
	}
	time.Sleep(time.Second) // A replica that has yet to prove its disk would not vote.
	return n
}

// putPromptly fails unless a write needs no time-out of Raft's.
func (g *group) putPromptly(valueBytes int) {
	g.t.Helper()
	began := time.Now()
	if g.put(1, valueBytes, nil); time.Since(began) >= replica.TickInterval {
		g.t.Fatalf("a write of %d bytes took %v", valueBytes, time.Since(began))
	}
}

func TestAReplicaThatHangsHoldsUpNoOtherOnItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNeighbors(t)
		busy, other := n.groups[0], n.groups[1]
		leads := []int{slices.Index(busy.replicas, busy.leader()), slices.Index(other.replicas, other.leader())}
		node := slices.IndexFunc([]int{0, 1, 2}, func(i int) bool { return !slices.Contains(leads, i) })
		other.replicas[3-node-leads[1]].Close() // The other group now depends on the node where a replica hangs.

		hang := make(chan struct{})
		defer close(hang)
		go busy.replicas[node].call(t.Context(), func(*loop) { <-hang }) //nolint:errcheck // it ends with the test
		for range inboxEvents + 2 {
			busy.putPromptly(1)
		}
		if other.putPromptly(1); n.ownDials.Load() != 0 {
			t.Errorf("the groups have dialed %d connections of their own", n.ownDials.Load())
		}
	})
}

func TestBulkTakesAConnectionOfItsOwnOrElseTheNodesLink(t *testing.T) {
	for _, shut := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := startNeighbors(t)
			n.shut.Store(shut)
			g := n.groups[0]
			elections := g.elections()
			for _, pause := range []time.Duration{0, 2 * minBulkTime, 0} {
				g.putPromptly(mesh.MaxBytes + 1)
				g.putPromptly(1)
				time.Sleep(pause)
				g.putPromptly(1)
			}
			if dials := n.ownDials.Load(); dials < 2 || !shut && dials > 2 {
				t.Errorf("there were %d dials", dials)
			}
			time.Sleep(idleBulkTime + 3*time.Second)
			_ = g.leader().call(t.Context(), func(l *loop) {
				for node, p := range l.peers {
					if p.conn != nil {
						t.Errorf("the connection to node %d is still open", node)
					}
				}
			})
			if g.putPromptly(1); g.elections() != elections {
				t.Error("the change of connections has cost an election")
			}
		})
	}
}

func TestALeaderThatClosesIsReplacedAtOnceThoughItsLinkLives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNeighbors(t)
		g, elections, began := n.groups[0], n.groups[1].elections(), time.Now()
		g.leader().Close()
		if g.put(1, 1, nil); time.Since(began) > 400*time.Millisecond {
			t.Errorf("the next write took %v", time.Since(began))
		}
		if n.groups[1].putPromptly(1); n.groups[1].elections() != elections {
			t.Error("the other group has had an election too")
		}
	})
}
