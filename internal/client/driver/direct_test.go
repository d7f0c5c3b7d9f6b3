package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

// scriptedNodes speak the protocol to a Driver on a clock that skips, so that minutes and hundreds of nodes cost nothing.
// At first node N leads partition N, which has slot N-1. Tests with real nodes are in leaders_test.go.
type scriptedNodes struct {
	t *testing.T
	*Driver

	mu      sync.Mutex
	layout  *api.Layout
	leaders map[uint32]uint32
	// reaches gives the node that a dial of another ends up at, or 0 for a black hole.
	reaches func(node uint32) uint32
	// mute nodes take calls and answer none.
	mute  map[uint32]bool
	dials int
	open  map[*transport.Conn]uint32
	calls []arrival
	// lastTag is that of the latest call.
	lastTag uint64
	// instead, if set, is given each call in place of the usual answer.
	instead func(*transport.Conn, *api.Call)
}

// arrival is a call, as the node that took it saw it.
type arrival struct {
	node, suspect uint32
	direct        bool
}

// withNodes connects to the first of some nodes, whose zones are "0", "1" and "2" by the rest of their ids.
func withNodes(t *testing.T, nodes uint32, opts Options, test func(*scriptedNodes)) {
	synctest.Test(t, func(t *testing.T) {
		n := &scriptedNodes{
			t: t, layout: &api.Layout{Version: 1, LastNode: nodes}, leaders: map[uint32]uint32{},
			reaches: func(node uint32) uint32 { return node }, mute: map[uint32]bool{}, open: map[*transport.Conn]uint32{},
		}
		for id := uint32(1); id <= nodes; id++ {
			n.layout.Nodes = append(n.layout.Nodes, &api.Node{Id: id, Addr: fmt.Sprint("node:", id), Zone: fmt.Sprint(id % 3)})
			n.layout.Partitions = append(n.layout.Partitions, &api.Partition{Id: id, Slot: id - 1, SlotEnd: id})
			n.leaders[id] = id
		}
		n.layout.Partitions[nodes-1].SlotEnd = api.Slots
		opts.Addrs, opts.Dial = []string{"node:1"}, n.dial
		var err error
		if n.Driver, err = Connect(t.Context(), opts); err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		test(n)
	})
}

func (n *scriptedNodes) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *scriptedNodes) dial(ctx context.Context, addr string) (*transport.Conn, error) {
	var node uint32
	near, far := transport.Pipe()
	n.set(func() {
		n.dials++
		if node = n.reaches(n.layout.NodeAt(addr).GetId()); node != 0 {
			n.open[far] = node
			_ = far.Send(&api.Answer{Layout: n.layout, Node: node, Clients: n.clientsOf(node)})
		}
	})
	if node == 0 {
		select {
		case <-time.After(3 * time.Second):
		case <-ctx.Done():
		}
		return nil, errors.New("timed out")
	}
	go func() {
		defer n.set(func() { delete(n.open, far) })
		defer far.Close()
		for messages, err := far.Receive(); err == nil; messages, err = far.Receive() {
			for _, message := range messages {
				call := new(api.Call)
				_ = call.UnmarshalVT(message)
				n.set(func() { n.answer(far, node, call) })
			}
		}
	}()
	return near, nil
}

func (n *scriptedNodes) answer(conn *transport.Conn, node uint32, call *api.Call) {
	n.calls = append(n.calls, arrival{node, call.Suspect, call.Direct})
	n.lastTag = call.Tag
	partition := n.layout.Owner(call.Slot).Id
	switch leader := n.leaders[partition]; {
	case n.mute[node]:
	case n.instead != nil:
		n.instead(conn, call)
	case call.Direct && leader != node:
		_ = conn.Send(&api.Answer{Tag: call.Tag, Reply: api.Errorf(api.Code_CODE_UNAVAILABLE, "not the leader").Encoded()})
	default:
		_ = conn.Send(&api.Answer{Tag: call.Tag, Partition: partition, Leader: leader, Index: 1})
	}
}

// ask reads from a partition. It gives where each attempt arrived, and how long they all took.
func (n *scriptedNodes) ask(partition uint32, consistency api.Consistency) (way []arrival, took time.Duration) {
	n.t.Helper()
	n.set(func() { n.calls = nil })
	began := time.Now()
	q := &api.Query{
		Slot: partition - 1, SlotEnd: partition, Consistency: consistency,
		Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: "q"}},
	}
	if _, err := n.Ask(n.t.Context(), q); err != nil {
		n.t.Fatal(err)
	}
	n.set(func() { way = n.calls })
	return way, time.Since(began)
}

