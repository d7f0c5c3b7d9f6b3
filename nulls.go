package keelson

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
		typeOf := memberTypes(t)
		for name, member := range members {
			if inner := typeOf(name); inner != nil {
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
// that, except for two of the standard library's, which are known to pass over it.
func holdsNull(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Pointer, reflect.Interface, reflect.Map, reflect.Slice:
		return true
	}
	return t.Size() == 0 || decodesItself(t) && t != reflect.TypeFor[time.Time]() && t != reflect.TypeFor[big.Int]()
}

func decodesItself(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[json.Unmarshaler]())
}

// memberTypes returns a function that gives the type into which JSON decodes an object's member of some name, or nil
// if JSON ignores that member. t is a map or a struct. As in JSON, a name in another case matches if none matches exactly.
func memberTypes(t reflect.Type) func(name string) reflect.Type {
	if t.Kind() == reflect.Map {
		return func(string) reflect.Type { return t.Elem() }
	}
	fields := jsonFields(t)
	return func(name string) reflect.Type {
		i := slices.IndexFunc(fields, func(f reflect.StructField) bool { return f.Name == name })
		if i < 0 {
			i = slices.IndexFunc(fields, func(f reflect.StructField) bool { return strings.EqualFold(f.Name, name) })
		}
		if i < 0 {
			return nil
		}
		return fields[i].Type
	}
}

// jsonFields lists a struct's fields under their names in JSON. Those of embedded structs come after the fields that hide them.
func jsonFields(t reflect.Type) (fields []reflect.StructField) {
	structs := []reflect.Type{t}
	for i := 0; i < len(structs); i++ {
		for field := range structs[i].Fields() {
			if isDropped(field) || field.Tag.Get("json") == "-" {
				continue
			}
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			inner := field.Type
			if inner.Kind() == reflect.Pointer {
				inner = inner.Elem()
			}
			if !field.Anonymous || name != "" || inner.Kind() != reflect.Struct {
				field.Name = cmp.Or(name, field.Name)
				fields = append(fields, field)
			} else if !slices.Contains(structs, inner) {
				structs = append(structs, inner)
			}
		}
	}
	return fields
}
