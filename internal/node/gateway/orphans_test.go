package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestACallWithoutACallerIsNotSentOnAndDoesNotStayParked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		links := make(chan *transport.Conn)
		layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
		g := New(9, layout, func(ctx context.Context, _ uint32, _ Target) (Link, error) {
			select {
			case conn := <-links:
				return Remote(conn), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
		defer g.Close()
		var goneUpTo atomic.Uint64
		client, served := transport.Pipe()
		defer client.Close()
		go g.Serve(t.Context(), served, Client{Refusals: new(Refusals), Awaits: func(tag uint64) bool { return tag > goneUpTo.Load() }})
		if err := client.Send(&api.Call{Tag: 1, Command: []byte("write")}, &api.Call{Tag: 2, Query: []byte("wait")}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()

		goneUpTo.Store(1)
		near, far := transport.Pipe()
		defer far.Close()
		links <- near
		leader := Calls{Conn: far}
		calls, err := leader.Receive()
		if err != nil || len(calls) != 1 || string(calls[0].Query) != "wait" {
			t.Fatalf("the new link has brought %v, %v", calls, err)
		}
		parked := calls[0].Tag

		goneUpTo.Store(2)
		g.NoteCallerGone()
		if calls, err = leader.Receive(); err != nil || calls[0].Tag != parked || len(calls[0].Query) > 0 {
			t.Fatalf("in place of a withdrawal came %v, %v", calls, err)
		}
	})
}
