package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/wire/transport"
)

type answerBox chan uint64

func (b answerBox) Answer(answers []*api.Answer) {
	for _, answer := range answers {
		b <- answer.Tag
	}
}

func TestLeaderIsSoughtOnlyForCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int64
		var down atomic.Bool
		links, answers := make(chan *transport.Conn, 1), make(answerBox, 1)
		layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
		g := New(9, layout, func(context.Context, uint32, Target) (Link, error) {
			if dials.Add(1); down.Load() {
				return nil, errors.New("the node is down")
			}
			near, far := transport.Pipe()
			links <- far
			return Remote(near), nil
		})
		defer g.Close()
		wantNoDials := func(when string) {
			before := dials.Load()
			if time.Sleep(time.Minute); dials.Load() != before {
				t.Fatalf("%d dials %s", dials.Load()-before, when)
			}
		}

		g.Forward(answers, []*api.Call{{Tag: 1, Query: []byte("q")}})
		leader := Calls{Conn: <-links}
		calls, err := leader.Receive()
		if err != nil {
			t.Fatal(err)
		}
		Answers{leader.Conn}.Answer([]*api.Answer{{Tag: calls[0].Tag}})
		<-answers
		down.Store(true)
		leader.Conn.Close()
		wantNoDials("after a link without calls broke")

		g.Forward(answers, []*api.Call{{Tag: 2, Query: []byte("q")}})
		<-answers
		time.Sleep(2 * seekingLooks)
		wantNoDials("after the last call was refused")
	})
}

func TestARouteFollowsItsPartitionToOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		on := func(nodes ...uint32) *api.Layout {
			return &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: nodes[:1], Leaving: nodes[1:]}}}
		}
		links := map[uint32]chan *transport.Conn{2: make(chan *transport.Conn, 1), 3: make(chan *transport.Conn, 1)}
		g := New(9, on(1), func(ctx context.Context, node uint32, _ Target) (Link, error) {
			if links[node] == nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, far := transport.Pipe()
			links[node] <- far
			return Remote(near), nil
		})
		defer g.Close()
		awaitCall := func(node uint32) *Calls {
			leader := &Calls{Conn: <-links[node]}
			t.Cleanup(func() { leader.Conn.Close() })
			if _, err := leader.Receive(); err != nil {
				t.Fatal(err)
			}
			return leader
		}

		g.Forward(make(answerBox, 1), []*api.Call{{Tag: 1, Query: []byte("q")}})
		synctest.Wait()
		g.SetLayout(on(4, 2))
		leaving := awaitCall(2)
		g.SetLayout(on(3))
		if _, err := leaving.Receive(); err == nil {
			t.Fatal("the link to a node that has left goes on")
		}
		awaitCall(3)
	})
}

func TestARouteCountsLongListsByTheirItems(t *testing.T) {
	layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
	records := &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: "s", Records: make([][]byte, api.MaxAppendRecords)}}}
	bulky := api.Encode(&api.Command{Effects: slices.Repeat([]*api.Effect{records}, 15)})
	synctest.Test(t, func(t *testing.T) {
		g := New(9, layout, func(context.Context, uint32, Target) (Link, error) {
			return nil, errors.New("the node is down")
		})
		defer g.Close()
		refused := make(answerBox, 101)
		for tag := range uint64(100) {
			g.Forward(refused, []*api.Call{{Tag: 1 + tag, Command: bulky}})
		}
		g.Forward(refused, []*api.Call{{Tag: 101, Query: []byte("q")}})
		if kept := 101 - len(refused); kept != 12+1 {
			t.Fatalf("%d calls were kept", kept)
		}
	})
}

func TestThePopOfAClientThatHasGoneIsAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := make(chan *transport.Conn, 1)
		layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
		g := New(9, layout, func(context.Context, uint32, Target) (Link, error) {
			near, far := transport.Pipe()
			links <- far
			return Remote(near), nil
		})
		defer g.Close()
		client, served := transport.Pipe()
		go g.Serve(t.Context(), served, Client{Refusals: new(Refusals)})
		command := func(number uint64) []byte { return api.Encode(&api.Command{Id: &api.RequestId{Number: number}}) }
		if err := client.Send(&api.Call{Tag: 1, Command: command(1)}, &api.Call{Tag: 2, Command: command(2), AbandonOnClose: true}); err != nil {
			t.Fatal(err)
		}
		leader := Calls{Conn: <-links}
		defer leader.Conn.Close()
		synctest.Wait()
		client.Close()
		for {
			calls, err := leader.Receive()
			if err != nil {
				t.Fatal(err)
			}
			for _, call := range calls {
				if cmd := new(api.Command); cmd.UnmarshalVT(call.Command) == nil && cmd.Abandoned {
					if cmd.Id.Number != 2 {
						t.Fatalf("command %d was abandoned", cmd.Id.Number)
					}
					return
				}
			}
		}
	})
}

