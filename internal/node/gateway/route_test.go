package gateway

import (
	"context"
	"errors"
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
