package driver

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// This file lists things across partitions. Each list has one order over the whole cluster, so the
// last item of a page is all that the next page needs, whatever has been split meanwhile.

// searchTime is how long a page goes on looking for items, before it tells how far it has come.
const searchTime = 50 * time.Millisecond

type item interface {
	proto.Message
	SizeVT() int
	MarshalVT() ([]byte, error)
}

// page is the beginning of a list.
type page[T item] struct {
	items []T
	more  bool
	// next is set with more: the next page begins after it. It may lie beyond the last item, and
	// then has only what compare looks at.
	next T
}

// pageOf is a page that ends with its last item.
func pageOf[T item](items []T, more bool) page[T] {
	if !more {
		return page[T]{items: items}
	}
	return page[T]{items, true, items[len(items)-1]}
}

// lister describes one list, from some point on.
type lister[T item] struct {
	span    span
	limit   int
	compare func(a, b T) int
	// fetch gets about limit items of one partition, and gets further if there are more. They follow
	// the item after, or the list's starting point if that is nil.
	fetch func(ctx context.Context, s span, after T, limit uint32) (page[T], error)
	// add is set if each partition has a share of the same item.
	add func(sum, share T)
	// mayEndShort is set if a page may end short, after searchTime and a round that has found little.
	mayEndShort bool
}

// page merges the partitions' lists. Items that compare as equal are never parted, so it may run
// over the limit by a few.
func (l lister[T]) page(ctx context.Context, d *Driver, after T) (merged page[T], err error) {
	// Names are spread evenly, so a little over an even share from each is usually enough.
	parts := len(d.partsOf(l.span))
	share := uint32(min(l.limit, 2*l.limit/parts+4))
	for bytes, began := 0, time.Now(); ; after = merged.next {
		round, err := l.round(ctx, d, after, share)
		if err != nil {
			return page[T]{}, err
		}
		for i, next := range round.items {
			full := len(merged.items) >= l.limit || bytes >= api.MaxPageBytes
			if full && (i == 0 || l.compare(round.items[i-1], next) != 0) {
				return pageOf(merged.items, true), nil
			}
			merged.items = append(merged.items, next)
			bytes += next.SizeVT()
		}
		merged.more, merged.next = round.more, round.next
		if !merged.more || len(merged.items) >= l.limit || l.mayEndShort && len(round.items) < int(share) && time.Since(began) >= searchTime {
			return merged, nil
		}
	}
}

// round asks every partition once. Each may answer with a whole page, so where replies need room, they are
// merged and cut down to one page whenever they have come to two.
func (l lister[T]) round(ctx context.Context, d *Driver, after T, share uint32) (page[T], error) {
	var (
		room    = d.roomOf(ctx)
		mu      sync.Mutex
		arrived []*page[T]
		bytes   int
	)
	pages, err := eachPart(ctx, d, l.span, func(ctx context.Context, s span) (*page[T], error) {
		p, err := l.fetch(ctx, s, after, share)
		if err != nil || room == nil {
			return &p, err
		}
		mu.Lock()
		defer mu.Unlock()
		if arrived, bytes = append(arrived, &p), bytes+p.size(); bytes > 2*api.MaxPageBytes {
			kept := l.cutDown(l.merge(arrived), bytes, room)
			for _, merged := range arrived {
				*merged = page[T]{}
			}
			p, arrived, bytes = kept, []*page[T]{&p}, kept.size()
		}
		return &p, nil
	})
	if err != nil {
		return page[T]{}, err
	}
	merged := l.merge(pages)
	if bytes > api.MaxPageBytes/16 { // Many rounds may follow.
		merged = l.cutDown(merged, bytes, room)
	}
	return merged, nil
}

// cutDown keeps one page of what was merged from so many bytes, and gives back the room for the rest.
func (l lister[T]) cutDown(p page[T], from int, room ReplyRoom) page[T] {
	bytes := 0
	for i, next := range p.items {
		if bytes >= api.MaxPageBytes && l.compare(p.items[i-1], next) != 0 {
			p = pageOf(p.items[:i], true)
			break
		}
		bytes += next.SizeVT()
	}
	if bytes >= from {
		return p
	}
	kept := page[T]{items: make([]T, len(p.items)), more: p.more}
	for i, next := range p.items {
		kept.items[i] = detach(next)
	}
	if p.more {
		kept.next = detach(p.next)
	}
	room.Drop(from - bytes)
	return kept
}

// detach copies an item out of the reply that it was decoded in, all of which it would keep in memory.
func detach[T item](t T) T {
	copied := t.ProtoReflect().New().Interface()
	if data, err := t.MarshalVT(); err != nil || proto.Unmarshal(data, copied) != nil {
		return t
	}
	return copied.(T)
}

func (p page[T]) size() (bytes int) {
	for _, next := range p.items {
		bytes += next.SizeVT()
	}
	return bytes
}

// merge keeps the items before which no partition can have another.
func (l lister[T]) merge(pages []*page[T]) (merged page[T]) {
	for _, p := range pages {
		merged.items = append(merged.items, p.items...)
		if p.more && (!merged.more || l.compare(p.next, merged.next) < 0) {
			merged.next, merged.more = p.next, true
		}
	}
	if merged.more {
		merged.items = slices.DeleteFunc(merged.items, func(t T) bool { return l.compare(t, merged.next) > 0 })
	}
	slices.SortStableFunc(merged.items, l.compare)
	if l.add == nil {
		return merged
	}
	var sums []T
	for _, share := range merged.items {
		if n := len(sums); n > 0 && l.compare(sums[n-1], share) == 0 {
			l.add(sums[n-1], share)
		} else {
			sums = append(sums, share)
		}
	}
	merged.items = sums
	return merged
}

func (l lister[T]) first(ctx context.Context, d *Driver) (page[T], error) {
	var start T
	return l.page(ctx, d, start)
}

// all yields the items of every page. An error is the last thing yielded.
func (l lister[T]) all(ctx context.Context, d *Driver) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for p := (page[T]{more: true}); p.more; {
			var err error
			if p, err = l.page(ctx, d, p.next); err != nil {
				yield(p.next, err)
				return
			}
			for _, item := range p.items {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// pageEnd is how a partition's answer to a list ends: whether there is more, and after which position.
type pageEnd[P any] interface {
	GetMore() bool
	GetAfter() P
}

// firstItems asks one partition from a position on, until it has items or has come to the end. An
// answer may be empty and still have more, if the partition has passed over many rows.
func firstItems[T item, P any](after P, ask func(after P) ([]T, pageEnd[P], error)) (page[T], error) {
	for {
		items, end, err := ask(after)
		if len(items) > 0 || !end.GetMore() {
			return pageOf(items, end.GetMore()), err
		}
		after = end.GetAfter()
	}
}

// nameEnd is the pageEnd of a list by name.
type nameEnd = pageEnd[string]

// byName lists items in the order of their names. ask gets a partition's next ones, above a name.
func byName[T item](s span, start string, limit uint32, name func(T) string,
	ask func(ctx context.Context, s span, after string, limit uint32) ([]T, nameEnd, error),
) lister[T] {
	return lister[T]{
		span: s, limit: api.PageLimit(limit),
		compare: func(a, b T) int { return cmp.Compare(name(a), name(b)) },
		fetch: func(ctx context.Context, s span, last T, limit uint32) (page[T], error) {
			return firstItems(cmp.Or(name(last), start), func(after string) ([]T, nameEnd, error) {
				return ask(ctx, s, after, limit)
			})
		},
	}
}
