package sdktest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Records that came after a group had joined are either handled, or their loss is an error, also if the group had handled none before.
func TestAGroupIsToldOfRetentionEvenBeforeItsFirstRecord(t *testing.T) {
	for name, handled := range map[string]int{"after one record": 1, "before its first record": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{Nodes: 1})
			orders, opts := keelson.NewStreams[int]("orders/"), keelson.GroupOptions{Streams: []string{"acme"}}

			// A member joins, and fails at a record.
			f.ok(errorOf(orders.Append(f.ctx, f.client, "acme", []int{0, 1})))
			poison := errors.New("poison")
			if err := orders.Consume(f.ctx, f.client, "billing", opts, func(_ context.Context, record keelson.Record[int]) error {
				if record.Value == handled {
					return poison
				}
				return nil
			}); !errors.Is(err, poison) {
				t.Fatal(err)
			}

			// While it is away, 100 records come, and retention removes them.
			f.ok(errorOf(orders.Append(f.ctx, f.client, "acme", slices.Repeat([]int{1}, 100))))
			f.ok(orders.Retain(f.ctx, f.client, "acme", keelson.Retention{MaxAge: 100 * time.Millisecond}))
			f.cluster.Await("the records to go", func() bool {
				info, err := orders.Describe(f.ctx, f.client, "acme")
				return err == nil && info.First == info.End
			})
			f.ok(orders.Retain(f.ctx, f.client, "acme", keelson.Retention{MaxAge: keelson.AnyAge}))
			f.ok(errorOf(orders.Append(f.ctx, f.client, "acme", []int{2})))

			var first uint64
			err := orders.Consume(f.ctx, f.client, "billing", opts, func(_ context.Context, record keelson.Record[int]) error {
				first = record.Offset
				return errors.New("enough")
			})
			if !errors.Is(err, keelson.ErrTruncated) {
				t.Fatalf("the group went from offset %d to %d without SkipTruncated, and without an error (%v)", handled, first, err)
			}
		})
	}
}

// Every append takes the stream's oldest record away, so its first offset is out of date as soon as it is known.
func TestANewGroupBeginsInAStreamThatIsBeingTrimmed(t *testing.T) {
	f := newFixture(t, nodetest.Options{Nodes: 1})
	orders, opts := keelson.NewStreams[int]("orders/"), keelson.GroupOptions{Streams: []string{"acme"}}
	for range 5 {
		f.ok(errorOf(orders.Append(f.ctx, f.client, "acme", make([]int, 1000))))
	}
	info, err := orders.Describe(f.ctx, f.client, "acme")
	f.ok(err)
	f.ok(orders.Retain(f.ctx, f.client, "acme", keelson.Retention{MaxBytes: info.Bytes}))
	for range 4 {
		f.background(func(ctx context.Context) error {
			for ctx.Err() == nil {
				_, _ = orders.Append(ctx, f.client, "acme", []int{0})
			}
			return nil
		})
	}
	enough := errors.New("enough")
	for i := range 100 {
		f.fails(orders.Consume(f.ctx, f.client, fmt.Sprint("group", i), opts, func(context.Context, keelson.Record[int]) error { return enough }), enough)
	}
}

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
