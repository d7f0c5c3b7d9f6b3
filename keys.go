package keelson

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
	"keelson.dev/keelson/internal/client/driver"
)

// Keys is a handle on the keys that share a prefix, and hold a T each. A []byte or a string is
// stored as it is, and anything else as JSON.
type Keys[T any] struct {
	prefix string
	ttl    time.Duration
	hasTTL bool
	plain  bool // is set for Counters
	// dropping has the fields that writes may remove.
	dropping codec.FieldSet
}

// NewKeys declares keys whose full names are prefix followed by the name that each method is given.
// A key's route is its full name, or the part of that in braces.
func NewKeys[T any](prefix string) Keys[T] { return Keys[T]{prefix: prefix} }

// WithTTL returns a handle whose puts and swaps make the key expire after ttl. Unless that is positive, they fail with
// [ErrInvalid], so delete a key whose time is up. Those of a handle without a TTL make the key permanent.
func (k Keys[T]) WithTTL(ttl time.Duration) Keys[T] {
	k.ttl, k.hasTTL = ttl, true
	return k
}

func (k Keys[T]) ttlMs() (int64, error) {
	if k.hasTTL && k.ttl == 0 { // The cluster would take it for no TTL.
		return 0, invalidf("the TTL is 0: delete a key whose time is up, and leave WithTTL out for one that does not expire")
	}
	return api.Millis(k.ttl), nil
}

// Entry is a key with its value.
type Entry[T any] struct {
	// Key is without the handle's prefix.
	Key   string
	Value T
	// Version rises with each write, and is never reused. It is 0 if the key is absent.
	Version uint64
	// ExpiresAt is zero for never. For a TTL that the Tx itself has set, it is an estimate by this machine's clock.
	ExpiresAt time.Time
}

func (k Keys[T]) entry(s sealer, kv *api.KeyValue) (entry Entry[T], err error) {
	entry = Entry[T]{Key: strings.TrimPrefix(kv.Key, k.prefix), Version: kv.Version, ExpiresAt: timeOf(kv.ExpiresAtMs)}
	if entry.Value, err = decode[T](s.orPlain(k.plain), kv.Value); err != nil {
		err = fmt.Errorf("key %q: %w", kv.Key, withOutcome(err, ErrNotApplied))
	}
	return entry, err
}

// Get returns a key's value, or ErrNotFound.
func (k Keys[T]) Get(ctx context.Context, c *Client, key string, options ...GetOptions) (T, error) {
	return k.valueOf(k.Lookup(ctx, c, key, options...))
}

// GetTx is [Keys.Get] in a transaction. Transactions that get and then write a busy key take turns,
// and so rarely conflict.
func (k Keys[T]) GetTx(tx *Tx, key string) (T, error) { return k.valueOf(k.readTx(tx, key, false)) }

func (k Keys[T]) valueOf(entry Entry[T], err error) (T, error) {
	if err == nil && entry.Version == 0 {
		err = publicError(api.Errorf(api.Code_CODE_NOT_FOUND, "there is no key %q", k.prefix+entry.Key))
	}
	return entry.Value, err
}

// Lookup returns a key with its version. An absent key has version 0 and the zero value.
func (k Keys[T]) Lookup(ctx context.Context, c *Client, key string, options ...GetOptions) (Entry[T], error) {
	opts, err := optionsOf(options)
	if err != nil {
		return Entry[T]{Key: key}, err
	}
	c.noteRead(ctx, clientRead{key: k.prefix + key})
	kv, err := c.readKey(ctx, k.prefix+key, consistencyOf(opts.Stale))
	if err != nil || kv.Version == 0 {
		return Entry[T]{Key: key}, err
	}
	return k.entry(c.sealer, kv)
}

// LookupTx is [Keys.Lookup] in a transaction. A key that the transaction itself has written has the
// highest version there is, until the commit. Of the transactions that look up a busy key's version,
// only one can win in each commit, so prefer [Keys.GetTx] where the value is enough.
func (k Keys[T]) LookupTx(tx *Tx, key string) (Entry[T], error) { return k.readTx(tx, key, true) }

func (k Keys[T]) readTx(tx *Tx, key string, withVersion bool) (Entry[T], error) {
	kv, err := tx.readKey(k.prefix+key, withVersion)
	if err != nil || kv.Version == 0 {
		return Entry[T]{Key: key}, err
	}
	entry, err := k.entry(tx.client.sealer, kv)
	if needsOtherCode(err) { // It says nothing about the key, so no outcome may rest on it.
		return entry, tx.fail(err)
	}
	tx.unreadable = cmp.Or(tx.unreadable, err)
	return entry, err
}

// Put sets a key, whatever that holds. To change a value, use a transaction or [Keys.Swap].
func (k Keys[T]) Put(ctx context.Context, c *Client, key string, value T, options ...WriteOptions) error {
	return c.apply(ctx, k.put(&api.Put{}, key, value), options...)
}

