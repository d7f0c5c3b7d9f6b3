package keelson

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

// Keys is a handle on the keys that share a prefix, and hold a T each. A []byte or a string is
// stored as it is, and anything else as JSON.
type Keys[T any] struct {
	prefix string
	ttl    time.Duration
}

// NewKeys declares keys whose full names are prefix followed by the name that each method is given.
// A key's route is its full name, or the part of that in braces.
func NewKeys[T any](prefix string) Keys[T] { return Keys[T]{prefix: prefix} }

// WithTTL returns a handle whose puts and swaps make the key expire after ttl.
func (k Keys[T]) WithTTL(ttl time.Duration) Keys[T] {
	k.ttl = ttl
	return k
}

// Entry is a key with its value.
type Entry[T any] struct {
	// Key is without the handle's prefix.
	Key   string
	Value T
	// Version rises with each write, and is never reused. It is 0 if the key is absent.
	Version uint64
	// ExpiresAt is zero for never.
	ExpiresAt time.Time
}

func (k Keys[T]) entry(kv *api.KeyValue) (entry Entry[T], err error) {
	entry = Entry[T]{Key: strings.TrimPrefix(kv.Key, k.prefix), Version: kv.Version, ExpiresAt: timeOf(kv.ExpiresAtMs)}
	if entry.Value, err = decode[T](kv.Value); err != nil {
		err = fmt.Errorf("key %q: %w", kv.Key, err)
	}
	return entry, err
}

// Get returns a key's value, or ErrNotFound. Transactions that Get and then write a busy key take
// turns, and so rarely conflict. Of those that Lookup its version, only one can win in each commit.
func (k Keys[T]) Get(s Scope, key string) (T, error) {
	entry, err := k.read(s, key, false)
	if err == nil && entry.Version == 0 {
		err = publicError(api.Errorf(api.Code_CODE_NOT_FOUND, "there is no key %q", k.prefix+key))
	}
	return entry.Value, err
}

// Lookup returns a key with its version. An absent key has version 0 and the zero value. One that
// the Tx itself has written has the highest version there is, until the commit.
func (k Keys[T]) Lookup(s Scope, key string) (Entry[T], error) { return k.read(s, key, true) }

func (k Keys[T]) read(s Scope, key string, withVersion bool) (Entry[T], error) {
	kv, err := s.readKey(k.prefix+key, withVersion)
	if err != nil || kv.Version == 0 {
		return Entry[T]{Key: key}, err
	}
	return k.entry(kv)
}

// Put sets a key.
func (k Keys[T]) Put(s Scope, key string, value T) error {
	return s.apply(k.put(&api.Put{}, key, value)).err
}

// Create sets a key that is absent, or fails with ErrConflict.
func (k Keys[T]) Create(s Scope, key string, value T) error {
	return k.Swap(s, key, 0, value).err
}

// Swap sets a key that has the given version, or fails with ErrConflict. The result is the new version.
func (k Keys[T]) Swap(s Scope, key string, version uint64, value T) Result[uint64] {
	return Result[uint64]{s.apply(k.put(&api.Put{IfVersion: &version}, key, value))}
}

// SwapValue is Swap for a key whose stored bytes are those of old.
func (k Keys[T]) SwapValue(s Scope, key string, old, value T) Result[uint64] {
	expected, err := encode(old)
	if err != nil {
		return Result[uint64]{s.apply(nil, err)}
	}
	return Result[uint64]{s.apply(k.put(&api.Put{IfValue: expected}, key, value))}
}

func (k Keys[T]) put(put *api.Put, key string, value T) (_ *api.Effect, err error) {
	put.Key, put.TtlMs = k.prefix+key, api.Millis(k.ttl)
	put.Value, err = encode(value)
	return &api.Effect{Kind: &api.Effect_Put{Put: put}}, err
}

// Delete removes a key, if it is there.
func (k Keys[T]) Delete(s Scope, key string) error {
	return s.apply(&api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: k.prefix + key}}}, nil).err
}