// use reads from some partitions once a second, and fails if a read has to wait for anything.
func (n *scriptedNodes) use(seconds int, partitions ...uint32) {
	n.t.Helper()
	for range seconds {
		for _, partition := range partitions {
			if _, took := n.ask(partition, 0); took > 0 {
				n.t.Fatalf("a read of partition %d took %v", partition, took)
			}
		}
		time.Sleep(time.Second)
	}
	synctest.Wait()
}

func (n *scriptedNodes) wantWay(partition uint32, within time.Duration, want ...arrival) {
	n.t.Helper()
	if way, took := n.ask(partition, 0); !slices.Equal(way, want) || took > within {
		n.t.Fatalf("a read went by %+v and took %v, want %+v within %v", way, took, want, within)
	}
}

func (n *scriptedNodes) wantLinks(want ...uint32) {
	n.t.Helper()
	synctest.Wait()
	var linked []uint32
	n.set(func() {
		for _, node := range n.open {
			linked = append(linked, node)
		}
	})
	if slices.Sort(linked); !slices.Equal(linked, want) {
		n.t.Fatalf("there are links to %v, want %v", linked, want)
	}
}

// announce changes the layout, and has only one node tell of that.
func (n *scriptedNodes) announce(from uint32, edit func(*api.Layout)) {
	n.set(func() {
		n.layout = proto.CloneOf(n.layout)
		n.layout.Version++
		edit(n.layout)
		for conn, node := range n.open {
			if node == from {
				_ = conn.Send(&api.Answer{Layout: n.layout})
			}
		}
	})
	synctest.Wait()
}

func TestALightUserGetsADirectLinkAndAnIdleOneLosesIt(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(1, 1, 2, 3)
		time.Sleep(time.Minute)
		n.wantLinks(1)

		n.use(2*minUses, 1, 2)
		n.wantLinks(1, 2)
		n.wantWay(1, 0, arrival{node: 1})
		n.wantWay(2, 0, arrival{node: 2, direct: true})
		if way, _ := n.ask(2, api.Consistency_CONSISTENCY_STALE); !slices.Equal(way, []arrival{{node: 1}}) {
			n.t.Errorf("a stale read went by %+v", way)
		}

		time.Sleep(2 * time.Minute)
		n.wantLinks(1)
		n.wantWay(2, 0, arrival{node: 1})
	})
}

func TestOneConnectionOpensNoOther(t *testing.T) {
	withNodes(t, 3, Options{OneConnection: true}, func(n *scriptedNodes) {
		if n.use(30, 1, 2, 3); n.dials != 1 {
			n.t.Errorf("%d dials", n.dials)
		}
	})
}

func TestNoCallWaitsForANodeThatCannotBeReached(t *testing.T) {
	for name, reached := range map[string]uint32{"black hole": 0, "load balancer": 3} {
		t.Run(name, func(t *testing.T) {
			withNodes(t, 3, Options{}, func(n *scriptedNodes) {
				n.set(func() { n.reaches = func(uint32) uint32 { return reached } })
				n.use(600, 2)
				n.wantLinks(1)
				n.wantWay(2, 0, arrival{node: 1})
				n.set(func() {
					if n.dials > 20 {
						n.t.Errorf("%d dials in ten minutes", n.dials)
					}
					n.reaches = func(node uint32) uint32 { return node }
				})
				n.use(70, 2)
				n.wantWay(2, 0, arrival{node: 2, direct: true})
			})
		})
	}
}

func TestLinksAreBoundedAndTheBusiestLeaderGetsOne(t *testing.T) {
	const nodes = 3 * maxLinks
	withNodes(t, nodes, Options{}, func(n *scriptedNodes) {
		var all []uint32
		for id := uint32(1); id < nodes; id++ {
			all = append(all, id)
		}
		n.use(30, all...)
		n.use(30, append(all, slices.Repeat([]uint32{nodes}, 10)...)...)
		n.wantWay(nodes, 0, arrival{node: nodes, direct: true})
		n.set(func() {
			if len(n.open) != maxLinks || n.dials > maxLinks+1 {
				n.t.Errorf("%d links, after %d dials", len(n.open), n.dials)
			}
		})
	})
}

func TestACallFollowsTheLeadAtOnce(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 2, 3)
		n.set(func() { n.leaders[2] = 3 })
		n.wantWay(2, 0, arrival{node: 2, direct: true}, arrival{node: 1, suspect: 2})
		n.wantWay(2, 0, arrival{node: 3, direct: true})
	})
}