// crowd serves clients in front of a leader that answers only what a test tells it to.
type crowd struct {
	*Gateway
	t     *testing.T
	lobby *lobby.Lobby
	links chan *transport.Conn
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{t: t, lobby: lobby.New(t.Context(), 384<<20, func(int) {}), links: make(chan *transport.Conn, 1)}
	layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
	c.Gateway = New(9, layout, func(ctx context.Context, _ uint32, _ Target) (Link, error) {
		near, far := transport.Pipe()
		t.Cleanup(func() { far.Close() })
		select {
		case c.links <- far:
			return Remote(near), nil
		case <-ctx.Done(): // The gateway dials again when the clean-up has closed its link.
			return nil, ctx.Err()
		}
	})
	t.Cleanup(c.Close)
	return c
}

// send has a new client make calls of one size, and returns the count of their answers so far.
func (c *crowd) send(calls, size int) *atomic.Int64 {
	client, served := transport.Pipe()
	c.t.Cleanup(func() { client.Close() })
	go c.Serve(c.t.Context(), served, Client{Refusals: new(Refusals), Memory: c.lobby.Enter(func() {})})
	answered := new(atomic.Int64)
	answered.Store(-1) // for the greeting
	go func() {
		for answers, err := client.Receive(); err == nil; answers, err = client.Receive() {
			answered.Add(int64(len(answers)))
		}
	}()
	for tag := range uint64(calls) {
		if err := client.SendWait(c.t.Context(), &api.Call{Tag: 1 + tag, Query: make([]byte, size)}); err != nil {
			c.t.Fatal(err)
		}
	}
	synctest.Wait()
	return answered
}

func TestAFullRouteRefusesTheHeaviestClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		heavy, light := c.send(2*routeBytes>>16, 1<<16), c.send(1, 1<<20)
		if time.Sleep(2 * maxRefusalDelay); heavy.Load() == 0 || light.Load() != 0 {
			t.Errorf("%d calls of the heavy client were refused, and %d of the light one", heavy.Load(), light.Load())
		}
	})
}

func TestTheMoreAClientHasUnderWayTheLaterItHearsOfARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(t)
		heavy, light := c.send(1000, 1), c.send(1, 1)
		leader := Calls{Conn: <-c.links}
		var refusals []*api.Answer
		for len(refusals) < 1001 {
			calls, err := leader.Receive()
			if err != nil {
				t.Fatal(err)
			}
			for _, call := range calls {
				refusals = append(refusals, &api.Answer{Tag: call.Tag, Reply: crowded})
			}
		}
		Answers{leader.Conn}.Answer(refusals)
		if time.Sleep(maxRefusalDelay / 2); heavy.Load() != 0 || light.Load() != 1 {
			t.Errorf("the heavy client has %d answers, and the light one %d", heavy.Load(), light.Load())
		}
		time.Sleep(maxRefusalDelay)
		if held := c.lobby.Usage().Held; heavy.Load() != 1000 || held > 1000*callBytes {
			t.Errorf("the heavy client has %d answers in the end, and %d bytes are held", heavy.Load(), held)
		}
	})
}

// trio is the gateway of node 1, for a partition on nodes 2 to 4. A test grants its links.
type trio struct {
	*Gateway
	// grants has a channel for each node, from which a dial takes its link.
	grants map[uint32]chan Link
}

func newTrio(t *testing.T, zones ...string) trio {
	layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{2, 3, 4}}}}
	grants := map[uint32]chan Link{}
	for id := uint32(1); id <= 4; id++ {
		grants[id] = make(chan Link, 1)
	}
	for i, zone := range zones {
		layout.Nodes = append(layout.Nodes, &api.Node{Id: uint32(i + 1), Zone: zone})
	}
	g := New(1, layout, func(ctx context.Context, node uint32, to Target) (Link, error) {
		if to.Direct && len(grants[node]) == 0 {
			return nil, errors.New("the node does not lead")
		}
		select {
		case link := <-grants[node]:
			return link, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	t.Cleanup(g.Close)
	return trio{g, grants}
}

func (g trio) grant(node uint32) *Local {
	link := new(Gateway).NewLocal()
	g.grants[node] <- link
	return link
}

// answerLog keeps what a test needs of each answer.
type answerLog chan logged

type logged struct {
	code   api.Code
	leader uint32
	resent bool
}

func (l answerLog) Answer(answers []*api.Answer) {
	for _, a := range answers {
		l <- logged{api.CodeOf(a.Reply), a.Leader, a.Resent}
	}
}

func (l answerLog) wantNow(t *testing.T, want logged) {
	t.Helper()
	if synctest.Wait(); len(l) == 0 {
		t.Fatalf("there is no answer, want %+v", want)
	}
	if got := <-l; got != want {
		t.Fatalf("the answer is %+v, want %+v", got, want)
	}
}

// answerAll makes a replica that answers each call at once.
func answerAll(link *Local) {
	for calls, err := link.Receive(); err == nil; calls, err = link.Receive() {
		for _, call := range calls {
			link.Answer([]*api.Answer{{Tag: call.Tag}})
		}
	}
}

func TestADirectCallIsNeverForwardedOrKeptWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answers := newTrio(t), make(answerLog, 1)
		go answerAll(g.grant(2))
		g.Forward(answers, []*api.Call{{Tag: 1, Command: []byte("c"), Direct: true}})
		answers.wantNow(t, logged{code: api.Code_CODE_UNAVAILABLE})

		leader := g.grant(1)
		g.Forward(answers, []*api.Call{{Tag: 2, Command: []byte("c"), Direct: true}})
		if _, err := leader.Receive(); err != nil {
			t.Fatal(err)
		}
		leader.Close()
		answers.wantNow(t, logged{code: api.Code_CODE_UNAVAILABLE, resent: true})

		g.Forward(answers, []*api.Call{{Tag: 3, Command: []byte("c")}})
		answers.wantNow(t, logged{leader: 2})
	})
}

