package rpc

import (
	"context"

	"keelson.dev/keelson/api"
)

type bulks struct{}

var errKeyedBulk = api.Errorf(api.Code_CODE_INVALID, "a bulk action takes no idempotency key: its id makes it safe to repeat")

func (bulks) Start(ctx context.Context, bulk *api.Bulk) (*api.BulkInfo, error) {
	c := callerOf(ctx)
	if c.idempotencyKey != "" {
		return nil, errKeyedBulk
	}
	return c.StartBulk(ctx, c.namespace, bulk)
}

func (bulks) Describe(ctx context.Context, r *api.DescribeBulk) (*api.BulkInfo, error) {
	c := callerOf(ctx)
	return c.DescribeBulk(ctx, c.namespace, r.Id)
}

func (bulks) List(ctx context.Context, list *api.ListBulks) (*api.ListBulksResult, error) {
	c := callerOf(ctx)
	return c.ListBulks(ctx, c.namespace, list)
}

func (bulks) Stop(ctx context.Context, stop *api.StopBulk) (*api.BulkInfo, error) {
	c := callerOf(ctx)
	if c.idempotencyKey != "" {
		return nil, errKeyedBulk
	}
	return c.StopBulk(ctx, c.namespace, stop.Id)
}
