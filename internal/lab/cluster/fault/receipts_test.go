package fault

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/node/beat"
	"keelson.dev/keelson/internal/node/gateway"
	"keelson.dev/keelson/internal/node/mesh"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestABatchWhoseReceiptIsDroppedOnANodesLinkArrivesTwice(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		layout, err := directory.Plan(&api.Init{Partitions: 2, Addrs: []string{"n:1", "n:2", "n:3"}})
		if err != nil {
			t.Fatal(err)
		}
		var arrivals, receipts atomic.Int32
		lead := func(from gateway.Sender, calls []*api.Call) {
			arrivals.Add(1)
			from.Answer([]*api.Answer{{Tag: calls[0].Tag, Leader: 2}})
		}
		in := new(Injector)
		receiver := mesh.New(mesh.Config{Node: 2, Forward: lead, Rounds: new(beat.Rounds), Receipts: in.Receipts}, layout)
		defer receiver.Close()
		sender := mesh.New(mesh.Config{Node: 1, Forward: lead, Rounds: new(beat.Rounds), Dial: func(context.Context, uint32) (*transport.Conn, error) {
			near, far := transport.Pipe()
			receiver.Serve(1, far)
			return near, nil
		}}, layout)
		defer sender.Close()
		relay := func() { sender.Relay(0, []byte("batch"), func(*api.Error) { receipts.Add(1) }) }
		expect := func(arrived, received int32) {
			t.Helper()
			synctest.Wait()
			if a, r := arrivals.Swap(0), receipts.Swap(0); a != arrived || r != received {
				t.Fatalf("%d batches and %d receipts arrived, want %d and %d", a, r, arrived, received)
			}
		}
		for range 3 { // The first finds the leader, the second has its node dialed, and the third takes the link.
			relay()
			expect(1, 1)
		}
		dropping := Conditions{DropReplies: true}
		in.Set(dropping)
		relay()
		expect(1, 0)
		if hits := in.Set(Conditions{}).Of(dropping); hits != 1 {
			t.Errorf("%d hits were counted", hits)
		}
		time.Sleep(silenceTime)
		expect(1, 1)
	})
}