func TestAQuietLinkIsDroppedWhenAClientSuspectsItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, answers := newTrio(t), make(answerLog, 1)
		ask := func(suspect uint32, want logged) {
			t.Helper()
			g.Forward(answers, []*api.Call{{Tag: 1, Query: []byte("q"), Suspect: suspect}})
			answers.wantNow(t, want)
		}
		go answerAll(g.grant(2))
		ask(0, logged{leader: 2})
		go answerAll(g.grant(3))
		ask(2, logged{leader: 2}) // It has only just been heard from.
		time.Sleep(2 * suspectAfter)
		ask(4, logged{leader: 2})
		time.Sleep(2 * suspectAfter)
		ask(2, logged{leader: 3})
	})
}

// A client goes on suspecting a node until it gets an answer, and each dropped link loses the answers that were on their way.
func TestASlowLeaderGetsToAnswerAClientThatSuspectsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitTime = 4 * suspectAfter
		layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
		g := New(9, layout, func(context.Context, uint32, Target) (Link, error) {
			near, far := transport.Pipe()
			go func() {
				defer far.Close()
				leader := Accepted(far)
				for calls, err := leader.Receive(); err == nil; calls, err = leader.Receive() {
					for _, call := range calls {
						answer := &api.Answer{Tag: call.Tag}
						time.AfterFunc(commitTime, func() { Answers{far}.Answer([]*api.Answer{answer}) })
					}
				}
			}()
			return Remote(near), nil
		})
		defer g.Close()
		answers := make(answerBox, 100)
		for tag := uint64(1); len(answers) == 0; tag++ {
			if tag == uint64(cap(answers)) {
				t.Fatalf("none of %d calls was answered", tag)
			}
			g.Forward(answers, []*api.Call{{Tag: tag, Command: []byte("c"), Suspect: 1}})
			time.Sleep(commitTime / 10)
		}
	})
}

func TestStaleReadsGoToAReplicaInTheGatewaysZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTrio(t, "a", "b", "a", "c")
		g.grant(2)
		g.Forward(make(answerLog, 1), []*api.Call{{Tag: 1, Query: []byte("q"), Stale: true}})
		time.Sleep(nearHeadStart / 2)
		g.grant(3)
		if synctest.Wait(); len(g.grants[3]) > 0 {
			t.Error("the replica in another zone was taken")
		}
	})
}

func TestALocalLinkWhoseReplicaTakesNothingIsClosed(t *testing.T) {
	link, calls := new(Gateway).NewLocal(), []*api.Call{{Tag: 1, Command: make([]byte, 1<<20)}}
	for range transport.MaxQueuedBytes>>20 + 1 {
		link.send(calls)
	}
	select {
	case <-link.closed:
	default:
		t.Error("its queue has no bound")
	}
}

func TestEachOfACrowdGetsItsOwnAnswersFromALocalReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, callsEach = 3 * scannedGroups, 3
		g := newTrio(t)
		leader := g.grant(1)
		var conns []*transport.Conn
		for range clients {
			client, served := transport.Pipe()
			defer client.Close()
			go g.Serve(t.Context(), served, Client{Refusals: new(Refusals)})
			_, _ = client.Receive() // the greeting
			conns = append(conns, client)
		}
		var answers []*api.Answer
		for range callsEach {
			for i, conn := range conns {
				_ = conn.Send(&api.Call{Tag: uint64(i + 1), Query: []byte("q"), Direct: true})
				calls, _ := leader.Receive()
				answers = append(answers, &api.Answer{Tag: calls[0].Tag})
			}
		}
		leader.Answer(answers)
		for i, conn := range conns {
			messages, _ := conn.Receive()
			want := api.Encode(&api.Answer{Tag: uint64(i + 1), Leader: 1})
			if !slices.EqualFunc(messages, slices.Repeat([][]byte{want}, callsEach), bytes.Equal) {
				t.Fatalf("client %d got %x", i, messages)
			}
		}
	})
}
