package driver

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
)

// span is the slots from slot up to end. Work across partitions is kept by span and not by
// partition, because a span stays meaningful when its partition splits.
type span struct{ slot, end uint32 }

// spanOf is where the names that begin with prefix can live.
func spanOf(namespace, prefix string) span {
	if api.SingleRoute(namespace) || api.Route(prefix) != prefix {
		return spanOfName(namespace, prefix)
	}
	return span{0, api.Slots}
}

func spanOfName(namespace, name string) span {
	slot := api.NameSlot(cmp.Or(namespace, api.DefaultNamespace), name)
	return span{slot, slot + 1}
}

// partsOf divides a span where partitions meet.
func (d *Driver) partsOf(s span) (parts []span) {
	layout := d.Layout()
	for s.slot < s.end {
		end := min(layout.Owner(s.slot).SlotEnd, s.end)
		parts = append(parts, span{s.slot, end})
		s.slot = end
	}
	return parts
}

// inOnePartition tells whether one partition owns all of s.
func (d *Driver) inOnePartition(s span) bool {
	return d.Layout().Owner(s.slot).GetSlotEnd() >= s.end
}

// eachPart calls fn for every partition's part of s, all at once, and joins the results in slot order.
// A part that turns out to have been split is cut up and tried again.
func eachPart[T any](ctx context.Context, d *Driver, s span, fn func(context.Context, span) (T, error)) ([]T, error) {
	parts := d.partsOf(s)
	if err := d.spread(ctx, len(parts)); err != nil {
		return nil, err
	}
	results := make([][]T, len(parts))
	group, ctx := errgroup.WithContext(d.withCallersStopwatch(ctx))
	for i, part := range parts {
		group.Go(func() error {
			results[i] = make([]T, 1)
			err := contained(func() (err error) {
				results[i][0], err = fn(ctx, part)
				return err
			})
			if isMoved(err) && ctx.Err() == nil {
				results[i], err = eachPart(ctx, d, part, fn)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(results...), err
}

// askSpan is Ask for a query that covers s.
func (d *Driver) askSpan(ctx context.Context, namespace string, s span, q *api.Query) (*api.Reply, error) {
	q.Namespace, q.Slot, q.SlotEnd = namespace, s.slot, s.end
	if refusal := q.CheckFormat(d.Layout().GetFormat()); refusal != nil { // An older node would pass over what it does not know.
		return nil, refusal
	}
	return d.Ask(ctx, q)
}
