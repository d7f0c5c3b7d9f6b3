package keelson

import (
	"cmp"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
)

// JSON leaves out a struct's unexported fields without a word. This file finds one that holds something, so that
// the value can be refused. Values are walked only if their type has such a field, or an interface, which may hold one.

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
		return kind == reflect.Map && needsAddress(t.Elem()) || hasDroppedField(t.Elem(), seen)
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
	return p.Implements(reflect.TypeFor[json.Marshaler]()) || p.Implements(reflect.TypeFor[encoding.TextMarshaler]()) ||
		p.Implements(reflect.TypeFor[proto.Message]())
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

// lostField names an unexported field in v that is not zero, or is "". JSON has accepted v, so it has no cycle.
func lostField(v reflect.Value) string {
	if !v.IsValid() || !mayLoseFields(v.Type()) {
		return ""
	}
	switch v.Kind() {
	case reflect.Pointer:
		return lostField(v.Elem())
	case reflect.Interface:
		return cmp.Or(lostField(v.Elem()), emptied(v.Elem()))
	case reflect.Struct:
		for field, value := range v.Fields() {
			if isNoData(field) || value.IsZero() {
				continue
			}
			if isDropped(field) {
				return v.Type().String() + "." + field.Name
			}
			if lost := lostField(value); lost != "" {
				return lost
			}
		}
	default: // It is a slice, an array or a map.
		for _, element := range v.Seq2() {
			if lost := lostField(element); lost != "" {
				return lost
			}
			if v.Kind() == reflect.Map {
				if lost := emptiedWithin(element); lost != "" {
					return lost
				}
			}
		}
	}
	return ""
}

// emptied names a value in an interface that JSON would store as {}, and that lostField lets pass: an error that
// has no fields, or a struct such as a big.Int whose own JSON is used only through a pointer.
func emptied(v reflect.Value) string {
	if v.Kind() != reflect.Struct {
		return ""
	}
	t := v.Type()
	if t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]()) ||
		slices.ContainsFunc(reflect.VisibleFields(t), reflect.StructField.IsExported) {
		return ""
	}
	if t.Implements(reflect.TypeFor[error]()) || choosesItsFields(t) && !v.IsZero() {
		return "in " + t.String()
	}
	return ""
}

// needsAddress tells whether t is or directly contains a struct whose own JSON is declared on a pointer. The values
// of a map have no address, so JSON skips that method there.
func needsAddress(t reflect.Type) bool {
	switch {
	case t.Implements(reflect.TypeFor[json.Marshaler]()), t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return false
	case t.Kind() == reflect.Array:
		return needsAddress(t.Elem())
	case t.Kind() != reflect.Struct:
		return false
	}
	for field := range t.Fields() {
		if !isNoData(field) && !isDropped(field) && needsAddress(field.Type) {
			return true
		}
	}
	return choosesItsFields(t)
}

// emptiedWithin is emptied for a value of a map, and for its fields and elements, which have no address either.
func emptiedWithin(v reflect.Value) string {
	if !needsAddress(v.Type()) {
		return ""
	}
	lost := emptied(v)
	if v.Kind() == reflect.Array {
		for _, element := range v.Seq2() {
			lost = cmp.Or(lost, emptiedWithin(element))
		}
		return lost
	}
	for field, value := range v.Fields() {
		if !isNoData(field) && !isDropped(field) {
			lost = cmp.Or(lost, emptiedWithin(value))
		}
	}
	return lost
}
