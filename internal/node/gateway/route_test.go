package gateway

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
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
		g := New(layout, func(context.Context, uint32, Target) (*transport.Conn, error) {
			if dials.Add(1); down.Load() {
				return nil, errors.New("the node is down")
			}
			near, far := transport.Pipe()
			links <- far
			return near, nil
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
		g := New(on(1), func(ctx context.Context, node uint32, _ Target) (*transport.Conn, error) {
			if links[node] == nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, far := transport.Pipe()
			links[node] <- far
			return near, nil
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
		g := New(layout, func(context.Context, uint32, Target) (*transport.Conn, error) {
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
		g := New(layout, func(context.Context, uint32, Target) (*transport.Conn, error) {
			near, far := transport.Pipe()
			links <- far
			return near, nil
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
