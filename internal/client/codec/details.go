package codec

import (
	"cmp"
	"fmt"
	"reflect"

	jsonv2 "github.com/go-json-experiment/json"
)

// An error's details are its exported fields. The caller writes and reads those of the type error.

// EncodeDetails fails for an error that [DecodeDetails] could not rebuild.
func EncodeDetails(details any, writeError func(*error) ([]byte, error), readError func([]byte, *error) error) ([]byte, error) {
	withErrors := jsonv2.WithMarshalers(jsonv2.JoinMarshalers(jsonv2.MarshalFunc(writeError), ownMarshalers))
	data, err := marshalWith(jsonv2.JoinOptions(jsonOptions, withErrors), details)
	if err != nil {
		return nil, err
	}
	if lost := lostField(reflect.ValueOf(details), true); lost != "" {
		return nil, fmt.Errorf("it would be recorded without %s", lost)
	}
	back := reflect.New(reflect.TypeOf(details))
	if err := unmarshalDetails(data, back.Interface(), readError); err != nil || !planOf(reflect.TypeOf(details)).lone.marshaler {
		return data, err
	}
	// A marshaler may use a field that is left out on purpose, as in a message, so other JSON does not prove a loss.
	err = checkSameJSON(reflect.ValueOf(details), back.Elem())
	if err != nil && !sameData(reflect.ValueOf(details), back.Elem(), map[[2]any]bool{}) {
		return nil, fmt.Errorf("it has a MarshalJSON or MarshalText in it that needs its UnmarshalJSON or UnmarshalText: %w", err)
	}
	return data, nil
}

// DecodeDetails fills in the error that into points to, with its times as in [DecodeForRun].
func DecodeDetails(data []byte, into any, readError func([]byte, *error) error) error {
	err := unmarshalDetails(data, into, readError)
	fixZones(reflect.ValueOf(into), map[visit]bool{})
	return err
}

func unmarshalDetails(data []byte, into any, readError func([]byte, *error) error) error {
	withErrors := jsonv2.WithUnmarshalers(jsonv2.JoinUnmarshalers(jsonv2.UnmarshalFunc(readError), ownUnmarshalers))
	if err := unmarshalWith(jsonv2.JoinOptions(jsonOptions, withErrors), data, into); err != nil {
		return err
	}
	t := reflect.TypeOf(into).Elem()
	return cmp.Or(checkNumbers(t, data), checkNulls(t, data), checkRequired(t, data))
}

// checkSameJSON fails unless a part of some details and its copy are written alike.
func checkSameJSON(part, back reflect.Value) error {
	write := func(v reflect.Value) ([]byte, error) {
		pointer := reflect.New(v.Type()) // Without one, JSON would skip a method that is declared on it.
		pointer.Elem().Set(v)
		return marshalWithoutErrors(pointer.Interface())
	}
	before, err := write(part)
	if err != nil {
		return err
	}
	return checkWrittenAgain(before, func() ([]byte, error) { return write(back) })
}

// sameData tells whether a part of some details has come back, apart from the fields that are left out on purpose.
// seen has the pairs of pointers that are being compared, so that a cycle ends.
func sameData(part, back reflect.Value, seen map[[2]any]bool) bool {
	t := part.Type()
	if t == reflect.TypeFor[error]() {
		return part.IsNil() == back.IsNil() // It comes back as a failure, and is checked by itself.
	}
	if part.IsZero() && back.IsZero() {
		return true
	}
	// A time comes back in another zone, say, and a number in an interface with another type.
	isOpaque := t.Kind() == reflect.Interface || t.Kind() != reflect.Pointer && hasOwnJSON(reflect.PointerTo(t))
	if isOpaque && part.CanInterface() && checkSameJSON(part, back) == nil {
		return true
	}
	switch t.Kind() {
	case reflect.Interface:
		return !part.IsNil() && !back.IsNil() && part.Elem().Type() == back.Elem().Type() && sameData(part.Elem(), back.Elem(), seen)
	case reflect.Pointer:
		if part.IsNil() || back.IsNil() {
			return false
		}
		pair := [2]any{t, [2]uintptr{part.Pointer(), back.Pointer()}}
		if seen[pair] {
			return true
		}
		seen[pair] = true
		return sameData(part.Elem(), back.Elem(), seen)
	case reflect.Struct:
		ignoresHidden := isMessage(t) || isOpaque && part.CanInterface() && checkSameJSON(part, withLeftOutFields(back, part)) == nil
		for field, value := range part.Fields() {
			isBookkeeping := !field.IsExported() && ignoresHidden
			if !isNoData(field) && !isBookkeeping && !sameData(value, back.FieldByIndex(field.Index), seen) {
				return false
			}
		}
		return true
	case reflect.Slice, reflect.Array, reflect.Map:
		if part.Len() != back.Len() {
			return false
		}
		for key, element := range part.Seq2() {
			var other reflect.Value
			if t.Kind() == reflect.Map {
				other = back.MapIndex(key)
			} else {
				other = back.Index(int(key.Int()))
			}
			if !other.IsValid() || !sameData(element, other, seen) {
				return false
			}
		}
		return true
	default:
		return part.Comparable() && part.Equal(back)
	}
}

// withLeftOutFields copies a struct that has been read back, and gives it those fields of the original that are left out on purpose.
// If that is written as the original is, then the type's own marshaler has no use for the unexported fields that differ.
func withLeftOutFields(back, original reflect.Value) reflect.Value {
	whole := reflect.New(back.Type()).Elem()
	whole.Set(back)
	for field, value := range original.Fields() {
		if field.IsExported() && field.Tag.Get("json") == "-" {
			whole.FieldByIndex(field.Index).Set(value)
		}
	}
	return whole
}

// marshalWithoutErrors leaves out the errors within some details. They come back as failures, and each is checked by itself.
func marshalWithoutErrors(details any) ([]byte, error) {
	skip := jsonv2.MarshalFunc(func(*error) ([]byte, error) { return []byte("null"), nil })
	return marshalWith(jsonv2.JoinOptions(jsonOptions, jsonv2.WithMarshalers(jsonv2.JoinMarshalers(skip, ownMarshalers))), details)
}
