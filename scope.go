package keelson

import (
	"context"

	"keelson.dev/keelson/api"
)

// Scope is where an operation takes place: on its own and at once, from [Client.With], or as part
// of a [*Tx]. Every operation that can be part of a transaction takes a Scope. The others take a
// context and a Client.
type Scope interface {
	// Without withVersion, a key that exists may have any version but 0.
	readKey(key string, withVersion bool) (*api.KeyValue, error)
	readEnd(stream string) (uint64, error)
	// apply takes the error from making the effect, so that a Tx fails even if nobody looks.
	apply(effect *api.Effect, err error) receipt
}

// Direct is the Scope in which each operation is a request of its own.
type Direct struct {
	client         *Client
	ctx            context.Context
	idempotencyKey string
	consistency    api.Consistency
}

// With returns the Scope for operations that apply at once, and are retried until ctx ends.
func (c *Client) With(ctx context.Context) Direct { return Direct{client: c, ctx: ctx} }

// Once is for one write that must apply once even if another process, or this one after a restart,
// makes it again. A repeat with the same key gets the first answer, for a day unless the cluster is
// set otherwise. Keys are kept by route. Retries within one call are safe without this.
// For a transaction, see [Client.TransactOnce].
func (d Direct) Once(idempotencyKey string) Direct {
	d.idempotencyKey = idempotencyKey
	return d
}

// Stale lets followers answer reads. They may miss other clients' latest writes, but never
// anything that this Client has written or seen.
func (d Direct) Stale() Direct {
	d.consistency = api.Consistency_CONSISTENCY_STALE
	return d
}

func (d Direct) readKey(key string, _ bool) (*api.KeyValue, error) {
	reply, err := d.client.ask(d.ctx, &api.Query{Consistency: d.consistency, Kind: &api.Query_Get{Get: &api.Get{Key: key}}})
	return reply.GetKey(), err
}

func (d Direct) readEnd(stream string) (uint64, error) {
	reply, err := d.client.ask(d.ctx, &api.Query{Consistency: d.consistency,
		Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: stream}}})
	return reply.GetStream().GetEnd(), err
}

func (d Direct) apply(effect *api.Effect, err error) receipt {
	if err != nil {
		return receipt{err: err}
	}
	reply, err := d.client.do(d.ctx, &api.Command{IdempotencyKey: d.idempotencyKey, Effects: []*api.Effect{effect}})
	return receipt{reply: reply, err: err}
}

func consistencyOf(stale bool) api.Consistency {
	if stale {
		return api.Consistency_CONSISTENCY_STALE
	}
	return api.Consistency_CONSISTENCY_LINEARIZABLE
}
