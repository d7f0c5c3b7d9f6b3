package driver

import (
	"context"
	"iter"

	"keelson.dev/keelson/api"
)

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
		func(ctx context.Context, s span, after string, limit uint32) ([]*api.KeyValue, nameEnd, error) {
			q := &api.Query_Scan{Scan: &api.Scan{Prefix: scan.Prefix, After: after, Limit: limit}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Consistency: consistency, Kind: q})
			return reply.GetScan().GetKeys(), reply.GetScan(), err
		})
}