// DeleteVersion removes a key that has the given version, or fails with ErrConflict.
func (k Keys[T]) DeleteVersion(s Scope, key string, version uint64) error {
	return s.apply(&api.Effect{Kind: &api.Effect_Delete{Delete: &api.Delete{Key: k.prefix + key, IfVersion: &version}}}, nil).err
}

// Add changes a key that holds a whole number. An absent key counts as 0. The result is the sum.
// It reads nothing, so it never conflicts, however busy the key is.
func (k Keys[T]) Add(s Scope, key string, delta int64) Result[int64] {
	return Result[int64]{s.apply(&api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: k.prefix + key, Delta: delta}}}, nil)}
}

// AddWithin is Add, unless the sum would be below least or above most. Then it fails with
// ErrOutOfBounds, and in a Tx the commit does.
func (k Keys[T]) AddWithin(s Scope, key string, delta, least, most int64) Result[int64] {
	add := &api.Add{Key: k.prefix + key, Delta: delta, Min: &least, Max: &most}
	return Result[int64]{s.apply(&api.Effect{Kind: &api.Effect_Add{Add: add}}, nil)}
}

// ScanOptions choose among a handle's keys. The zero value is all of them.
type ScanOptions struct {
	// Prefix keeps the keys that begin with it, after the handle's own prefix.
	Prefix string
	// After skips this key and those before it.
	After string
	// Stale is as in [Direct.Stale].
	Stale bool
}

// Scan yields keys in name order, from all partitions, fetching a page at a time. It is not a
// snapshot: each key is as it was when its page was read. An error is the last thing yielded.
func (k Keys[T]) Scan(ctx context.Context, c *Client, options ...ScanOptions) iter.Seq2[Entry[T], error] {
	opts := lastOf(options)
	return func(yield func(Entry[T], error) bool) {
		scan := &api.Scan{Prefix: k.prefix + opts.Prefix, Limit: api.MaxPage}
		if opts.After != "" {
			scan.After = k.prefix + opts.After
		}
		for kv, err := range c.driver.Keys(ctx, c.namespace, consistencyOf(opts.Stale), scan) {
			var entry Entry[T]
			if err == nil {
				entry, err = k.entry(kv)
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
	keys  Keys[T]
	watch *driver.Watch
}

// Watch returns a Watch that will see every change made after this call has returned. To keep a
// copy of some keys, call Watch, then Scan, then apply the changes whose versions are newer.
func (k Keys[T]) Watch(ctx context.Context, c *Client, options ...WatchOptions) (*Watch[T], error) {
	opts := lastOf(options)
	key, prefix := k.prefix+opts.Prefix, true
	if opts.Key != "" {
		key, prefix = k.prefix+opts.Key, false
	}
	watch, err := c.driver.Watch(ctx, c.namespace, key, prefix, opts.Cursor)
	if err != nil {
		return nil, publicError(err)
	}
	return &Watch[T]{k, watch}, nil
}

// Changes yields each change once, in order for each key, until ctx ends or another error is
// yielded. Called again, it goes on after the last change that it yielded.
func (w *Watch[T]) Changes(ctx context.Context) iter.Seq2[Change[T], error] {
	return func(yield func(Change[T], error) bool) {
		for raw, err := range w.watch.Changes(ctx) {
			change := Change[T]{Deleted: raw.GetDeleted()}
			if change.Deleted {
				change.Key = strings.TrimPrefix(raw.Key.Key, w.keys.prefix)
				change.Version = raw.Key.Version
			} else if err == nil {
				change.Entry, err = w.keys.entry(raw.Key)
			}
			if !yield(change, publicError(err)) || err != nil {
				return
			}
		}
	}
}

// Cursor lets another Watch, in any process, go on after the last change that was yielded.
func (w *Watch[T]) Cursor() string { return w.watch.Cursor() }
