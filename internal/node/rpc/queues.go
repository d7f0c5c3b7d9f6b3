package rpc

import (
	"context"

	"keelson.dev/keelson/api"
)

type queues struct{}

func (queues) Push(ctx context.Context, push *api.Push) (*api.PushResult, error) {
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Push{Push: push}})
	return result.GetPush(), err
}

func (queues) Pop(ctx context.Context, r *api.PopRequest) (*api.PopResult, error) {
	c := callerOf(ctx)
	if c.idempotencyKey != "" {
		return nil, api.Errorf(api.Code_CODE_INVALID, "a pop takes no idempotency key: a job whose answer is lost comes back when its lease ends")
	}
	jobs, err := c.Pop(ctx, c.namespace, &api.Pop{Queue: r.Queue, Limit: r.Limit, LeaseMs: r.LeaseMs, Route: r.Route}, waitFor(ctx, r.WaitMs))
	return &api.PopResult{Jobs: jobs}, err
}

func (queues) Ack(ctx context.Context, ack *api.Ack) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_Ack{Ack: ack}})
}

func (queues) Extend(ctx context.Context, extend *api.Extend) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_Extend{Extend: extend}})
}

func (queues) Release(ctx context.Context, release *api.Release) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_Release{Release: release}})
}

func (queues) EndLease(ctx context.Context, end *api.EndLease) (*api.Empty, error) {
	return perform(ctx, &api.Effect{Kind: &api.Effect_EndLease{EndLease: end}})
}

func (queues) List(ctx context.Context, list *api.ListQueues) (*api.ListQueuesResult, error) {
	c := callerOf(ctx)
	return c.ListQueues(ctx, c.namespace, list)
}

func (queues) Describe(ctx context.Context, describe *api.DescribeQueue) (*api.QueueInfo, error) {
	c := callerOf(ctx)
	return c.DescribeQueue(ctx, c.namespace, describe.Queue)
}

func (queues) ListDead(ctx context.Context, list *api.ListDead) (*api.ListDeadResult, error) {
	c := callerOf(ctx)
	return c.ListDead(ctx, c.namespace, list)
}

func (queues) ListLeased(ctx context.Context, list *api.ListLeased) (*api.ListLeasedResult, error) {
	c := callerOf(ctx)
	return c.ListLeased(ctx, c.namespace, list)
}

func (queues) Redrive(ctx context.Context, redrive *api.Redrive) (*api.RedriveResult, error) {
	// An empty id cannot be told from none, so a script's unset variable would delete every dead letter.
	if redrive.Discard && redrive.JobId == "" && redrive.Limit == 0 {
		return nil, api.Errorf(api.Code_CODE_INVALID, "a discard needs a job's id, or a limit on how many dead letters to delete")
	}
	if redrive.Next != nil || redrive.SlotEnd != 0 {
		return nil, api.Errorf(api.Code_CODE_INVALID, "next and slotEnd are for the SDKs' own protocol: leave them out, since this call goes through all pages")
	}
	c := callerOf(ctx)
	if c.idempotencyKey == "" {
		return c.Redrive(ctx, c.namespace, redrive)
	}
	// This is refused unless it names one job.
	result, err := apply(ctx, &api.Effect{Kind: &api.Effect_Redrive{Redrive: redrive}})
	return result.GetRedrive(), err
}
