package codec

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Decoding skips an unknown field and leaves a missing one zero, since older and newer code must read each other's values.
// But no version of a type writes a field whose name is a slip of the finger away from one that it always writes, and not that one.

// minSpelledLetters leaves out short names, which are often alike by chance.
const minSpelledLetters = 5

// CheckSpelling fails if JSON lacks a field that a T always has, and has an unknown one that is spelled nearly like it.
func CheckSpelling[T any](data []byte) error { return checkSpelling(reflect.TypeFor[T](), data, 0) }

func checkSpelling(t reflect.Type, data []byte, depth int) error {
	const maxDepth = 8 // Each level reads its part again.
	t, plain := plainType(t)
	if !plain || depth > maxDepth || !hasParts(data) || t == reflect.TypeFor[[]byte]() {
		return nil
	}
	var parts []rawPart
	switch t.Kind() {
	case reflect.Struct, reflect.Map:
		parts = splitJSON(data, '{')
	case reflect.Slice, reflect.Array:
		parts = splitJSON(data, '[')
	default:
	}
	for _, part := range parts {
		var err error
		if t.Kind() != reflect.Struct {
			err = checkSpelling(t.Elem(), part.value, depth+1)
		} else if member := memberNamed(t, part.name); member != nil {
			err = checkSpelling(member.Type, part.value, depth+1)
		} else if meant := missingLike(t, part.name, parts); meant != "" && !isZeroJSON(string(part.value)) {
			err = fmt.Errorf("the payload has %q and lacks %q, which would read as zero: correct the name", part.name, meant)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// missingLike names the field of a struct that is not optional, is not among the given ones, and is nearly called name.
func missingLike(t reflect.Type, name string, given []rawPart) string {
	for _, m := range membersOf(t) {
		isOptional := m.Type.Kind() == reflect.Pointer || strings.Contains(m.Tag.Get("json"), ",omit")
		if m.isKept() && !isOptional && len(m.jsonName) >= minSpelledLetters && isSlip(strings.ToLower(name), strings.ToLower(m.jsonName)) &&
			!slices.ContainsFunc(given, func(p rawPart) bool { return strings.EqualFold(p.name, m.jsonName) }) {
			return m.jsonName
		}
	}
	return ""
}

// isSlip tells whether two names differ by one letter, or by the order of two.
func isSlip(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	if strings.ContainsFunc(a+b, func(r rune) bool { return r < 'a' || r > 'z' }) {
		return false
	}
	return len(a) <= 1 && len(b) <= 1 || len(a) == 2 && b == string([]byte{a[1], a[0]})
}
