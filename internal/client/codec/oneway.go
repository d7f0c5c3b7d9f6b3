package codec

import (
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
)

// loneMethods tells which methods JSON would meet, in a value of some type, that lack their other half.
type loneMethods struct {
	marshaler, unmarshaler bool
	// throughNil is set for an unmarshaler that may be inherited through a pointer, which JSON leaves nil when it calls that.
	throughNil bool
}

func (l *loneMethods) note(writes, reads bool) {
	l.marshaler = l.marshaler || writes && !reads
	l.unmarshaler = l.unmarshaler || reads && !writes
}

func (l *loneMethods) search(t reflect.Type, seen map[reflect.Type]bool) {
	if seen[t] {
		return
	}
	seen[t] = true
	pointer := reflect.PointerTo(t)
	writesJSON := writesOwnJSON(pointer)
	l.note(writesJSON, decodesItself(t))
	if !writesJSON {
		l.note(isTextMarshaler(pointer), isTextUnmarshaler(t))
	}
	l.throughNil = l.throughNil || inheritsThroughNil(t, func(p reflect.Type) bool {
		return readsOwnJSON(p) || p.Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	})
	switch kind := t.Kind(); {
	case hasOwnJSON(pointer):
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		l.search(t.Elem(), seen)
	case kind == reflect.Map:
		l.note(isTextMarshaler(reflect.PointerTo(t.Key())), isTextUnmarshaler(t.Key())) // A key's JSON methods are not called.
		l.search(t.Key(), seen)
		l.search(t.Elem(), seen)
	case kind == reflect.Struct:
		for _, member := range membersOf(t) {
			if member.isData() {
				l.search(member.Type, seen)
			}
		}
	}
}

// inheritsThroughNil tells whether a struct may have some methods from an embedded pointer or interface, which a new one lacks.
func inheritsThroughNil(t reflect.Type, has func(reflect.Type) bool) bool {
	return t.Kind() == reflect.Struct && has(reflect.PointerTo(t)) && slices.ContainsFunc(reflect.VisibleFields(t), func(f reflect.StructField) bool {
		return f.Anonymous && (f.Type.Kind() == reflect.Pointer || f.Type.Kind() == reflect.Interface) && has(f.Type)
	})
}

// explainNil is deferred by the reader of such a struct, and turns the panic into an error.
func explainNil(err *error) {
	cause := recover()
	if _, ok := cause.(runtime.Error); ok {
		*err = fmt.Errorf("a struct in it seems to be read by a method of a pointer that it embeds, which is nil then: give the embedded field a name (%v)", cause)
	} else if cause != nil {
		panic(cause)
	}
}

// checkReadable fails unless a T can be read from data.
func checkReadable[T any](data []byte) (err error) {
	defer func() { // JSON cannot set an embedded pointer to an unexported struct, for one.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("reading it panics: %v", cause)
		}
	}()
	return decodeJSON(data, new(T))
}

// checkRoundTrip fails unless the T that is read from data would be written as the same JSON.
func checkRoundTrip[T any](data []byte) error {
	back := new(T)
	return checkWrittenAgain(data, func() ([]byte, error) {
		if err := decodeJSON(data, back); err != nil {
			return nil, err
		}
		return marshalJSON(back)
	})
}

// checkWrittenAgain fails unless write gives the same JSON as data.
func checkWrittenAgain(data []byte, write func() ([]byte, error)) (err error) {
	defer func() { // The marshaler may be given a value that its author never makes, such as one with a nil in it.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("what is read cannot be written: %v", cause)
		}
	}()
	again, err := write()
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
