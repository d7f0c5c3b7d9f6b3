package rpc

import (
	"context"

	"keelson.dev/keelson/api"
)

type limits struct{}

func (limits) Set(ctx context.Context, limit *api.Limit) (*api.Empty, error) {
	c := callerOf(ctx)
	if c.idempotencyKey != "" {
		return nil, api.Errorf(api.Code_CODE_INVALID, "setting a limit takes no idempotency key: it is safe to repeat")
	}
	return &api.Empty{}, c.SetLimit(ctx, c.namespace, limit)
}

func (limits) List(ctx context.Context, list *api.ListLimits) (*api.ListLimitsResult, error) {
	c := callerOf(ctx)
	return c.ListLimits(ctx, c.namespace, list)
}

func (limits) Usage(ctx context.Context, list *api.ListUsage) (*api.ListUsageResult, error) {
	c := callerOf(ctx)
	return c.ListUsage(ctx, c.namespace, list)
}
