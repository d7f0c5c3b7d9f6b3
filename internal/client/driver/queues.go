package driver

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"keelson.dev/keelson/api"
)

// DescribeQueue adds up the counts of all partitions.
func (d *Driver) DescribeQueue(ctx context.Context, namespace, queue string) (*api.QueueInfo, error) {
	parts, err := eachPart(ctx, d, spanOf(namespace, ""), func(ctx context.Context, s span) (*api.QueueInfo, error) {
		var pause Backoff
		for {
			info, err := d.countJobs(ctx, namespace, queue, s)
			if !info.GetOvercounted() { // as it is for a moment after a split
				return info, err
			}
			_ = pause.Wait(ctx) // the next attempt looks at ctx
		}
	})
	if err != nil {
		return nil, err
	}
	sum := new(api.QueueInfo)
	for _, part := range parts {
		addJobs(sum, part)
	}
	return sum, nil
}

func addJobs(sum, part *api.QueueInfo) {
	sum.Ready += part.GetReady()
	sum.Waiting += part.GetWaiting()
	sum.Held += part.GetHeld()
	sum.Leased += part.GetLeased()
	sum.Dead += part.GetDead()
	sum.Overcounted = sum.Overcounted || part.GetOvercounted()
}

// Redrive revives or discards one dead letter, or up to a limit of them, or with neither all. It is one command
// for each partition and page, so the result counts what was done even along with an error.
func (d *Driver) Redrive(ctx context.Context, namespace string, r *api.Redrive) (*api.RedriveResult, error) {
	total := new(api.RedriveResult)
	if r.JobId != "" {
		_, err := d.redrive(ctx, namespace, 0, r, total)
		return total, err
	}
	err := d.redriveMany(ctx, namespace, r, total)
	if err != nil && total.Jobs > 0 {
		Refusal(err).OutcomeUnknown = true // "not applied" would not be true of the whole
	}
	return total, err
}

// redriveMany goes through each partition's dead letters once, however fast they die again.
func (d *Driver) redriveMany(ctx context.Context, namespace string, r *api.Redrive, total *api.RedriveResult) error {
	limit := cmp.Or(r.Limit, math.MaxUint32)
	parts, err := d.partsWithDead(ctx, namespace, r.Queue)
	if err != nil {
		return err
	}
	for len(parts) > 0 && total.Jobs < limit {
		part := parts[0]
		parts = parts[1:]
		page := &api.Redrive{Queue: r.Queue, Limit: min(limit-total.Jobs, api.MaxPage), Discard: r.Discard, Next: part.next, SlotEnd: part.end}
		result, err := d.redrive(ctx, namespace, part.slot, page, total)
		if err != nil {
			return err
		}
		if end := result.GetSlotEnd(); end != 0 {
			parts = append(parts, deadPart{span{end, part.end}, part.next})
			part.end = end
		}
		if part.next = result.GetNext(); part.next != nil {
			parts = slices.Insert(parts, 0, part)
		}
	}
	total.More = len(parts) > 0
	return nil
}

// deadPart is a span whose dead letters have been handled up to next.
type deadPart struct {
	span
	next *api.RedriveCursor
}

func (d *Driver) partsWithDead(ctx context.Context, namespace, queue string) ([]deadPart, error) {
	all, err := eachPart(ctx, d, spanOf(namespace, ""), func(ctx context.Context, s span) (deadPart, error) {
		info, err := d.countJobs(ctx, namespace, queue, s)
		if info.GetDead() == 0 {
			return deadPart{}, err
		}
		return deadPart{span: s}, err
	})
	return slices.DeleteFunc(all, func(part deadPart) bool { return part == deadPart{} }), err
}

func (d *Driver) redrive(ctx context.Context, namespace string, slot uint32, r *api.Redrive, total *api.RedriveResult) (*api.RedriveResult, error) {
	reply, err := d.Do(ctx, &api.Command{Namespace: namespace, Slot: slot, Effects: []*api.Effect{{Kind: &api.Effect_Redrive{Redrive: r}}}})
	if err != nil {
		return nil, err
	}
	result := reply.Results[0].GetRedrive()
	total.Jobs += result.GetJobs()
	return result, nil
}

func (d *Driver) countJobs(ctx context.Context, namespace, queue string, s span) (*api.QueueInfo, error) {
	q := &api.Query{Kind: &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: queue}}}
	reply, err := d.askSpan(ctx, namespace, s, q)
	return reply.GetQueue(), err
}

type queueEntry = *api.ListQueuesResult_Entry

