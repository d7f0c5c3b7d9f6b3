package driver

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"keelson.dev/keelson/api"
)

// A change of limits passes through all partitions in the order of their slots, so the last one
// knows what is in force everywhere.
var lastSlot = span{api.Slots - 1, api.Slots}

// SetLimit returns once the change is in force in every partition.
func (d *Driver) SetLimit(ctx context.Context, namespace string, change *api.LimitChange) error {
	limit, refusal := change.Limit()
	if refusal != nil {
		return refusal
	}
	return d.changeLimit(ctx, namespace, limit)
}

// RemoveLimit returns as SetLimit does.
func (d *Driver) RemoveLimit(ctx context.Context, namespace string, removal *api.LimitRemoval) error {
	return d.changeLimit(ctx, namespace, removal.Limit())
}

func (d *Driver) changeLimit(ctx context.Context, namespace string, limit *api.Limit) error {
	reply, err := d.Do(ctx, &api.Command{Namespace: namespace, Effects: []*api.Effect{{Kind: &api.Effect_SetLimit{SetLimit: limit}}}})
	if err != nil {
		return err
	}
	version := reply.Results[0].GetSetLimit().GetVersion()
	for reply.GetListLimits().GetVersion() < version {
		list := &api.Query_ListLimits{ListLimits: &api.ListLimits{MinVersion: version, Limit: 1}}
		if reply, err = d.askSpan(ctx, namespace, lastSlot, &api.Query{WaitMs: longWaitMs, Kind: list}); err != nil {
			return giveUp(cmp.Or(ctx.Err(), err), nil, true)
		}
	}
	return nil
}

func compareScopes(a, b *api.LimitScope) int {
	return bytes.Compare(a.AppendKey(nil), b.AppendKey(nil))
}

// ListLimits is one page of the limits that are in force everywhere.
func (d *Driver) ListLimits(ctx context.Context, namespace string, list *api.ListLimits) (*api.ListLimitsResult, error) {
	reply, err := d.askSpan(ctx, namespace, lastSlot, &api.Query{Kind: &api.Query_ListLimits{ListLimits: list}})
	return reply.GetListLimits(), err
}

// Limits is ListLimits, page after page.
func (d *Driver) Limits(ctx context.Context, namespace string) iter.Seq2[*api.Limit, error] {
	return lister[*api.Limit]{
		span: lastSlot, limit: api.MaxPage,
		compare: func(a, b *api.Limit) int { return compareScopes(a.Scope, b.Scope) },
		fetch: func(ctx context.Context, _ span, after *api.Limit, limit uint32) (page[*api.Limit], error) {
			got, err := d.ListLimits(ctx, namespace, &api.ListLimits{After: after.GetScope(), Limit: limit})
			return pageOf(got.GetLimits(), got.GetMore()), err
		},
	}.all(ctx, d)
}

// ListUsage is one page of the scopes that have work under a limit.
func (d *Driver) ListUsage(ctx context.Context, namespace string, list *api.ListUsage) (*api.ListUsageResult, error) {
	p, err := d.usages(namespace, list).first(ctx, d)
	return &api.ListUsageResult{Usages: p.items, More: p.more, After: p.next.GetLimit().GetScope()}, err
}

// Usages is ListUsage, page after page.
func (d *Driver) Usages(ctx context.Context, namespace string, list *api.ListUsage) iter.Seq2[*api.Usage, error] {
	return d.usages(namespace, list).all(ctx, d)
}

func (d *Driver) usages(namespace string, list *api.ListUsage) lister[*api.Usage] {
	return lister[*api.Usage]{
		span: spanOf(namespace, ""), limit: api.PageLimit(list.Limit),
		compare: func(a, b *api.Usage) int { return compareScopes(a.Limit.Scope, b.Limit.Scope) },
		fetch: func(ctx context.Context, s span, last *api.Usage, limit uint32) (page[*api.Usage], error) {
			start := cmp.Or(last.GetLimit().GetScope(), list.After)
			return firstItems(start, func(after *api.LimitScope) ([]*api.Usage, pageEnd[*api.LimitScope], error) {
				part := &api.ListUsage{Queue: list.Queue, Workflow: list.Workflow, Held: list.Held, After: after, Limit: limit}
				reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListUsage{ListUsage: part}})
				return reply.GetListUsage().GetUsages(), reply.GetListUsage(), err
			})
		},
	}
}
