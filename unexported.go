package keelson

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
)

// JSON leaves out a struct's unexported fields without a word. This file finds one that holds something, so that
// the value can be refused. Values are walked only if their type has such a field, or an interface, which may hold one.
// It likewise finds a value whose own MarshalJSON would be skipped.

// lossyTypes remembers the answers of mayLoseFields. A program has only so many types.
var lossyTypes sync.Map

func mayLoseFields(t reflect.Type) bool {
	known, ok := lossyTypes.Load(t)
	if !ok {
		known = hasDroppedField(t, map[reflect.Type]bool{})
		lossyTypes.Store(t, known)
	}
	return known.(bool)
}

func hasDroppedField(t reflect.Type, seen map[reflect.Type]bool) bool {
	if t == nil || seen[t] || choosesItsFields(t) {
		return false
	}
	seen[t] = true
	switch kind := t.Kind(); kind {
	case reflect.Interface:
		return true
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return kind == reflect.Map && skippedJSON(t.Elem()) != "" || hasDroppedField(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if !isNoData(field) && (isDropped(field) || hasDroppedField(field.Type, seen)) {
				return true
			}
		}
	}
	return false
}

// choosesItsFields is true of a type with its own JSON, and of a Protocol Buffers message, which hides only its bookkeeping.
func choosesItsFields(t reflect.Type) bool {
	p := reflect.PointerTo(t)
	return hasOwnJSON(p) || p.Implements(reflect.TypeFor[proto.Message]())
}

// isNoData is true of a field that its author has left out on purpose, and of a lock.
func isNoData(field reflect.StructField) bool {
	return field.Tag.Get("json") == "-" || strings.HasPrefix(strings.TrimPrefix(field.Type.String(), "*"), "sync.")
}

// isDropped is true of an unexported field, unless it is an embedded struct, whose exported fields JSON keeps.
func isDropped(field reflect.StructField) bool {
	t := field.Type
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return !field.IsExported() && (!field.Anonymous || t.Kind() != reflect.Struct)
}

// lostField says what JSON would lose of v, and how to keep it, or is "". JSON has accepted v, so it has no cycle.
func lostField(v reflect.Value) string {
	if !v.IsValid() || !mayLoseFields(v.Type()) {
		return ""
	}
	switch v.Kind() {
	case reflect.Pointer:
		return lostField(v.Elem())
	case reflect.Interface:
		if v.IsNil() {
			return ""
		}
		if err := writable.check(v.Elem().Type()); err != nil {
			return fmt.Sprintf("the true form of the %v in it: %v", v.Elem().Type(), err)
		}
		return cmp.Or(lostField(v.Elem()), skippedJSON(v.Elem().Type()), emptiedError(v.Elem().Type()))
	case reflect.Struct:
		for field, value := range v.Fields() {
			if isNoData(field) || value.IsZero() {
				continue
			}
			if isDropped(field) {
				return fmt.Sprintf("its unexported field %v.%s: export that, or tag it `json:\"-\"`", v.Type(), field.Name)
			}
			if lost := lostField(value); lost != "" {
				return lost
			}
		}
	default: // It is a slice, an array or a map.
		if v.Kind() == reflect.Map && v.Len() > 0 {
			if lost := skippedJSON(v.Type().Elem()); lost != "" {
				return lost
			}
		}
		for _, element := range v.Seq2() {
			if lost := lostField(element); lost != "" {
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

func hasOwnJSON(t reflect.Type) bool {
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}
