package keelson

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"keelson.dev/keelson/api"
)

// Decoding skips a field that the type does not have, so code that reads a key and writes it back would erase what newer
// code has stored there. This file carries such fields over into the new value. It refuses the write where a field has no
// certain place: in a list, whose elements may have moved, and in a type that encodes itself.

// valueRoot begins the path of each field of a key's value.
const valueRoot = "value"

// Dropping returns a handle whose writes remove the given fields, which T no longer has. Name each as in the JSON,
// with "." before an inner field and "[]" for the elements of a list: "frozen", "address.zip" or "legs[].toll".
// A "*" stands for any one name, as in a map.
//
// Any other field that T lacks survives a swap, and a put of a key that the transaction has read. If the field is in a list,
// or in a type that encodes itself, the write fails with [ErrInvalid] instead, which in a step blocks the run.
func (k Keys[T]) Dropping(fields ...string) Keys[T] {
	k.dropping = k.dropping.with(fields)
	return k
}

// keepingInTx gives a put the unknown fields of the value that it replaces, if the transaction reads that.
func (k Keys[T]) keepingInTx(to Writer, w write) write {
	tx, ok := to.(*Tx)
	put := w.effect.GetPut()
	if !ok || w.err != nil || !hasParts(put.Value) || !tx.running.Load() || tx.keys.get(put.Key) == nil && put.GetIfVersion() == 0 {
		return w
	}
	old, err := tx.readKey(put.Key, put.GetIfVersion() != 0)
	if w.err = err; err == nil && (put.IfVersion == nil || *put.IfVersion == old.Version) {
		put.Value, w.err = k.keepUnknown(tx.client.sealer, old, put.Value)
	}
	return w
}

