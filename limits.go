package keelson

import (
	"cmp"
	"context"
	"iter"

	"keelson.dev/keelson/api"
)

// Limit bounds the work of a queue or a workflow across the whole cluster. Work that it holds back
// waits, and takes turns by its FairnessKey. A job or run must pass both the limit of its key and
// the one for all keys together. A field that is zero is not set.
type Limit struct {
	// Key makes it the limit of one fairness key. EachKey makes it that of every key that has none of
	// its own, each counted for itself. With neither, it is for all work together.
	Key     string
	EachKey bool
	// Concurrency is how many jobs may be leased, or runs may have begun and not ended, at once. A job
	// that becomes a run counts until that run ends. A parent lends its room to a child that it waits for.
	Concurrency int
	// Rate is how many may be leased, or may begin, in a second.
	Rate float64
	// Burst is how many may go at once in spite of Rate. The default is one, plus what Rate allows in 100 ms.
	Burst int
}

// SetLimit sets the bounds that are not zero in the queue's limit with the same Key and EachKey, and leaves its
// others as they are. It needs a Concurrency or a Rate: [Queue.RemoveLimit] removes them. It returns once the
// change holds everywhere, also for the jobs that were already waiting.
func (q Queue[T]) SetLimit(ctx context.Context, c *Client, limit Limit) error {
	return c.setLimit(ctx, LimitInfo{Queue: q.name, Limit: limit})
}

// SetLimit is [Queue.SetLimit] for the workflow's runs, however they are started.
func (wf Workflow[In, Out]) SetLimit(ctx context.Context, c *Client, limit Limit) error {
	return c.setLimit(ctx, LimitInfo{Workflow: wf.name, Limit: limit})
}

func (c *Client) setLimit(ctx context.Context, l LimitInfo) error {
	if err := cmp.Or(checkOutsideTx(ctx), checkCount("Concurrency", l.Concurrency), checkCount("Burst", l.Burst)); err != nil {
		return err
	}
	if l.Concurrency == 0 && l.Rate == 0 {
		return invalidf("a limit needs a Concurrency or a Rate above 0: to remove one, use RemoveLimit")
	}
	return publicError(c.driver.SetLimit(ctx, c.namespace, &api.LimitChange{
		Scope:       &api.LimitScope{Queue: l.Queue, Workflow: l.Workflow, Key: l.Key, EachKey: l.EachKey},
		Concurrency: unlessZero(uint32(l.Concurrency)), Rate: unlessZero(l.Rate), Burst: unlessZero(uint32(l.Burst)),
	}))
}

func unlessZero[T uint32 | uint64 | int64 | float64](bound T) *T {
	if bound == 0 {
		return nil
	}
	return &bound
}

// RemoveLimitOptions choose a limit, and which of its bounds go. The zero value is all of the limit for all work together.
type RemoveLimitOptions struct {
	// Key and EachKey are those of the [Limit].
	Key     string
	EachKey bool
	// Concurrency or Rate removes that bound, and leaves the other. A Burst goes with its Rate.
	Concurrency, Rate bool
}

// RemoveLimit removes a limit of the queue, or one of its bounds, if that is there. It returns once the change holds everywhere.
func (q Queue[T]) RemoveLimit(ctx context.Context, c *Client, options ...RemoveLimitOptions) error {
	return c.removeLimit(ctx, &api.LimitScope{Queue: q.name}, options)
}

// RemoveLimit is [Queue.RemoveLimit] for a limit of the workflow.
func (wf Workflow[In, Out]) RemoveLimit(ctx context.Context, c *Client, options ...RemoveLimitOptions) error {
	return c.removeLimit(ctx, &api.LimitScope{Workflow: wf.name}, options)
}

func (c *Client) removeLimit(ctx context.Context, scope *api.LimitScope, options []RemoveLimitOptions) error {
	opts, err := optionsOf(options)
	if err := cmp.Or(checkOutsideTx(ctx), err); err != nil {
		return err
	}
	scope.Key, scope.EachKey = opts.Key, opts.EachKey
	return publicError(c.cluster().RemoveLimit(ctx, c.namespace, &api.LimitRemoval{Scope: scope, Concurrency: opts.Concurrency, Rate: opts.Rate}))
}

// LimitInfo is a limit, and the queue or else the workflow that it is for.
type LimitInfo struct {
	Queue, Workflow string
	Limit
}

func limitInfoOf(l *api.Limit) LimitInfo {
	scope := l.GetScope()
	return LimitInfo{Queue: scope.GetQueue(), Workflow: scope.GetWorkflow(), Limit: Limit{
		Key: scope.GetKey(), EachKey: scope.GetEachKey(),
		Concurrency: int(l.GetConcurrency()), Rate: l.GetRate(), Burst: int(l.GetBurst()),
	}}
}

// Limits yields the namespace's limits, by name and key. An error is the last thing yielded.
func (c *Client) Limits(ctx context.Context) iter.Seq2[LimitInfo, error] {
	return converted(c.cluster().Limits(ctx, c.namespace), limitInfoOf)
}

// LimitUsage counts the work under one limit, or for a limit on each key that of one Key.
type LimitUsage struct {
	LimitInfo
	// Active work has been let through and has not ended. Held work waits to be let through.
	Active, Held uint64
	// AtConcurrency or AtRate says which bound holds it back.
	AtConcurrency, AtRate bool
}

// LimitUsageFilter chooses one queue or workflow, and whether only limits that hold work back are wanted.
// The zero value is all that have work.
type LimitUsageFilter struct {
	Queue, Workflow string
	Held            bool
}

// LimitUsage yields how much work each limit has let through and holds back, in the order of
// [Client.Limits]. An error is the last thing yielded.
func (c *Client) LimitUsage(ctx context.Context, filters ...LimitUsageFilter) iter.Seq2[LimitUsage, error] {
	filter, err := optionsOf(filters)
	if err != nil {
		return failing[LimitUsage](err)
	}
	list := &api.ListUsage{Queue: filter.Queue, Workflow: filter.Workflow, Held: filter.Held, Limit: api.MaxPage}
	return converted(c.cluster().Usages(ctx, c.namespace, list), func(u *api.Usage) LimitUsage {
		return LimitUsage{
			LimitInfo: limitInfoOf(u.Limit), Active: u.Active, Held: u.Held,
			AtConcurrency: u.Cause == api.Usage_CAUSE_CONCURRENCY, AtRate: u.Cause == api.Usage_CAUSE_RATE,
		}
	})
}
