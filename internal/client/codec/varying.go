package codec

import (
	"bytes"
	"encoding/gob"
	"reflect"
)

// Bytes or a text of a type's own making can only be compared whole. If they vary, an equal form is luck, and a write that passed
// in a test would be refused later. So such a form is refused each time.

// steadyWrites is how often a value is written to see whether its bytes vary. A map of two has its usual order 7 times in 8.
const steadyWrites = 256

// varies tells whether a t that encodes itself has several forms for what it reads from one.
func varies(t reflect.Type, form []byte) bool {
	t, plain := plainType(t)
	p := planOf(t)
	if plain || !p.parts.ownMaps || p.isSteady.Load() {
		return false
	}
	value, err := readAs(t, form)
	if err != nil || !hasMapOfSeveral(reflect.ValueOf(value), map[visit]bool{}) {
		return false
	}
	first, _ := spellSafely(value) // A failure is the comparison's concern.
	for range steadyWrites {
		if next, _ := spellSafely(value); !bytes.Equal(first, next) {
			return true
		}
	}
	p.isSteady.Store(true)
	return false
}

// isGob tells of a stream that declares types. Each process numbers those in the order in which it first uses them.
func isGob(data []byte) bool {
	const shortestWithAType = 16
	rest := bytes.NewReader(data)
	if len(data) < shortestWithAType || !beginsAsGobType(data) {
		return false
	}
	return gob.NewDecoder(rest).DecodeValue(reflect.Value{}) == nil && rest.Len() == 0
}

// beginsAsGobType rules most data out without a decoder. A message begins with its length, and then the negative of a type's number,
// which is at least 64. Gob writes that as an odd number.
func beginsAsGobType(data []byte) bool {
	length, rest := gobNumber(data)
	id, _ := gobNumber(rest)
	return length < uint64(len(rest)) && id >= 127 && id%2 == 1
}

func gobNumber(data []byte) (number uint64, rest []byte) {
	if len(data) == 0 {
		return 0, nil
	}
	if data[0] < 0x80 {
		return uint64(data[0]), data[1:]
	}
	end := min(1+0x100-int(data[0]), len(data))
	for _, b := range data[1:end] {
		number = number<<8 | uint64(b)
	}
	return number, data[end:]
}

func mayHoldMap(t reflect.Type) bool {
	return holds(t, func(t reflect.Type) bool { return t.Kind() == reflect.Map || t.Kind() == reflect.Interface }, map[reflect.Type]bool{})
}

func hasMapOfSeveral(v reflect.Value, seen map[visit]bool) bool {
	switch v.Kind() {
	case reflect.Pointer:
		at := visit{v.Type(), v.Pointer()}
		isNew := !seen[at]
		seen[at] = true
		return isNew && hasMapOfSeveral(v.Elem(), seen)
	case reflect.Interface:
		return hasMapOfSeveral(v.Elem(), seen)
	case reflect.Struct:
		for field, value := range v.Fields() {
			if (field.IsExported() || !isMessage(v.Type())) && hasMapOfSeveral(value, seen) {
				return true
			}
		}
	case reflect.Map, reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Map && v.Len() > 1 {
			return true
		}
		for _, element := range v.Seq2() {
			if hasMapOfSeveral(element, seen) {
				return true
			}
		}
	default:
	}
	return false
}
