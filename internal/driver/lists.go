package driver

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// This file lists things across partitions. Each list has one order over the whole cluster, so the
// last item of a page is all that the next page needs, whatever has been split meanwhile.

// searchTime is how long a page goes on looking for items, before it tells how far it has come.
const searchTime = 500 * time.Millisecond

type item interface{ SizeVT() int }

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
	// searches is set if a page may end short, after searchTime.
	searches bool
}

// page merges the partitions' lists. Items that compare as equal are never parted, so it may run
// over the limit by a few.
func (l lister[T]) page(ctx context.Context, d *Driver, after T) (merged page[T], err error) {
	// Names are spread evenly, so a little over an even share from each is usually enough.
	parts := len(d.cut(l.span))
	share := uint32(min(l.limit, 2*l.limit/parts+4))
	for bytes, began := 0, time.Now(); ; after = merged.next {
		pages, err := each(ctx, d, l.span, func(ctx context.Context, s span) (page[T], error) {
			return l.fetch(ctx, s, after, share)
		})
		if err != nil {
			return page[T]{}, err
		}
		round := l.merge(pages)
		for i, next := range round.items {
			full := len(merged.items) >= l.limit || bytes >= api.MaxPageBytes
			if full && (i == 0 || l.compare(round.items[i-1], next) != 0) {
				return pageOf(merged.items, true), nil
			}
			merged.items = append(merged.items, next)
			bytes = bytes + next.SizeVT()
		}
		merged.more, merged.next = round.more, round.next
		if !merged.more || len(merged.items) >= l.limit || l.searches && time.Since(began) >= searchTime {
			return merged, nil
		}
	}
}

// merge keeps the items before which no partition can have another.
func (l lister[T]) merge(pages []page[T]) (merged page[T]) {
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

// ListDead is one page of a queue's dead letters, by number.
func (d *Driver) ListDead(ctx context.Context, namespace string, list *api.ListDead) (*api.ListDeadResult, error) {
	p, err := d.deadLetters(namespace, list).first(ctx, d)
	return &api.ListDeadResult{Jobs: p.items, More: p.more, After: p.next.GetId()}, err
}

// DeadLetters is ListDead, page after page.
func (d *Driver) DeadLetters(ctx context.Context, namespace string, list *api.ListDead) iter.Seq2[*api.Job, error] {
	return d.deadLetters(namespace, list).all(ctx, d)
}

func (d *Driver) deadLetters(namespace string, list *api.ListDead) lister[*api.Job] {
	number := func(job *api.Job) uint64 {
		n, _, _ := api.ParseJobID(job.Id)
		return n
	}
	return lister[*api.Job]{
		span: spanOf(namespace, ""), limit: api.PageLimit(list.Limit),
		compare: func(a, b *api.Job) int { return cmp.Compare(number(a), number(b)) },
		fetch: func(ctx context.Context, s span, after *api.Job, limit uint32) (page[*api.Job], error) {
			part := &api.ListDead{Queue: list.Queue, After: cmp.Or(after.GetId(), list.After), Limit: limit}
			for {
				reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListDead{ListDead: part}})
				got := reply.GetListDead()
				part.After = got.GetAfter()
				if len(got.GetJobs()) > 0 || !got.GetMore() {
					return pageOf(got.GetJobs(), got.GetMore()), err
				}
			}
		},
	}
}

type schedule = *api.ListSchedulesResult_Entry

// ListSchedules is one page of schedules, in name order.
func (d *Driver) ListSchedules(ctx context.Context, namespace string, list *api.ListSchedules) (*api.ListSchedulesResult, error) {
	p, err := d.schedules(namespace, list).first(ctx, d)
	return &api.ListSchedulesResult{Schedules: p.items, More: p.more}, err
}

// Schedules is ListSchedules, page after page.
func (d *Driver) Schedules(ctx context.Context, namespace string, list *api.ListSchedules) iter.Seq2[*api.ListSchedulesResult_Entry, error] {
	return d.schedules(namespace, list).all(ctx, d)
}

func (d *Driver) schedules(namespace string, list *api.ListSchedules) lister[schedule] {
	return lister[schedule]{
		span: spanOf(namespace, ""), limit: api.PageLimit(list.Limit),
		compare: func(a, b schedule) int { return cmp.Compare(a.Schedule.Name, b.Schedule.Name) },
		fetch: func(ctx context.Context, s span, after schedule, limit uint32) (page[schedule], error) {
			part := &api.ListSchedules{After: cmp.Or(after.GetSchedule().GetName(), list.After), Limit: limit}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListSchedules{ListSchedules: part}})
			return pageOf(reply.GetListSchedules().GetSchedules(), reply.GetListSchedules().GetMore()), err
		},
	}
}

// ListRuns is one page of runs, newest first. Its page token is the time that it has come back to.
func (d *Driver) ListRuns(ctx context.Context, namespace string, list *api.ListRuns) (*api.ListRunsResult, error) {
	var after *api.RunInfo
	if len(list.Page) > 0 {
		ms, n := binary.Varint(list.Page)
		if n != len(list.Page) {
			return nil, api.Errorf(api.Code_CODE_INVALID, "the page token is not from a list of runs")
		}
		after = &api.RunInfo{CreatedAtMs: ms}
	}
	p, err := d.runs(namespace, list).page(ctx, d, after)
	result := &api.ListRunsResult{Runs: p.items}
	if p.more {
		result.NextPage = binary.AppendVarint(nil, p.next.CreatedAtMs)
		result.ReachedMs = p.next.CreatedAtMs
	}
	return result, err
}

// Runs is ListRuns, page after page.
func (d *Driver) Runs(ctx context.Context, namespace string, list *api.ListRuns) iter.Seq2[*api.RunInfo, error] {
	return d.runs(namespace, list).all(ctx, d)
}

func (d *Driver) runs(namespace string, list *api.ListRuns) lister[*api.RunInfo] {
	return lister[*api.RunInfo]{
		span: spanOf(namespace, ""), limit: api.PageLimit(list.Limit), searches: true,
		compare: func(a, b *api.RunInfo) int { return cmp.Compare(b.CreatedAtMs, a.CreatedAtMs) },
		fetch: func(ctx context.Context, s span, after *api.RunInfo, limit uint32) (page[*api.RunInfo], error) {
			part := proto.CloneOf(list)
			part.Page = nil
			part.Limit = limit + 1
			part.CreatedBeforeMs = cmp.Or(after.GetCreatedAtMs(), list.CreatedBeforeMs)
			return d.runsOf(ctx, namespace, s, part)
		},
	}
}

// runsOf follows one partition's page tokens until it has passed at least one whole millisecond,
// and leaves out the runs of the last, which may be incomplete.
func (d *Driver) runsOf(ctx context.Context, namespace string, s span, list *api.ListRuns) (page[*api.RunInfo], error) {
	var runs []*api.RunInfo
	for newest := cmp.Or(list.CreatedBeforeMs, math.MaxInt64) - 1; ; {
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListRuns{ListRuns: list}})
		got := reply.GetListRuns()
		runs = append(runs, got.GetRuns()...)
		list.Page = got.GetNextPage()
		if len(list.Page) == 0 {
			return pageOf(runs, false), err
		}
		if got.ReachedMs < newest {
			runs = slices.DeleteFunc(runs, func(r *api.RunInfo) bool { return r.CreatedAtMs == got.ReachedMs })
			return page[*api.RunInfo]{runs, true, &api.RunInfo{CreatedAtMs: got.ReachedMs + 1}}, nil
		}
	}
}
