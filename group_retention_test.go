package keelson_test

import (
	"context"
	"errors"
	"slices"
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
			f.ok(orders.Retain(f.ctx, f.client, "acme", keelson.Retention{}))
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
