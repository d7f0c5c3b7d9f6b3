package codec

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"time"
)

// JSON passes over a null that its target cannot hold, and leaves the zero value. JavaScript writes null for NaN, so
// a failed calculation would be read as an amount of 0. This file finds such a null, so that the read fails.

// checkNulls fails if data, which JSON has decoded into a t, has a null that became a zero value on the way.
func checkNulls(t reflect.Type, data []byte) error {
	if !bytes.Contains(data, []byte("null")) {
		return nil
	}
	var tree any
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // No number is then out of range.
	if err := decoder.Decode(&tree); err != nil {
		return err
	}
	path, found := lostNull(t, tree)
	if !found {
		return nil
	}
	return fmt.Errorf("the null at %s would be read as the zero value: use a pointer if it may be absent", cmp.Or(path, "the top"))
}

// lostNull looks through a JSON value beside the type that it was decoded into, and gives the path to a null that this cannot hold.
func lostNull(t reflect.Type, tree any) (path string, found bool) {
	if tree == nil {
		return "", !holdsNull(t)
	}
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if decodesItself(t) {
		return "", false
	}
	switch t.Kind() {
	case reflect.Slice, reflect.Array:
		elements, _ := tree.([]any)
		for i, element := range elements {
			if path, found := lostNull(t.Elem(), element); found {
				return fmt.Sprintf("[%d]%s", i, path), true
			}
		}
	case reflect.Map, reflect.Struct:
		members, _ := tree.(map[string]any)
		for name, member := range members {
			if inner, quoted := memberOf(t, name); inner != nil {
				if quoted && member == "null" {
					member = nil
				}
				if path, found := lostNull(inner, member); found {
					return "." + name + path, true
				}
			}
		}
	default:
	}
	return "", false
}

// holdsNull tells whether a t that is decoded from null loses nothing. A type that decodes itself is trusted with
// that, except for two of the standard library's, which are known to pass over it. A struct that embeds one of those may have
// inherited that, and is trusted only if it writes back the null that it has read.
func holdsNull(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Pointer, reflect.Interface, reflect.Map, reflect.Slice:
		return true
	}
	if t.Size() == 0 || !decodesItself(t) || passesOverNull(t) {
		return t.Size() == 0
	}
	if t.Kind() != reflect.Struct ||
		!slices.ContainsFunc(reflect.VisibleFields(t), func(f reflect.StructField) bool { return f.Anonymous && passesOverNull(f.Type) }) {
		return true
	}
	value := reflect.New(t).Interface()
	_ = unmarshalJSON([]byte("null"), value) // It has just done so without an error.
	written, _ := marshalJSON(value)
	return string(written) == "null"
}

func passesOverNull(t reflect.Type) bool {
	return t == reflect.TypeFor[time.Time]() || t == reflect.TypeFor[big.Int]()
}

func decodesItself(t reflect.Type) bool {
	return readsOwnJSON(reflect.PointerTo(t))
}

// memberOf returns the type into which JSON decodes an object's member of some name, or nil if JSON ignores that member.
// t is a map or a struct. As in JSON, a name in another case matches if none matches exactly. quoted is set if the
// member is read from within a string.
func memberOf(t reflect.Type, name string) (_ reflect.Type, quoted bool) {
	if t.Kind() == reflect.Map {
		return t.Elem(), false
	}
	member := memberNamed(t, name)
	if member == nil {
		return nil, false
	}
	return member.Type, slices.Contains(strings.Split(member.Tag.Get("json"), ",")[1:], "string")
}

// writtenName is the name under which a struct or a map writes what it has read under a name, which may be in another case.
func writtenName(t reflect.Type, name string) string {
	if t.Kind() == reflect.Struct {
		if member := memberNamed(t, name); member != nil {
			return member.jsonName
		}
	}
	return name
}

func memberNamed(t reflect.Type, name string) *jsonMember {
	members := membersOf(t)
	i := slices.IndexFunc(members, func(m jsonMember) bool { return m.isKept() && m.jsonName == name })
	if i < 0 {
		i = slices.IndexFunc(members, func(m jsonMember) bool { return m.isKept() && strings.EqualFold(m.jsonName, name) })
	}
	if i < 0 {
		return nil
	}
	return &members[i]
}
