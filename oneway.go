package keelson

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// oneWayTypes remembers the answers of isOneWay. A program has only so many types.
var oneWayTypes sync.Map

// isOneWay tells whether JSON would meet, in a value of type t, a marshaler that lacks the matching unmarshaler.
func isOneWay(t reflect.Type) bool {
	known, ok := oneWayTypes.Load(t)
	if !ok {
		known = hasLoneMarshaler(t, map[reflect.Type]bool{})
		oneWayTypes.Store(t, known)
	}
	return known.(bool)
}

func hasLoneMarshaler(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch pointer, kind := reflect.PointerTo(t), t.Kind(); {
	case pointer.Implements(reflect.TypeFor[json.Marshaler]()):
		return !pointer.Implements(reflect.TypeFor[json.Unmarshaler]())
	case hasOwnJSON(pointer):
		return !isTextUnmarshaler(t)
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		return hasLoneMarshaler(t.Elem(), seen)
	case kind == reflect.Map:
		return hasLoneMarshaler(t.Key(), seen) || hasLoneMarshaler(t.Elem(), seen)
	case kind == reflect.Struct:
		return slices.ContainsFunc(membersOf(t), func(m jsonMember) bool { return m.isData() && hasLoneMarshaler(m.Type, seen) })
	}
	return false
}

// checkRoundTrip fails unless the T that is read from data would be written as the same JSON.
func checkRoundTrip[T any](data []byte) (err error) {
	defer func() { // The marshaler may be given a value that its author never makes, such as one with a nil in it.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("what is read cannot be written: %v", cause)
		}
	}()
	back := new(T)
	if err := decodeJSON(data, back); err != nil {
		return err
	}
	again, err := marshalJSON(back)
	if err != nil || slices.Equal(data, again) {
		return err
	}
	var before, after any // A struct in an interface comes back as a map, whose fields have another order.
	if json.Unmarshal(data, &before) != nil || json.Unmarshal(again, &after) != nil || !reflect.DeepEqual(before, after) {
		return errors.New("another value would be read")
	}
	return nil
}

// holdsBase64 tells whether v is bytes that JSON writes in base64, or a list, map or pointer that leads to some.
func holdsBase64(v reflect.Value) bool {
	if !v.IsValid() || hasOwnJSON(v.Type()) {
		return false
	}
	switch v.Kind() {
	case reflect.Pointer:
		return holdsBase64(v.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		if of := v.Type().Elem(); of.Kind() == reflect.Uint8 {
			return v.Kind() == reflect.Slice && v.Len() > 0 && !hasOwnJSON(reflect.PointerTo(of))
		}
		for _, element := range v.Seq2() {
			if holdsBase64(element) {
				return true
			}
		}
	default:
	}
	return false
}
