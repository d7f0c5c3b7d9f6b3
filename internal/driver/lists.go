package driver

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"keelson.dev/keelson/api"
)

// This file lists things across partitions. Each list has one order over the whole cluster, so the
// last item of a page is all that the next page needs, whatever has been split meanwhile.

type item interface{ SizeVT() int }

// page is the beginning of a list.
type page[T item] struct {
	items []T
	more  bool
}

// next is the item after which the next page begins, or nil if there is none.
func (p page[T]) next() (last T) {
	if p.more {
		last = p.items[len(p.items)-1]
	}
	return last
}

// lister describes one list, from some point on.
type lister[T item] struct {
	span    span
	limit   int
	compare func(a, b T) int
	// fetch gets about limit items of one partition, and at least one if there are more. They follow
	// the item after, or the list's starting point if that is nil.
	fetch func(ctx context.Context, s span, after T, limit uint32) (page[T], error)
}

// page merges the partitions' lists. Items that compare as equal are never parted, so it may run
// over the limit by a few.
func (l lister[T]) page(ctx context.Context, d *Driver, after T) (merged page[T], err error) {
	// Names are spread evenly, so a little over an even share from each is usually enough.
	parts := len(d.cut(l.span))
	share := uint32(min(l.limit, 2*l.limit/parts+4))
	for bytes := 0; ; after = merged.items[len(merged.items)-1] {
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
				return page[T]{merged.items, true}, nil
			}
			merged.items, bytes = append(merged.items, next), bytes+next.SizeVT()
		}
		if merged.more = round.more; !merged.more || len(merged.items) >= l.limit {
			return merged, nil
		}
	}
}

// merge keeps the items before which no partition can have another.
func (l lister[T]) merge(pages []page[T]) (merged page[T]) {
	var horizon T
	for _, p := range pages {
		merged.items = append(merged.items, p.items...)
		if p.more && (!merged.more || l.compare(p.next(), horizon) < 0) {
			horizon, merged.more = p.next(), true
		}
	}
	if merged.more {
		merged.items = slices.DeleteFunc(merged.items, func(t T) bool { return l.compare(t, horizon) > 0 })
	}
	slices.SortStableFunc(merged.items, l.compare)
	return merged
}

func (l lister[T]) first(ctx context.Context, d *Driver) (page[T], error) {
	var start T
	return l.page(ctx, d, start)
}

// all yields the items of every page. An error is the last thing yielded.
func (l lister[T]) all(ctx context.Context, d *Driver) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var none, last T
		for more := true; more; {
			p, err := l.page(ctx, d, last)
			if err != nil {
				yield(none, err)
				return
			}
			for _, last = range p.items {
				if !yield(last, nil) {
					return
				}
			}
			more = p.more
		}
	}
}

// Scan is one page of keys, in name order.
func (d *Driver) Scan(ctx context.Context, namespace string, consistency api.Consistency, scan *api.Scan) (*api.ScanResult, error) {
	p, err := d.keys(namespace, consistency, scan).first(ctx, d)
	return &api.ScanResult{Keys: p.items, More: p.more, After: p.next().GetKey()}, err
}

// Keys is Scan, page after page.
func (d *Driver) Keys(ctx context.Context, namespace string, consistency api.Consistency, scan *api.Scan) iter.Seq2[*api.KeyValue, error] {
	return d.keys(namespace, consistency, scan).all(ctx, d)
}

func (d *Driver) keys(namespace string, consistency api.Consistency, scan *api.Scan) lister[*api.KeyValue] {
	return lister[*api.KeyValue]{
		span: spanOf(namespace, scan.Prefix), limit: api.PageLimit(scan.Limit),
		compare: func(a, b *api.KeyValue) int { return cmp.Compare(a.Key, b.Key) },
		fetch: func(ctx context.Context, s span, after *api.KeyValue, limit uint32) (page[*api.KeyValue], error) {
			part := &api.Scan{Prefix: scan.Prefix, After: cmp.Or(after.GetKey(), scan.After), Limit: limit}
			for {
				reply, err := d.askSpan(ctx, namespace, s, &api.Query{Consistency: consistency, Kind: &api.Query_Scan{Scan: part}})
				got := reply.GetScan()
				if part.After = got.GetAfter(); len(got.GetKeys()) > 0 || !got.GetMore() {
					return page[*api.KeyValue]{got.GetKeys(), got.GetMore()}, err
				}
			}
		},
	}
}

// ListDead is one page of a queue's dead letters, by number.
func (d *Driver) ListDead(ctx context.Context, namespace string, list *api.ListDead) (*api.ListDeadResult, error) {
	p, err := d.deadLetters(namespace, list).first(ctx, d)
	return &api.ListDeadResult{Jobs: p.items, More: p.more, After: p.next().GetId()}, err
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
				if part.After = got.GetAfter(); len(got.GetJobs()) > 0 || !got.GetMore() {
					return page[*api.Job]{got.GetJobs(), got.GetMore()}, err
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
			return page[schedule]{reply.GetListSchedules().GetSchedules(), reply.GetListSchedules().GetMore()}, err
		},
	}
}

// ListRuns is one page of runs, newest first. Its page token is the time at which its last was created.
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
		result.NextPage = binary.AppendVarint(nil, p.next().CreatedAtMs)
	}
	return result, err
}

// Runs is ListRuns, page after page.
func (d *Driver) Runs(ctx context.Context, namespace string, list *api.ListRuns) iter.Seq2[*api.RunInfo, error] {
	return d.runs(namespace, list).all(ctx, d)
}

func (d *Driver) runs(namespace string, list *api.ListRuns) lister[*api.RunInfo] {
	return lister[*api.RunInfo]{
		span: spanOf(namespace, ""), limit: api.PageLimit(list.Limit),
		compare: func(a, b *api.RunInfo) int { return cmp.Compare(b.CreatedAtMs, a.CreatedAtMs) },
		fetch: func(ctx context.Context, s span, after *api.RunInfo, limit uint32) (page[*api.RunInfo], error) {
			return d.runsOf(ctx, namespace, s, &api.ListRuns{Workflow: list.Workflow, Status: list.Status, Failing: list.Failing, Limit: limit + 1,
				CreatedAfterMs: list.CreatedAfterMs, CreatedBeforeMs: cmp.Or(after.GetCreatedAtMs(), list.CreatedBeforeMs)})
		},
	}
}

// runsOf follows one partition's page tokens until it has all the runs of at least one millisecond,
// and leaves out those of the last, which may be incomplete.
func (d *Driver) runsOf(ctx context.Context, namespace string, s span, list *api.ListRuns) (page[*api.RunInfo], error) {
	var runs []*api.RunInfo
	for {
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListRuns{ListRuns: list}})
		runs, list.Page = append(runs, reply.GetListRuns().GetRuns()...), reply.GetListRuns().GetNextPage()
		if len(list.Page) == 0 {
			return page[*api.RunInfo]{runs, false}, err
		}
		if whole := slices.IndexFunc(runs, func(r *api.RunInfo) bool { return r.CreatedAtMs == runs[len(runs)-1].CreatedAtMs }); whole > 0 {
			return page[*api.RunInfo]{runs[:whole], true}, nil
		}
	}
}