// PutTx is [Keys.Put] in a transaction or an outbox. If the transaction has read the key, it erases no field that T lacks: see [Rest].
func (k Keys[T]) PutTx(w Writer, key string, value T) error {
	return w.add(k.keepingInTx(w, k.put(&api.Put{}, key, value)))
}

// Create sets a key that is absent, or fails with ErrConflict.
func (k Keys[T]) Create(ctx context.Context, c *Client, key string, value T, options ...WriteOptions) error {
	return c.apply(ctx, k.swap(key, 0, value), options...)
}

// CreateTx is [Keys.Create] in a transaction.
func (k Keys[T]) CreateTx(tx *Tx, key string, value T) error { return tx.add(k.swap(key, 0, value)) }

// Swap sets a key that has the given version, or fails with ErrConflict. It returns the new version.
// It erases no field that T lacks, which costs a read unless T is a text, a bool or a whole number: see [Rest].
func (k Keys[T]) Swap(ctx context.Context, c *Client, key string, version uint64, value T, options ...WriteOptions) (uint64, error) {
	result, err := c.write(ctx, k.keepingInSwap(ctx, c, k.swap(key, version, value), options), options...)
	return result.GetPut().GetVersion(), err
}

// SwapTx is [Keys.Swap] in a transaction. It is for a version that was read elsewhere: what the
// transaction has read itself is a condition of its commit already, so [Keys.PutTx] is enough.
func (k Keys[T]) SwapTx(tx *Tx, key string, version uint64, value T) (Pending[uint64], error) {
	return pendingOf[uint64](tx, k.keepingInTx(tx, k.swap(key, version, value)))
}

// SwapValue is Swap for a key whose value is read as old, however that is spelled. With an idempotency key, it must have the very
// bytes of old.
//
// With a [PayloadCodec] the cluster cannot compare values. The swap is then a transaction, which
// costs a read, and can have no idempotency key.
func (k Keys[T]) SwapValue(ctx context.Context, c *Client, key string, old, value T, options ...WriteOptions) (uint64, error) {
	opts, err := optionsOf(options)
	if err != nil {
		return 0, err
	}
	if c.sealer.codec == nil || k.plain {
		w := k.swapValue(key, old, value)
		result, err := c.write(ctx, w, options...)
		if err == nil || opts.IdempotencyKey != "" || !k.hasMetRespelling(c.sealer, w, err) {
			return result.GetPut().GetVersion(), err
		}
	} else if opts.IdempotencyKey != "" {
		return 0, invalidf("with a payload codec, a swap by value can have no idempotency key: swap by version, or use TransactOnce")
	}
	var version Pending[uint64]
	if err := c.Transact(ctx, func(tx *Tx) (err error) {
		version, err = k.SwapValueTx(tx, key, old, value)
		return err
	}); err != nil {
		return 0, err
	}
	return version.Get()
}

// SwapValueTx is [Keys.SwapValue] in a transaction.
func (k Keys[T]) SwapValueTx(tx *Tx, key string, old, value T) (Pending[uint64], error) {
	return pendingOf[uint64](tx, k.keepingInSwapValue(tx, k.swapValue(key, old, value)))
}

func (k Keys[T]) swap(key string, version uint64, value T) write {
	return k.put(&api.Put{IfVersion: &version}, key, value)
}

func (k Keys[T]) swapValue(key string, old, value T) write {
	expected, err := encodeForKey(old)
	if err != nil {
		return write{err: err}
	}
	w := k.put(&api.Put{IfValue: expected}, key, value)
	if put := w.effect.GetPut(); w.err == nil && codec.MayReadInPart[T]() {
		put.Value, w.err = k.writtenOver(put.Key, expected, put.Value)
	}
	return w
}

func (k Keys[T]) put(put *api.Put, key string, value T) (w write) {
	put.Key = k.prefix + key
	if put.TtlMs, w.err = k.ttlMs(); w.err == nil {
		var given []byte
		given, w.err = encode(value)
		data, _ := settled[T](given, w.err)
		if put.Value = codec.WithoutDropped[T](data, k.dropping); !bytes.Equal(data, given) {
			untidy := proto.CloneOf(put)
			untidy.Value = codec.WithoutDropped[T](given, k.dropping)
			w.respelled = &api.Effect{Kind: &api.Effect_Put{Put: untidy}}
		}
	}
	w.effect, w.plain, w.ofNothing = &api.Effect{Kind: &api.Effect_Put{Put: put}}, k.plain, isNothing[T]()
	return w
}

// Delete removes a key, if it is there.
func (k Keys[T]) Delete(ctx context.Context, c *Client, key string, options ...WriteOptions) error {
	return c.apply(ctx, k.delete(key, nil), options...)
}

