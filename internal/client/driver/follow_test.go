package driver

import (
	"context"
	"testing"
	"testing/synctest"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/wire/transport"
)

func TestFollowersShareAReadAndOutliveTheOneWhoSentIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, node := transport.Pipe()
		defer node.Close()
		_ = node.Send(&api.Answer{Node: 1, Layout: &api.Layout{Version: 1, Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots}}}})
		d, err := Connect(t.Context(), Options{Addrs: []string{"node"}, Dial: func(context.Context, string) (*transport.Conn, error) { return near, nil }})
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		tags := make(chan uint64, 100)
		go func() {
			for messages, err := node.Receive(); err == nil; messages, err = node.Receive() {
				for _, message := range messages {
					call, query := new(api.Call), new(api.Query)
					if _, _ = call.UnmarshalVT(message), query.UnmarshalVT(call.Query); query.WaitMs > 0 {
						tags <- call.Tag
					} else { // Each follower first asks by itself, and does not wait.
						_ = node.Send(&api.Answer{Tag: call.Tag, Reply: api.Encode(&api.Reply{Kind: &api.Reply_Read{Read: new(api.ReadResult)}})})
					}
				}
			}
		}()
		heard := make(chan error, 100)
		follow := func(ctx context.Context) {
			from := &api.Read{Stream: "s", From: &api.Read_Offset{}, Epoch: new(uint64(0))}
			for page, err := range d.Records(ctx, "test", api.Consistency_CONSISTENCY_LINEARIZABLE, from, true) {
				if err == nil && len(page.Records) != 1 {
					t.Errorf("the page is %v", page)
				}
				heard <- err
				return
			}
		}

		const others = 20
		first, leave := context.WithCancel(t.Context())
		go follow(first)
		<-tags
		for range others {
			go follow(t.Context())
		}
		synctest.Wait()
		if len(tags) > 0 {
			t.Fatalf("%d more reads were sent", len(tags))
		}
		if leave(); <-heard == nil {
			t.Fatal("the first follower has not heard of its end")
		}
		synctest.Wait()
		page := &api.ReadResult{Records: []*api.Record{{Data: []byte("a")}}, NextOffset: 1, End: 1}
		_ = node.Send(&api.Answer{Tag: <-tags, Reply: api.Encode(&api.Reply{Kind: &api.Reply_Read{Read: page}})})
		for range others {
			if err := <-heard; err != nil {
				t.Fatal(err)
			}
		}
	})
}
