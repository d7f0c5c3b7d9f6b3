package codec

import (
	"reflect"
	"unsafe"
)

// Origins has the paths at which a decoded value had its pointers to structs. A pointer that is still at its path
// when the value is written has not been replaced or moved. The zero value knows of none.
type Origins map[unsafe.Pointer]string

// NoteOrigins adds those of a value that has just been decoded.
func NoteOrigins[T any](origins Origins, value T) Origins {
	if !planOf(reflect.TypeFor[T]()).parts.pointers {
		return origins
	}
	if origins == nil {
		origins = Origins{}
	}
	eachPointer(reflect.ValueOf(value), valueRoot, func(p unsafe.Pointer, path string) { origins[p] = path })
	return origins
}

// Unmoved has the paths at which a value still has the pointers that were decoded.
type Unmoved map[string]bool

// UnmovedIn compares a value with the origins.
func UnmovedIn[T any](origins Origins, value T) Unmoved {
	if len(origins) == 0 {
		return nil
	}
	unmoved := Unmoved{}
	eachPointer(reflect.ValueOf(value), valueRoot, func(p unsafe.Pointer, path string) { unmoved[path] = origins[p] == path })
	return unmoved
}

// eachPointer visits what JSON does, so it meets no cycle. It leaves out lists, whose elements count only if they are unchanged.
func eachPointer(v reflect.Value, path string, visit func(unsafe.Pointer, string)) {
	t, plain := plainType(v.Type())
	switch {
	case !plain:
	case v.Kind() == reflect.Pointer && !v.IsNil():
		if v.Elem().Kind() == reflect.Struct {
			visit(v.UnsafePointer(), path)
		}
		eachPointer(v.Elem(), path, visit)
	case v.Kind() == reflect.Struct:
		for _, member := range membersOf(t) {
			if field, err := v.FieldByIndexErr(member.Index); err == nil && member.isKept() && mayHoldPointer(member.Type) {
				eachPointer(field, pathOf(path, member.jsonName), visit)
			}
		}
	case v.Kind() == reflect.Map && mayHoldPointer(t.Elem()):
		for key, entry := range v.Seq2() {
			eachPointer(entry, pathOf(path, nameOfKey(key)), visit)
		}
	}
}

func mayHoldPointer(t reflect.Type) bool {
	return t.Kind() == reflect.Pointer || t.Kind() == reflect.Struct || t.Kind() == reflect.Map
}

func nameOfKey(key reflect.Value) string {
	if key.Kind() == reflect.String {
		return key.String()
	}
	alone := reflect.MakeMap(reflect.MapOf(key.Type(), reflect.TypeFor[int]()))
	alone.SetMapIndex(key, reflect.ValueOf(0))
	data, _ := marshalJSON(alone.Interface()) // A key that fails here fails the write too.
	for name := range membersIn(data) {
		return name
	}
	return ""
}