// DeleteTx is [Keys.Delete] in a transaction or an outbox.
func (k Keys[T]) DeleteTx(w Writer, key string) error { return w.add(k.delete(key, nil)) }

// DeleteVersion removes a key that has the given version, or fails with ErrConflict.
func (k Keys[T]) DeleteVersion(ctx context.Context, c *Client, key string, version uint64, options ...WriteOptions) error {
	return c.apply(ctx, k.delete(key, &version), options...)
}

// DeleteVersionTx is [Keys.DeleteVersion] in a transaction.
func (k Keys[T]) DeleteVersionTx(tx *Tx, key string, version uint64) error {
	return tx.add(k.delete(key, &version))
}

func (k Keys[T]) delete(key string, version *uint64) write {
	return write{effect: &api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: k.prefix + key, IfVersion: version}}}}
}

// ScanOptions choose among a handle's keys. The zero value is all of them.
type ScanOptions struct {
	// Prefix keeps the keys that begin with it, after the handle's own prefix.
	Prefix string
	// After skips this key and those before it.
	After string
	// Stale is as in [GetOptions].
	Stale bool
}

// Scan yields keys in name order, from all partitions, fetching a page at a time. It is not a
// snapshot: each key is as it was when its page was read. An error is the last thing yielded.
func (k Keys[T]) Scan(ctx context.Context, c *Client, options ...ScanOptions) iter.Seq2[Entry[T], error] {
	opts, err := optionsOf(options)
	if err != nil {
		return failing[Entry[T]](err)
	}
	return func(yield func(Entry[T], error) bool) {
		scan := &api.Scan{Prefix: k.prefix + opts.Prefix, Limit: api.MaxPage}
		if opts.After != "" {
			scan.After = k.prefix + opts.After
		}
		c.noteRead(ctx, clientRead{key: scan.Prefix, scan: true, after: scan.After})
		for kv, err := range c.cluster().Keys(ctx, c.namespace, consistencyOf(opts.Stale), scan) {
			var entry Entry[T]
			if err == nil {
				entry, err = k.entry(c.sealer, kv)
			}
			if !yield(entry, publicError(err)) || err != nil {
				return
			}
		}
	}
}

// WatchOptions choose among a handle's keys. The zero value is all of them, from now on.
type WatchOptions struct {
	// Key watches just that key, in place of Prefix.
	Key string
	// Prefix is as in [ScanOptions].
	Prefix string
	// Cursor resumes an earlier Watch of the same keys. If it is older than the cluster's watch
	// window, Changes fails with ErrTruncated.
	Cursor string
}

// Change is a key as a write left it. For a delete or an expiry it has no value.
type Change[T any] struct {
	Entry[T]
	Deleted bool
}

// Watch is a position in the history of some keys. It holds no resources, and is for one goroutine.
type Watch[T any] struct {
	keys   Keys[T]
	client *Client
	watch  *driver.Watch
}

// Watch returns a Watch that will see every change made after this call has returned. To keep a
// copy of some keys, call Watch, then Scan, then apply the changes whose versions are newer.
func (k Keys[T]) Watch(ctx context.Context, c *Client, options ...WatchOptions) (*Watch[T], error) {
	opts, err := optionsOf(options)
	if err != nil {
		return nil, err
	}
	key, prefix := k.prefix+opts.Prefix, true
	if opts.Key != "" {
		key, prefix = k.prefix+opts.Key, false
	}
	watch, err := c.cluster().Watch(ctx, c.namespace, key, prefix, opts.Cursor)
	if err != nil {
		return nil, publicError(err)
	}
	return &Watch[T]{k, c, watch}, nil
}

// Changes yields each change once, in order for each key, until ctx ends or another error is
// yielded. Called again, it goes on after the last change that it yielded. A change that could not be decoded then
// comes again, unless [Watch.Skip] has passed over it.
func (w *Watch[T]) Changes(ctx context.Context) iter.Seq2[Change[T], error] {
	return func(yield func(Change[T], error) bool) {
		for raw, err := range w.watch.Changes(ctx) {
			if err == nil {
				w.client.noteRead(ctx, clientRead{key: raw.Key.Key})
			}
			change := Change[T]{Deleted: raw.GetDeleted()}
			if change.Deleted {
				change.Key = strings.TrimPrefix(raw.Key.Key, w.keys.prefix)
				change.Version = raw.Key.Version
			} else if err == nil {
				if change.Entry, err = w.keys.entry(w.client.sealer, raw.Key); err != nil {
					w.watch.Unread()
				}
			}
			if !yield(change, publicError(err)) || err != nil {
				return
			}
		}
	}
}

// Skip passes over the change that Changes has just failed to decode. After any other end of Changes it does nothing.
func (w *Watch[T]) Skip() { w.watch.Skip() }

// Cursor lets another Watch, in any process, go on after the last change that was yielded.
func (w *Watch[T]) Cursor() string { return w.watch.Cursor() }