// keepingInSwap reads the value that a swap would replace, since its version may have been looked up by another process.
func (k Keys[T]) keepingInSwap(ctx context.Context, c *Client, w write, options []WriteOptions) write {
	put := w.effect.GetPut()
	opts, err := optionsOf(options)
	if w.err != nil || err != nil || put.GetIfVersion() == 0 || !hasParts(put.Value) || isVerbatim[T]() {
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
	put.Value, w.err = k.keepUnknown(c.sealer, old, written)
	if w.err == nil && opts.IdempotencyKey != "" && !bytes.Equal(written, put.Value) {
		// A repeat would no longer find the old value, and so would be another command.
		w.err = invalidf("the key %q has fields that a %v lacks, and a swap with an idempotency key cannot keep them: "+
			"use TransactOnce, or name them in Keys.Dropping", put.Key, reflect.TypeFor[T]())
	}
	return w
}

// keepUnknown gives what to store in place of old: written, with the fields of old that a T lacks.
func (k Keys[T]) keepUnknown(s sealer, old *api.KeyValue, written []byte) ([]byte, error) {
	if isVerbatim[T]() {
		return written, nil
	}
	stored, err := s.open(old.Value)
	if err != nil || !hasParts(stored) || sameShape(stored, written) || !json.Valid(stored) {
		return written, err
	}
	decoded, err := decodePlain[T](stored)
	if err != nil {
		return written, nil //nolint:nilerr // It was not read as a T, so the write replaces it with a value of another kind.
	}
	again, err := encode(decoded)
	if err != nil || sameShape(stored, again) {
		return written, err
	}
	t := reflect.TypeFor[T]()
	if part := lostPart(t, valueRoot, stored, k.dropping.carry(t, valueRoot, stored, again), k.dropping); part != "" {
		return nil, invalidf("writing the key %q as a %v would erase %s: deploy code that has that field, "+
			"or if it is no longer wanted, name it in Keys.Dropping", old.Key, t, part)
	}
	return k.dropping.carry(t, valueRoot, stored, written), nil
}

func isVerbatim[T any]() bool {
	t := reflect.TypeFor[T]()
	return t == reflect.TypeFor[string]() || t == reflect.TypeFor[[]byte]()
}

// hasParts tells whether data begins as an object or a list does in JSON.
func hasParts(data []byte) bool {
	data = bytes.TrimSpace(data)
	return len(data) > 0 && (data[0] == '{' || data[0] == '[')
}

// sameShape tells, without allocating, whether two JSON values have the same objects with the same names in the same order.
func sameShape(a, b []byte) bool {
	for {
		var x, y []byte
		x, a = nextOfShape(a)
		y, b = nextOfShape(b)
		if same := bytes.Equal(x, y); !same || x == nil {
			return same
		}
	}
}

// nextOfShape finds the next brace or name.
func nextOfShape(data []byte) (token, rest []byte) {
	text := 0
	for i := 0; i < len(data); i++ {
		switch data[i] {
		case '{', '}':
			return data[i : i+1], data[i+1:]
		case ':':
			return data[text : i+1], data[i+1:]
		case '"':
			text = i
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
		}
	}
	return nil, nil
}

// carry adds to written the members of stored that t lacks and that are not to be dropped. It follows structs and maps.
// What the code has removed takes its unknown fields along.
func (dropping fieldSet) carry(t reflect.Type, path string, stored, written []byte) []byte {
	t, plain := plainType(t)
	if !plain || t.Kind() != reflect.Struct && t.Kind() != reflect.Map {
		return written
	}
	before, _ := splitObject(stored)
	after, ok := splitObject(written)
	if !ok {
		return written
	}
	index := make(map[string]int, len(after))
	for i, member := range after {
		index[member.name] = i
	}
	for _, member := range before {
		inner, _ := memberOf(t, member.name)
		at := path + "." + member.name
		i, found := index[member.name]
		switch {
		case inner == nil:
			if !found && !dropping.has(at) {
				after = append(after, member)
			}
		case found:
			after[i].value = dropping.carry(inner, at, member.value, after[i].value)
		case t.Kind() == reflect.Struct && inner.Kind() == reflect.Struct: // It was not removed, but only left out for being zero.
			if rest := dropping.carry(inner, at, member.value, []byte(nothing)); string(rest) != nothing {
				after = append(after, rawMember{member.name, rest})
			}
		}
	}
	return joinObject(after)
}

type rawMember struct {
	name  string
	value []byte
}

// splitObject gives an object's members in their order, with their values as they are spelled.
func splitObject(data []byte) (members []rawMember, ok bool) {
	decoder := jsontext.NewDecoder(bytes.NewReader(data), jsonOptions)
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return nil, false
	}
	for decoder.PeekKind() != '}' {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, false
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err != nil {
			return nil, false
		}
		members = append(members, rawMember{name, slices.Clone(value)})
	}
	return members, true
}

func joinObject(members []rawMember) []byte {
	data := []byte("{")
	for _, member := range members {
		data, _ = jsontext.AppendQuote(data, member.name) // The decoder has accepted it.
		data = fmt.Appendf(data, ":%s,", member.value)
	}
	return append(bytes.TrimSuffix(data, []byte(",")), '}')
}

// fieldSet matches the paths of some fields. The zero value has none. It can be compared, so that a Keys can.
type fieldSet struct{ paths *regexp.Regexp }

func (dropping fieldSet) with(fields []string) fieldSet {
	for _, field := range fields {
		pattern := "^" + valueRoot + `\.?` + strings.ReplaceAll(regexp.QuoteMeta(strings.ToValidUTF8(field, "\uFFFD")), `\*`, `[^.]*`) + "$"
		if dropping.paths != nil {
			pattern += "|" + dropping.paths.String()
		}
		dropping.paths = regexp.MustCompile(pattern)
	}
	return dropping
}

func (dropping fieldSet) has(path string) bool {
	return dropping.paths != nil && dropping.paths.MatchString(path)
}

// removeFrom takes the set's fields out of decoded JSON.
func (dropping fieldSet) removeFrom(path string, value any) {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			if dropping.has(path + "." + name) {
				delete(value, name)
			} else {
				dropping.removeFrom(path+"."+name, field)
			}
		}
	case []any:
		for _, element := range value {
			dropping.removeFrom(path+"[]", element)
		}
	}
}
