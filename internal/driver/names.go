package driver

import (
	"cmp"
	"context"
	"iter"

	"keelson.dev/keelson/api"
)

// This file has the lists that are in the order of names.

// ending is how a partition's answer to a list by name ends. It may have no items, and still have more.
type ending interface {
	GetMore() bool
	GetAfter() string
}

// byName lists items in the order of their names. ask gets a partition's next ones, above a name.
func byName[T item](s span, start string, limit uint32, name func(T) string,
	ask func(ctx context.Context, s span, after string, limit uint32) ([]T, ending, error),
) lister[T] {
	return lister[T]{
		span: s, limit: api.PageLimit(limit),
		compare: func(a, b T) int { return cmp.Compare(name(a), name(b)) },
		fetch: func(ctx context.Context, s span, last T, limit uint32) (page[T], error) {
			for after := cmp.Or(name(last), start); ; {
				items, got, err := ask(ctx, s, after, limit)
				after = got.GetAfter()
				if len(items) > 0 || !got.GetMore() {
					return pageOf(items, got.GetMore()), err
				}
			}
		},
	}
}

// Scan is one page of keys, in name order.
func (d *Driver) Scan(ctx context.Context, namespace string, consistency api.Consistency, scan *api.Scan) (*api.ScanResult, error) {
	p, err := d.keys(namespace, consistency, scan).first(ctx, d)
	return &api.ScanResult{Keys: p.items, More: p.more, After: p.next.GetKey()}, err
}

// Keys is Scan, page after page.
func (d *Driver) Keys(ctx context.Context, namespace string, consistency api.Consistency, scan *api.Scan) iter.Seq2[*api.KeyValue, error] {
	return d.keys(namespace, consistency, scan).all(ctx, d)
}

func (d *Driver) keys(namespace string, consistency api.Consistency, scan *api.Scan) lister[*api.KeyValue] {
	return byName(spanOf(namespace, scan.Prefix), scan.After, scan.Limit, (*api.KeyValue).GetKey,
		func(ctx context.Context, s span, after string, limit uint32) ([]*api.KeyValue, ending, error) {
			q := &api.Query_Scan{Scan: &api.Scan{Prefix: scan.Prefix, After: after, Limit: limit}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Consistency: consistency, Kind: q})
			return reply.GetScan().GetKeys(), reply.GetScan(), err
		})
}

// ListStreams is one page of streams, in name order.
func (d *Driver) ListStreams(ctx context.Context, namespace string, list *api.ListStreams) (*api.ListStreamsResult, error) {
	p, err := d.streams(namespace, list).first(ctx, d)
	return &api.ListStreamsResult{Streams: p.items, More: p.more, After: p.next.GetStream()}, err
}

// Streams is ListStreams, page after page.
func (d *Driver) Streams(ctx context.Context, namespace string, list *api.ListStreams) iter.Seq2[*api.StreamInfo, error] {
	return d.streams(namespace, list).all(ctx, d)
}

func (d *Driver) streams(namespace string, list *api.ListStreams) lister[*api.StreamInfo] {
	return byName(spanOf(namespace, list.Prefix), list.After, list.Limit, (*api.StreamInfo).GetStream,
		func(ctx context.Context, s span, after string, limit uint32) ([]*api.StreamInfo, ending, error) {
			q := &api.Query_ListStreams{ListStreams: &api.ListStreams{Prefix: list.Prefix, After: after, Limit: limit}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: q})
			return reply.GetListStreams().GetStreams(), reply.GetListStreams(), err
		})
}

// ListGroups is one page of consumer groups, in name order.
func (d *Driver) ListGroups(ctx context.Context, namespace string, list *api.ListGroups) (*api.ListGroupsResult, error) {
	p, err := d.groups(namespace, list).first(ctx, d)
	return &api.ListGroupsResult{Groups: p.items, More: p.more, After: p.next.GetGroup()}, err
}

// Groups is ListGroups, page after page.
func (d *Driver) Groups(ctx context.Context, namespace string, list *api.ListGroups) iter.Seq2[*api.GroupInfo, error] {
	return d.groups(namespace, list).all(ctx, d)
}

func (d *Driver) groups(namespace string, list *api.ListGroups) lister[*api.GroupInfo] {
	return byName(spanOf(namespace, list.Prefix), list.After, list.Limit, (*api.GroupInfo).GetGroup,
		func(ctx context.Context, s span, after string, limit uint32) ([]*api.GroupInfo, ending, error) {
			q := &api.Query_ListGroups{ListGroups: &api.ListGroups{Prefix: list.Prefix, After: after, Limit: limit, Stream: list.Stream}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: q})
			return reply.GetListGroups().GetGroups(), reply.GetListGroups(), err
		})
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
		func(ctx context.Context, s span, after string, limit uint32) ([]queueEntry, ending, error) {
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

type workflowEntry = *api.CountRunsResult_Entry

// CountRuns is one page of the workflows that have runs which have not ended, in name order.
func (d *Driver) CountRuns(ctx context.Context, namespace string, count *api.CountRuns) (*api.CountRunsResult, error) {
	l := byName(spanOf(namespace, ""), count.After, count.Limit, workflowEntry.GetWorkflow,
		func(ctx context.Context, s span, after string, limit uint32) ([]workflowEntry, ending, error) {
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_CountRuns{CountRuns: &api.CountRuns{After: after, Limit: limit}}})
			return reply.GetCountRuns().GetWorkflows(), reply.GetCountRuns(), err
		})
	l.add = func(sum, share workflowEntry) {
		sum.Ready = sum.Ready + share.Ready
		sum.Running = sum.Running + share.Running
		sum.Waiting = sum.Waiting + share.Waiting
		sum.Paused = sum.Paused + share.Paused
		sum.Failing = sum.Failing + share.Failing
		sum.Stuck = sum.Stuck + share.Stuck
		sum.Served = sum.Served || share.Served
		sum.Overcounted = sum.Overcounted || share.Overcounted
	}
	p, err := l.first(ctx, d)
	return &api.CountRunsResult{Workflows: p.items, More: p.more, After: p.next.GetWorkflow()}, err
}
