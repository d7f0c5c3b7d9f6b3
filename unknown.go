package keelson

import (
	"bytes"
	"context"
	"reflect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
)

// Dropping returns a handle whose writes remove the given fields, which T no longer has. Name each as in the JSON,
// with "." before an inner field and "[]" for the elements of a list: "frozen", "address.zip" or "legs[].toll".
// A "*" stands for any one name, as in a map. The name "" stands for whatever T lacks, as for a [CustomEncoding] that has become shorter.
//
// Any other field that T lacks survives a swap, and a put of a key that the transaction has read. If the field is in a type that
// encodes itself, in a changed list, or in a struct that may have been moved or replaced,
// the write fails with [ErrInvalid] instead, which in a step blocks the run.
func (k Keys[T]) Dropping(fields ...string) Keys[T] {
	k.dropping = k.dropping.With(fields)
	return k
}

// keepingInTx gives a put the unknown fields of the value that it replaces, if the transaction reads that.
func (k Keys[T]) keepingInTx(to Writer, w write, value T) write {
	tx, ok := to.(*Tx)
	put := w.effect.GetPut()
	if !ok || w.err != nil || !codec.HasFields[T](put.Value) || !tx.running.Load() || !tx.reader.HasRead(put.Key) && put.GetIfVersion() == 0 {
		return w
	}
	old, err := tx.readKey(put.Key, put.GetIfVersion() != 0)
	if w.err = err; err == nil && (put.IfVersion == nil || *put.IfVersion == old.Version) {
		put.Value, w.err = k.keepUnknown(tx.client.sealer, old, put.Value, codec.UnmovedIn(tx.origins[put.Key], value))
	}
	return w
}

// keepingInSwap reads the value that a swap would replace, since its version may have been looked up by another process.
func (k Keys[T]) keepingInSwap(ctx context.Context, c *Client, w write, options []WriteOptions) write {
	put := w.effect.GetPut()
	opts, err := optionsOf(options)
	if w.err != nil || err != nil || put.GetIfVersion() == 0 || !codec.HasFields[T](put.Value) {
		return w
	}
	old, err := c.readKey(ctx, put.Key, hint)
	if err == nil && old.Version < *put.IfVersion { // The hint may be behind.
		old, err = c.readKey(ctx, put.Key, consistencyOf(false))
	}
	if w.err = err; err != nil || old.Version != *put.IfVersion {
		return w
	}
	written := put.Value
	put.Value, w.err = k.keepUnknown(c.sealer, old, written, nil)
	if w.err == nil && opts.IdempotencyKey != "" && !bytes.Equal(written, put.Value) {
		// A repeat would no longer find the old value, and so would be another command.
		w.err = invalidf("the key %q has fields that a %v lacks, and a swap with an idempotency key cannot keep them: "+
			"use TransactOnce, or name them in Keys.Dropping", put.Key, reflect.TypeFor[T]())
	}
	return w
}

// keepUnknown gives what to store in place of old: written, with the fields of old that a T lacks.
func (k Keys[T]) keepUnknown(s sealer, old *api.KeyValue, written []byte, unmoved codec.Unmoved) ([]byte, error) {
	stored, err := s.open(old.Value)
	if err != nil {
		return nil, withOutcome(err, ErrNotApplied)
	}
	kept, lost, err := codec.KeepUnknown[T](stored, written, k.dropping, unmoved)
	if lost != "" {
		return nil, invalidf("writing the key %q as a %v would erase %s: deploy code that has that field, "+
			"or if it is no longer wanted, use Keys.Dropping(%q)", old.Key, reflect.TypeFor[T](), lost, codec.NameToDrop(lost))
	}
	return storable(kept, err)
}