// ListQueues is one page of the queues that have jobs, in name order.
func (d *Driver) ListQueues(ctx context.Context, namespace string, list *api.ListQueues) (*api.ListQueuesResult, error) {
	p, err := d.queues(namespace, list).first(ctx, d)
	return &api.ListQueuesResult{Queues: p.items, More: p.more, After: p.next.GetQueue()}, err
}

// Queues is ListQueues, page after page.
func (d *Driver) Queues(ctx context.Context, namespace string, list *api.ListQueues) iter.Seq2[*api.ListQueuesResult_Entry, error] {
	return d.queues(namespace, list).all(ctx, d)
}

func (d *Driver) queues(namespace string, list *api.ListQueues) lister[queueEntry] {
	l := byName(spanOf(namespace, ""), list.After, list.Limit, queueEntry.GetQueue,
		func(ctx context.Context, s span, after string, limit uint32) ([]queueEntry, nameEnd, error) {
			q := &api.Query_ListQueues{ListQueues: &api.ListQueues{Prefix: list.Prefix, After: after, Limit: limit}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: q})
			return reply.GetListQueues().GetQueues(), reply.GetListQueues(), err
		})
	l.add = func(sum, share queueEntry) {
		addJobs(sum.Jobs, share.Jobs)
		if at := share.OldestPushedAtMs; at != 0 {
			sum.OldestPushedAtMs = min(cmp.Or(sum.OldestPushedAtMs, at), at)
		}
	}
	return l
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
	return jobLister(namespace, list.After, list.Limit, func(ctx context.Context, s span, after string, limit uint32) (jobPage, error) {
		part := &api.ListDead{Queue: list.Queue, After: after, Limit: limit}
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListDead{ListDead: part}})
		return reply.GetListDead(), err
	})
}

// ListLeased is one page of a queue's leased jobs, by number.
func (d *Driver) ListLeased(ctx context.Context, namespace string, list *api.ListLeased) (*api.ListLeasedResult, error) {
	p, err := d.leasedJobs(namespace, list).first(ctx, d)
	return &api.ListLeasedResult{Jobs: p.items, More: p.more, After: p.next.GetId()}, err
}

// LeasedJobs is ListLeased, page after page.
func (d *Driver) LeasedJobs(ctx context.Context, namespace string, list *api.ListLeased) iter.Seq2[*api.Job, error] {
	return d.leasedJobs(namespace, list).all(ctx, d)
}

func (d *Driver) leasedJobs(namespace string, list *api.ListLeased) lister[*api.Job] {
	return jobLister(namespace, list.After, list.Limit, func(ctx context.Context, s span, after string, limit uint32) (jobPage, error) {
		part := &api.ListLeased{Queue: list.Queue, After: after, Limit: limit}
		reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListLeased{ListLeased: part}})
		return reply.GetListLeased(), err
	})
}

// jobPage is one partition's answer to a list of jobs.
type jobPage interface {
	pageEnd[string]
	GetJobs() []*api.Job
}

// jobLister merges the pages that ask gives, by the jobs' numbers.
func jobLister(
	namespace, after string, limit uint32, ask func(ctx context.Context, s span, after string, limit uint32) (jobPage, error),
) lister[*api.Job] {
	return lister[*api.Job]{
		span: spanOf(namespace, ""), limit: api.PageLimit(limit),
		compare: func(a, b *api.Job) int { return compareJobIDs(a.Id, b.Id) },
		fetch: func(ctx context.Context, s span, last *api.Job, limit uint32) (page[*api.Job], error) {
			start := cmp.Or(last.GetId(), after)
			// A partition goes on after a number, and may have a later job with the same number as start.
			from := start
			if number, route, ok := api.ParseJobID(start); ok && number > 0 {
				from = api.JobID(number-1, route)
			}
			return firstItems(from, func(after string) ([]*api.Job, pageEnd[string], error) {
				part, err := ask(ctx, s, after, limit)
				return slices.DeleteFunc(part.GetJobs(), func(job *api.Job) bool { return compareJobIDs(job.Id, start) <= 0 }), part, err
			})
		},
	}
}

// compareJobIDs goes by the numbers, and then by the routes. Every partition may have a job of one number, and
// all of those would be too much for a page.
func compareJobIDs(a, b string) int {
	numberA, routeA, _ := api.ParseJobID(a)
	numberB, routeB, _ := api.ParseJobID(b)
	return cmp.Or(cmp.Compare(numberA, numberB), cmp.Compare(routeA, routeB))
}
