package gateway

import (
	"context"
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/lobby"
	"keelson.dev/keelson/internal/wire/transport"
)

// BenchmarkRoundTrip sends batches of calls the size of a step from a client through the gateway to a leader, which
// answers at once. An op is one call.
func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{2, 32} {
		b.Run(fmt.Sprint("batch=", size), func(b *testing.B) {
			layout := &api.Layout{Partitions: []*api.Partition{{Id: 1, SlotEnd: api.Slots, Nodes: []uint32{1}}}}
			g := New(9, layout, func(context.Context, uint32, Target) (Link, error) {
				near, far := transport.Pipe()
				go answerAtOnce(far)
				return Remote(near), nil
			})
			defer g.Close()
			client, served := transport.Pipe()
			defer client.Close()
			guest := lobby.New(b.Context(), 384<<20, func(int) {}).Enter(func() {})
			go g.Serve(b.Context(), served, Client{Refusals: new(Refusals), Memory: guest})
			batch := make([]transport.Message, size)
			for i := range batch {
				batch[i] = &api.Call{Tag: uint64(i + 1), Command: make([]byte, 300)}
			}
			b.ReportAllocs()
			for awaited, sent := 1, 0; sent < b.N; sent += size { // The first answer is the greeting.
				if err := client.SendNow(batch...); err != nil {
					b.Fatal(err)
				}
				for awaited += size; awaited > 0; {
					answers, err := client.Receive()
					if err != nil {
						b.Fatal(err)
					}
					awaited -= len(answers)
				}
			}
		})
	}
}

func answerAtOnce(link *transport.Conn) {
	defer link.Close()
	in, reply := Calls{Conn: link}, make([]byte, 60)
	for calls, err := in.Receive(); err == nil; calls, err = in.Receive() {
		answers := make([]*api.Answer, len(calls))
		for i, call := range calls {
			answers[i] = &api.Answer{Tag: call.Tag, Reply: reply}
		}
		Answers{link}.Answer(answers)
	}
}
