package keelson_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAMemberThatIsStoppingKeepsItsStreamUntilItsHandlerReturns(t *testing.T) {
	const lease = 2 * time.Second
	for name, stops := range map[string]bool{"it is stopped": true, "it goes on": false} { // The second is a control.
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{Configure: nodetest.InMemory}) // A slow disk could cost the lease.
			prices := keelson.NewStreams[int]("prices/")
			f.ok(errorOf(prices.Append(f.ctx, f.client, "lamps", []int{0, 1, 2})))

			var mu sync.Mutex
			var applied []int
			began, finished := make(chan struct{}), make(chan struct{})
			member := func(slow bool) func(context.Context) error {
				return func(ctx context.Context) error {
					opts := keelson.GroupOptions{Streams: []string{"lamps"}, Lease: lease}
					return prices.Consume(ctx, f.client, "mirror", opts, func(_ context.Context, record keelson.Record[int]) error {
						if slow && record.Value == 0 { // It finishes the work that it has begun.
							close(began)
							time.Sleep(2 * lease)
							defer close(finished)
						}
						mu.Lock()
						defer mu.Unlock()
						applied = append(applied, record.Value)
						return nil
					})
				}
			}
			stopFirst := f.background(member(true))
			received(f, began)
			f.background(member(false))
			if stops {
				stopFirst()
			}
			received(f, finished)
			f.cluster.Await("the last record", func() bool {
				mu.Lock()
				defer mu.Unlock()
				return slices.Contains(applied, 2)
			})
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(applied, []int{0, 1, 2}) {
				t.Fatalf("with no fault, the records were applied in the order %v", applied)
			}
		})
	}
}
