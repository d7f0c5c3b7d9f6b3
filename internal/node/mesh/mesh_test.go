package mesh

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/wire/transport"
)

// cluster has six nodes. The odd partitions lie on the first three, and the even ones on the others.
type cluster struct {
	t      *testing.T
	layout *api.Layout
	nodes  map[uint32]*Mesh
	// connect gives the two ends of a new connection.
	connect func() (near, far *transport.Conn)

	mu     sync.Mutex
	events []string
	wires  []*transport.Conn
	// down takes no connections, and leader leads all partitions. A mute leader answers no direct call, and a full one refuses them.
	down, leader uint32
	mute, full   bool
}

func inCluster(t *testing.T, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		layout, err := directory.Plan(&api.Init{Partitions: 4, Addrs: []string{"n:1", "n:2", "n:3", "n:4", "n:5", "n:6"}})
		if err != nil {
			t.Fatal(err)
		}
		c := &cluster{t: t, layout: layout, nodes: map[uint32]*Mesh{}, connect: transport.Pipe}
		for _, n := range layout.Nodes {
			c.nodes[n.Id] = New(Config{Node: n.Id, Dial: c.dialFrom(n.Id), Forward: c.gatewayOf(n.Id), Rounds: new(beat.Rounds)}, layout)
			defer c.nodes[n.Id].Close()
		}
		test(c)
	})
}

func (c *cluster) dialFrom(from uint32) func(context.Context, uint32) (*transport.Conn, error) {
	return func(_ context.Context, to uint32) (*transport.Conn, error) {
		time.Sleep(time.Millisecond)
		if c.note("dial %d", to); to == c.down {
			return nil, errors.New("refused")
		}
		near, far := c.connect()
		c.nodes[to].Serve(from, far)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.wires = append(c.wires, near)
		return near, nil
	}
}

func (c *cluster) gatewayOf(node uint32) func(gateway.Sender, []*api.Call) {
	return func(from gateway.Sender, calls []*api.Call) {
		for _, call := range calls {
			answer := &api.Answer{Tag: call.Tag, Leader: c.leader}
			if !call.Direct {
				c.note("gateway, suspect %d", call.Suspect)
			} else if c.note("direct %d", node); node != c.leader {
				answer.Reply = api.Errorf(api.Code_CODE_UNAVAILABLE, "it does not lead").Encoded()
			} else if c.mute {
				continue
			} else if c.full {
				answer.Reply = api.Errorf(api.Code_CODE_OVERLOADED, "its route is full").Encoded()
			}
			from.Answer([]*api.Answer{answer})
		}
	}
}

func (c *cluster) note(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.events = append(c.events, fmt.Sprintf(format, args...))
}

// expect takes the events since the last call, in any order.
func (c *cluster) expect(want ...string) {
	c.t.Helper()
	time.Sleep(2 * time.Millisecond)
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	slices.Sort(want)
	if slices.Sort(c.events); !slices.Equal(c.events, want) {
		c.t.Fatalf("got %q, want %q", c.events, want)
	}
	c.events = nil
}

type group struct {
	*cluster
	name string
}

func (g group) Deliver(from uint32, m *replicapb.Message, _ int) {
	g.note("%s gets %d from %d", g.name, m.Raft.Index, from)
}
func (g group) Lost(node uint32) { g.note("%s loses %d", g.name, node) }

func (c *cluster) open(node, partition uint32) (closed func()) {
	return c.nodes[node].Open(partition, group{c, fmt.Sprintf("p%d@%d", partition, node)})
}

func (c *cluster) send(from, to, partition uint32, index uint64) {
	c.nodes[from].Send(to, partition, &replicapb.Message{Raft: &replicapb.Raft{Index: index}})
}

func (c *cluster) relay(bytes int) {
	c.nodes[1].Relay(c.layout.Partition(2).Slot, make([]byte, bytes), func(err *api.Error) { c.note("done %d", err.GetCode()) })
}

func TestGroupsShareOneConnectionAndHearWhenAReplicaOrTheLinkIsGone(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.open(1, 1)
		c.open(1, 3)
		c.open(2, 1)
		closeReplica := c.open(2, 3)
		c.send(1, 2, 1, 10)
		c.send(1, 2, 3, 30)
		c.expect("dial 2", "p1@2 gets 10 from 1", "p3@2 gets 30 from 1")
		c.send(2, 1, 3, 31)
		c.expect("p3@1 gets 31 from 2")

		closeReplica()
		c.expect("p3@1 loses 2")
		c.send(1, 2, 3, 32)
		c.send(1, 2, 1, 11)
		c.expect("p3@1 loses 2", "p1@2 gets 11 from 1")

		c.wires[0].Close()
		c.expect("p1@1 loses 2", "p3@1 loses 2", "p1@2 loses 1")
	})
}

