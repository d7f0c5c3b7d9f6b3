package rpc

import (
	"context"

	"keelson.dev/keelson/api"
)

type limits struct{}

var errKeyedLimit = api.Errorf(api.Code_CODE_INVALID, "changing a limit takes no idempotency key: it is safe to repeat")

func (limits) Set(ctx context.Context, change *api.LimitChange) (*api.Empty, error) {
	c := callerOf(ctx)
	if c.idempotencyKey != "" {
		return nil, errKeyedLimit
	}
	return &api.Empty{}, c.SetLimit(ctx, c.namespace, change)
}

func (limits) Remove(ctx context.Context, removal *api.LimitRemoval) (*api.Empty, error) {
	c := callerOf(ctx)
	if c.idempotencyKey != "" {
		return nil, errKeyedLimit
	}
	return &api.Empty{}, c.RemoveLimit(ctx, c.namespace, removal)
}

func (limits) List(ctx context.Context, list *api.ListLimits) (*api.ListLimitsResult, error) {
	c := callerOf(ctx)
	return c.ListLimits(ctx, c.namespace, list)
}

func (limits) Usage(ctx context.Context, list *api.ListUsage) (*api.ListUsageResult, error) {
	c := callerOf(ctx)
	return c.ListUsage(ctx, c.namespace, list)
}
