package codec

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"

	jsonv2 "github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"
)

// JSON leaves out a struct's unexported fields without a word. This file finds one that holds something, so that
// the value can be refused. Values are walked only if their type has such a field, or an interface, which may hold one.
// It likewise finds a value whose own MarshalJSON would be skipped, and with embedded.go a field that embedding loses.

func hasDroppedField(t reflect.Type, seen map[reflect.Type]bool) bool {
	if t == nil || seen[t] {
		return false
	}
	if hasOwnJSON(reflect.PointerTo(t)) {
		return len(ownForm{has: hasOwnJSON}.besideEmbedded(t)) > 0
	}
	if decodesItself(t) && len(ownForm{has: readsOwnJSON}.besideEmbedded(t)) > 0 {
		return true
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Interface:
		return true
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return hasDroppedField(t.Elem(), seen)
	case reflect.Map:
		return skippedJSON(t.Elem()) != "" || isReadOtherwise(t.Key()) || hasDroppedField(t.Key(), seen) || hasDroppedField(t.Elem(), seen)
	case reflect.Struct:
		return !isMessage(t) && slices.ContainsFunc(membersOf(t), func(m jsonMember) bool {
			return m.isData() && (m.hidden || m.isRest || isDropped(m.StructField) || hasDroppedField(m.Type, seen))
		})
	}
	return false
}

// isMessage is true of a Protocol Buffers message, which hides only its bookkeeping, but not of a struct that embeds one.
func isMessage(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[proto.Message]()) &&
		!slices.ContainsFunc(reflect.VisibleFields(t), func(field reflect.StructField) bool { return field.Anonymous })
}

func (m jsonMember) isData() bool { return !isNoData(m.StructField) && (m.hidden || !m.ofMessage) }

// isNoData is true of a field that its author has left out on purpose, and of a lock.
func isNoData(field reflect.StructField) bool {
	t := pointee(field.Type)
	return field.Tag.Get("json") == "-" || t.PkgPath() == "sync" && t != reflect.TypeFor[sync.Map]()
}

// isDropped is true of an unexported field, unless it is an embedded struct, whose exported fields JSON keeps.
func isDropped(field reflect.StructField) bool {
	return !field.IsExported() && (!field.Anonymous || pointee(field.Type).Kind() != reflect.Struct)
}

// lostField says what JSON would lose of v, and how to keep it, or is "". JSON has accepted v, so it has no cycle.
// keepsErrors is for an error's details, where a field of the type error is recorded in a way of its own.
func lostField(v reflect.Value, keepsErrors bool) string {
	if !v.IsValid() || keepsErrors && v.Type() == reflect.TypeFor[error]() || !planOf(v.Type()).mayLoseFields {
		return ""
	}
	switch v.Kind() {
	case reflect.Pointer:
		return lostField(v.Elem(), keepsErrors)
	case reflect.Interface:
		if v.IsNil() {
			return ""
		}
		if err := planOf(v.Elem().Type()).unwritable; err != nil {
			return fmt.Sprintf("the true form of the %v in it: %v", v.Elem().Type(), err)
		}
		if holdsBase64(v.Elem()) {
			return "the type of the []byte in an interface, which would be read as text in base64: keep it in a field of its own type"
		}
		return cmp.Or(lostField(v.Elem(), keepsErrors), skippedJSON(v.Elem().Type()), emptiedError(v.Elem().Type()))
	case reflect.Struct:
		if hasOwnJSON(reflect.PointerTo(v.Type())) {
			return jsonForm.lostBesideEmbedded(v)
		}
		for _, m := range membersOf(v.Type()) {
			value, err := v.FieldByIndexErr(m.Index)
			if err != nil || !m.isData() || value.IsZero() { // The error is for an embedded pointer that is nil.
				continue
			}
			if isDropped(m.StructField) {
				return fmt.Sprintf("its unexported field %v.%s: export that, or tag it `json:\"-\"`", m.owner, m.Name)
			}
			if m.hidden {
				return fmt.Sprintf("its field %v.%s, whose name in JSON another field has too: tag it with another name, or `json:\"-\"`", m.owner, m.Name)
			}
			lost := lostField(value, keepsErrors)
			if m.isRest {
				lost = clashInRest(v.Type(), value.Bytes())
			}
			if lost != "" {
				return lost
			}
		}
		if decodesItself(v.Type()) {
			return readerForm.lostBesideEmbedded(v)
		}
	default: // It is a slice, an array or a map.
		if v.Kind() == reflect.Map && v.Len() > 0 {
			if lost := skippedJSON(v.Type().Elem()); lost != "" {
				return lost
			}
		}
		for key, element := range v.Seq2() {
			if lost := cmp.Or(changedKey(key), lostField(element, keepsErrors)); lost != "" {
				return lost
			}
		}
	}
	return ""
}

// emptiedError is lostField for an error that has no fields at all, and so would be stored as {}.
func emptiedError(t reflect.Type) string {
	if t.Kind() != reflect.Struct || !t.Implements(reflect.TypeFor[error]()) || hasOwnJSON(t) ||
		slices.ContainsFunc(reflect.VisibleFields(t), reflect.StructField.IsExported) {
		return ""
	}
	return fmt.Sprintf("the %v in it, which has no exported field: store its message", t)
}

// isReadOtherwise is true of a map's key that JSON writes as the string or the number that it is, and reads through UnmarshalText.
// It skips a MarshalText that is declared on a pointer, and that of any string.
func isReadOtherwise(key reflect.Type) bool {
	return isTextUnmarshaler(key) && (key.Kind() == reflect.String || !isTextMarshaler(key))
}

// changedKey is lostField for a map's key.
func changedKey(key reflect.Value) string {
	if !isReadOtherwise(key.Type()) {
		return lostField(key, false)
	}
	text := key.String()
	if key.CanInt() {
		text = strconv.FormatInt(key.Int(), 10)
	} else if key.CanUint() {
		text = strconv.FormatUint(key.Uint(), 10)
	}
	back := reflect.New(key.Type())
	if back.Interface().(encoding.TextUnmarshaler).UnmarshalText([]byte(text)) == nil && back.Elem().Equal(key) {
		return ""
	}
	return fmt.Sprintf("the key %.40q, which JSON writes without MarshalText, and the UnmarshalText of %v does not read back: "+
		"use plain strings as keys", text, key.Type())
}

// skippedJSON is lostField for a t that has no address, as in a map or an interface. JSON then skips a method that is
// declared on a pointer, for t and for the fields and elements that lie within it. It would still call UnmarshalJSON.
func skippedJSON(t reflect.Type) string {
	switch {
	case hasOwnJSON(t):
	case hasOwnJSON(reflect.PointerTo(t)):
		return fmt.Sprintf("the JSON that is declared on *%v, which is skipped for a value in a map or an interface: keep a pointer there", t)
	case t.Kind() == reflect.Array:
		return skippedJSON(t.Elem())
	case t.Kind() == reflect.Struct:
		for field := range t.Fields() {
			if isNoData(field) || isDropped(field) {
				continue
			}
			if lost := skippedJSON(field.Type); lost != "" {
				return lost
			}
		}
	}
	return ""
}

func hasOwnJSON(t reflect.Type) bool { return writesOwnJSON(t) || isTextMarshaler(t) }

func writesOwnJSON(t reflect.Type) bool {
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[jsonv2.MarshalerTo]())
}

func readsOwnJSON(t reflect.Type) bool {
	return t.Implements(reflect.TypeFor[json.Unmarshaler]()) || t.Implements(reflect.TypeFor[jsonv2.UnmarshalerFrom]())
}