func TestADeadNodeIsDialedOnceForAllGroups(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.down = 2
		c.open(1, 1)
		c.open(1, 3)
		c.send(1, 2, 1, 10)
		c.send(1, 2, 3, 30)
		c.expect("dial 2", "p1@1 loses 2", "p3@1 loses 2")
		c.send(1, 2, 1, 11)
		c.expect()
		time.Sleep(RedialDelay)
		c.send(1, 2, 1, 12)
		c.expect("dial 2", "p1@1 loses 2")
	})
}

func TestTheEndOfASpareConnectionLosesNobody(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.open(1, 1)
		c.open(2, 1)
		c.send(1, 2, 1, 10)
		c.expect("dial 2", "p1@2 gets 10 from 1")
		near, far := transport.Pipe()
		c.nodes[1].Serve(2, near)
		c.nodes[2].Serve(1, far)
		c.send(1, 2, 1, 11)
		c.expect("p1@2 gets 11 from 1")
		c.wires[0].Close()
		c.expect()
	})
}

func TestNothingIsTakenFromARemovedNode(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.open(2, 1)
		c.send(1, 2, 1, 10)
		c.expect("dial 2", "p1@2 gets 10 from 1")
		c.nodes[2].SetLayout(&api.Layout{LastNode: c.layout.LastNode, Nodes: c.layout.Nodes[1:]})
		c.send(1, 2, 1, 11)
		c.expect("p1@2 loses 1")
	})
}

func TestLinksAreSharedOnlyBySeveralPartitionsAndAfterTheRaise(t *testing.T) {
	inCluster(t, func(c *cluster) {
		m := c.nodes[1]
		if !m.Shares(2) || m.Shares(4) {
			t.Error("it does not know its peers")
		}
		if m.SetLayout(&api.Layout{Format: sinceFormat - 1, Partitions: c.layout.Partitions}); m.Shares(1) || m.Shares(2) {
			t.Error("it shares links that an older node would not know")
		}
		if m.SetLayout(&api.Layout{Format: sinceFormat, Partitions: c.layout.Partitions[1:]}); m.Shares(2) {
			t.Error("one partition shares a link with the directory")
		}
	})
}

func TestRelaysTakeTheLeadersLinkAndFallBackOnTheGateway(t *testing.T) {
	inCluster(t, func(c *cluster) {
		const byGateway, done = "gateway, suspect 0", "done 0"
		c.leader = 4
		c.relay(1)
		c.relay(1)
		c.expect(byGateway, done, byGateway, done, "dial 4")
		c.relay(1)
		c.expect("direct 4", done)

		c.relay(MaxBytes + 1)
		c.relay(1)
		c.expect(byGateway, done, byGateway, done)
		time.Sleep(bulkTime)

		c.full = true
		c.relay(1)
		c.expect("direct 4", fmt.Sprintf("done %d", api.Code_CODE_OVERLOADED))
		c.relay(1)
		c.expect(byGateway, done)
		time.Sleep(bulkTime)

		c.leader = 5
		c.relay(1)
		c.expect("direct 4", byGateway, done)
		c.relay(1)
		c.expect(byGateway, done, "dial 5")

		c.mute = true
		c.relay(1)
		c.expect("direct 5")
		c.wires[1].Close()
		c.expect("gateway, suspect 5", done)
		time.Sleep(RedialDelay)
		c.relay(1)
		c.expect("gateway, suspect 5", done, "dial 5")

		if time.Sleep(2 * idleTime); c.nodes[1].link(4).current.Load() != nil {
			t.Error("a link that nothing needs is still open")
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte{byte(absentFrame), 1, 0, 0, 0})
	f.Add(append([]byte{byte(relayFrame), 2, 0, 0, 0}, api.Encode(&api.Call{Tag: 1, Relay: []byte("batch")})...))
	f.Add([]byte{byte(raftFrame), 3, 0, 0, 0, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := parseFrame(data)
		if err != nil {
			return
		}
		encoded := make([]byte, first.SizeVT())
		if n, err := first.MarshalToSizedBufferVT(encoded); err != nil || n != len(encoded) {
			t.Fatalf("%d of %d bytes were written: %v", n, len(encoded), err)
		}
		if again, err := parseFrame(encoded); err != nil || again.kind != first.kind || again.partition != first.partition {
			t.Fatalf("%v became %v: %v", first, again, err)
		}
	})
}