func TestADirectLinkThatAnswersNothingIsLeft(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 2)
		n.set(func() { n.mute[2] = true })
		n.wantWay(2, nodePatience+2*sweepEvery, arrival{node: 2, direct: true}, arrival{node: 1, suspect: 2})
		n.wantWay(2, 0, arrival{node: 1})
	})
}

func TestADirectLinkThatWorksTakesThePlaceOfAMainOneThatBreaks(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 2, 3)
		n.set(func() { n.leaders[3] = 2 }) // Node 3 is cut off, say.
		n.wantWay(3, 0, arrival{node: 3, direct: true}, arrival{node: 1, suspect: 3})
		n.wantWay(2, 0, arrival{node: 2, direct: true})
		n.set(func() {
			n.reaches = func(uint32) uint32 { return 0 }
			for conn, node := range n.open {
				if node == 1 {
					go conn.Close()
				}
			}
		})
		n.wantLinks(2, 3)
		n.wantWay(1, 0, arrival{node: 2})
	})
}

// The nodes that a recovery has given up may still be a majority of their old group.
func TestNoCallGoesToANodeThatHasNotHeardOfARecovery(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 2)
		n.announce(1, func(layout *api.Layout) { layout.Recovered = layout.Version })
		n.wantLinks(1)
		n.wantWay(2, 0, arrival{node: 1, suspect: 2})
	})
}

// A link that only waits for its last answers takes no calls, but its node may have been given up like any other.
func TestNoAnswerIsTakenFromANodeThatHasNotHeardOfARecovery(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 2)
		time.Sleep(50 * time.Second)
		n.set(func() { n.mute[2] = true })
		answered := make(chan struct{})
		go func() {
			defer close(answered)
			_, _ = n.Ask(n.t.Context(), &api.Query{
				Slot: 1, SlotEnd: 2, WaitMs: longWaitMs, Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: "q"}},
			})
		}()
		for n.paths.Load().byNode[2] != nil {
			time.Sleep(sweepEvery)
		}
		n.wantLinks(1, 2)
		n.announce(1, func(layout *api.Layout) { layout.Recovered = layout.Version })
		const lostIndex = 77
		n.set(func() {
			for conn, node := range n.open {
				if node == 2 {
					_ = conn.Send(&api.Answer{Tag: n.lastTag, Partition: 2, Leader: 2, Index: lostIndex})
				}
			}
		})
		if <-answered; n.Indexes()[2] == lostIndex {
			n.t.Error("the read was answered by a node that the Driver knew to be behind a recovery")
		}
	})
}

func TestTheMainLinkIsLeftAtOnceWhenADirectOneTellsOfARecovery(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 2)
		n.set(func() { n.reaches = func(uint32) uint32 { return 3 } })
		n.announce(2, func(layout *api.Layout) { layout.Recovered = layout.Version })
		if way, _ := n.ask(1, 0); len(way) != 1 || way[0].node == 1 {
			n.t.Errorf("a read went by %+v", way)
		}
	})
}

func TestANodeThatSaysItIsCutOffIsLeftAtOnce(t *testing.T) {
	withNodes(t, 3, Options{}, func(n *scriptedNodes) {
		n.use(2*minUses, 1, 2)
		time.Sleep(10 * time.Second) // so that the link to node 2 is not taken for the main one without a dial
		n.set(func() {
			n.mute[1], n.leaders[1] = true, 3
			n.reaches = func(uint32) uint32 { return 3 }
			for conn, node := range n.open {
				if node == 1 {
					_ = conn.Send(&api.Answer{CutOff: true})
				}
			}
		})
		synctest.Wait()
		n.wantWay(1, 0, arrival{node: 3, suspect: 1})
		n.wantWay(2, 0, arrival{node: 2, direct: true})
	})
}

func TestTheMainLinkMovesIntoTheClientsZone(t *testing.T) {
	for _, one := range []bool{false, true} {
		withNodes(t, 4, Options{Zone: "0", OneConnection: one}, func(n *scriptedNodes) {
			n.use(2*minUses, 1)
			if way, _ := n.ask(1, api.Consistency_CONSISTENCY_STALE); !slices.Equal(way, []arrival{{node: 3}}) {
				n.t.Errorf("a stale read went by %+v", way)
			}
			if one {
				n.wantLinks(3)
			} else {
				n.wantWay(1, 0, arrival{node: 1, direct: true})
			}
		})
	}
}
