package keelson

import (
	"context"
	"time"

	"keelson.dev/keelson/api"
)

// Counters is a handle on keys that hold whole numbers. It does all that [Keys] do, and can also add. The cluster
// must be able to read them for that, so they do not go through a [PayloadCodec].
type Counters struct{ Keys[int64] }

// NewCounters declares counters, which are named as in [NewKeys].
func NewCounters(prefix string) Counters { return Counters{Keys[int64]{prefix: prefix, plain: true}} }

// WithTTL returns a handle whose writes, adds among them, make the counter expire ttl after the write.
// An add through a handle without a TTL leaves the expiry as it is.
func (n Counters) WithTTL(ttl time.Duration) Counters { return Counters{n.Keys.WithTTL(ttl)} }

// Add changes a counter, and returns the sum. An absent key counts as 0. An add reads nothing, so it
// never conflicts, however busy the key is.
func (n Counters) Add(ctx context.Context, c *Client, key string, delta int64, options ...WriteOptions) (int64, error) {
	result, err := c.write(ctx, n.add(key, delta, nil, nil), options...)
	return result.GetAdd().GetNumber(), err
}

// AddTx is [Counters.Add] in a transaction or an outbox.
func (n Counters) AddTx(w Writer, key string, delta int64) (Pending[int64], error) {
	return pendingOf[int64](w, n.add(key, delta, nil, nil))
}

// AddWithin is Add, but fails with ErrOutOfBounds if the sum would be below least or above most.
func (n Counters) AddWithin(ctx context.Context, c *Client, key string, delta, least, most int64, options ...WriteOptions) (int64, error) {
	result, err := c.write(ctx, n.add(key, delta, &least, &most), options...)
	return result.GetAdd().GetNumber(), err
}

// AddWithinTx is [Counters.AddWithin] in a transaction. The bounds are judged at the commit, so it is
// the transaction or step as a whole that fails with ErrOutOfBounds.
func (n Counters) AddWithinTx(tx *Tx, key string, delta, least, most int64) (Pending[int64], error) {
	return pendingOf[int64](tx, n.add(key, delta, &least, &most))
}

func (n Counters) add(key string, delta int64, least, most *int64) write {
	ttlMs, err := n.ttlMs()
	add := &api.Add{Key: n.prefix + key, Delta: delta, Min: least, Max: most, TtlMs: ttlMs}
	return write{effect: &api.Effect{Kind: &api.Effect_Add{Add: add}}, plain: true, err: err}
}
