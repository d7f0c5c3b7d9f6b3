package keelson

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// WriteOptions apply to one write that is a request of its own.
type WriteOptions struct {
	// IdempotencyKey makes the write apply once even if another process, or this one after a
	// restart, makes it again. A repeat with the same key gets the first answer, for a day unless the
	// cluster is set otherwise. Keys are kept by route. The retries within one call are safe without
	// a key. For a transaction, see [Client.TransactOnce].
	IdempotencyKey string
}

// GetOptions apply to one read that is a request of its own.
type GetOptions struct {
	// Stale lets followers answer. They may miss other clients' latest writes, but never anything
	// that this Client has written or seen.
	//
	// It takes the read off the leader, a gain that was not measured. It is off because the read is then not linearizable.
	// Turn it on where a slightly old answer will do. See journal/design/gateway.md.
	Stale bool
}

// optionsOf returns the struct of options that a call was given, or the zero value if it was given
// none. It refuses a second struct, because the caller would expect the two to be merged.
func optionsOf[T any](options []T) (opts T, err error) {
	switch len(options) {
	case 0:
		return opts, nil
	case 1:
		return options[0], nil
	}
	return opts, invalidf("the call was given %d structs of %T, and takes at most one: set all of the fields in one", len(options), *new(T))
}

func consistencyOf(stale bool) api.Consistency {
	if stale {
		return api.Consistency_CONSISTENCY_STALE
	}
	return api.Consistency_CONSISTENCY_LINEARIZABLE
}

// A write is an effect that has been made from a call's arguments, or the reason why none could be.
// The error travels with the effect so that a Tx fails even if its function drops the error.
type write struct {
	effect *api.Effect
	err    error
	// plain keeps the effect from the codec, since the cluster must be able to read it.
	plain bool
	// digested, if set, stands for the effect in a request's digest.
	digested *api.Effect
	// respelled, if set, is the effect as another SDK or release sends it. It is tried if an idempotency key or a run's id refuses this one.
	respelled *api.Effect
	// ofNothing says that its payloads are each a struct{}, for which the other SDKs send no bytes.
	ofNothing bool
}

func isNothing[T any]() bool {
	_, is := any((*T)(nil)).(*struct{})
	return is
}

// withPayload copies a put, an append or a push, with other bytes for each of its payloads.
func withPayload(effect *api.Effect, data []byte) *api.Effect {
	effect = proto.CloneOf(effect)
	switch e := effect.Kind.(type) {
	case *api.Effect_Put:
		e.Put.Value = data
	case *api.Effect_Append:
		e.Append.Records = slices.Repeat([][]byte{data}, len(e.Append.Records))
	case *api.Effect_Push:
		e.Push.Payload = data
	}
	return effect
}

// write applies one effect as a command of its own.
func (c *Client) write(ctx context.Context, w write, options ...WriteOptions) (*api.Result, error) {
	if w.err != nil {
		return nil, w.err
	}
	opts, err := optionsOf(options)
	if err != nil {
		return nil, err
	}
	if w.ofNothing && opts.IdempotencyKey != "" {
		w.respelled = withPayload(w.effect, nil)
	}
	cmd := &api.Command{IdempotencyKey: opts.IdempotencyKey, Effects: []*api.Effect{w.effect}}
	if c.sealer.codec != nil && cmd.IdempotencyKey != "" && !w.plain {
		cmd.RequestDigest = c.sealer.digest(append([]byte(cmd.IdempotencyKey+"\x00"), api.Encode(cmp.Or(w.digested, w.effect))...))
	}
	if err := c.sealer.sealWrite(w); err != nil {
		return nil, err
	}
	reply, err := c.do(ctx, cmd)
	if w.respelled != nil && (errors.Is(err, ErrIdempotencyMismatch) || errors.Is(err, ErrAlreadyExists)) && errors.Is(err, ErrNotApplied) {
		return c.write(ctx, write{effect: w.respelled}, opts)
	}
	if err != nil {
		return nil, err
	}
	return reply.Results[0], nil
}

// apply is write for an effect whose result is of no interest.
func (c *Client) apply(ctx context.Context, w write, options ...WriteOptions) error {
	_, err := c.write(ctx, w, options...)
	return err
}

func (c *Client) readKey(ctx context.Context, key string, consistency api.Consistency) (*api.KeyValue, error) {
	reply, err := c.ask(ctx, &api.Query{Consistency: consistency, Kind: &api.Query_Get{Get: &api.Get{Key: key}}})
	return reply.GetKey(), err
}

func (c *Client) readEnd(ctx context.Context, stream string, consistency api.Consistency) (uint64, error) {
	reply, err := c.ask(ctx, &api.Query{Consistency: consistency, Kind: &api.Query_DescribeStream{DescribeStream: &api.DescribeStream{Stream: stream}}})
	return reply.GetStream().GetEnd(), err
}
