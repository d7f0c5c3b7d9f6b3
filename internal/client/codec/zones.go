package codec

import (
	"reflect"
	"slices"
	"time"
)

// JSON keeps a time's offset, and not its zone. Go reads a time into the process's own zone if that has the same offset,
// and AddDate, Format and others then go by that zone's rules. The next worker may be in another zone, so a workflow's
// code is given every time with a fixed offset.

// WithFixedZones gives each time in a value that has just been decoded a fixed offset.
func WithFixedZones[T any](value T) T {
	if !planOf(reflect.TypeFor[T]()).holdsTime {
		return value
	}
	fixed := new(value) // Only this copy moves to the heap.
	fixZones(reflect.ValueOf(fixed).Elem(), map[visit]bool{})
	return *fixed
}

func findTime(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return findTime(t.Elem(), seen)
	case reflect.Map:
		return findTime(t.Key(), seen) || findTime(t.Elem(), seen)
	case reflect.Struct:
		return isTime(t) || slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool {
			return !isDropped(field) && findTime(field.Type, seen)
		})
	}
	return false
}

// isTime is also true of a type that is declared as a time.Time.
func isTime(t reflect.Type) bool { return t.ConvertibleTo(reflect.TypeFor[time.Time]()) }

// A visit is a pointer that fixZones has followed. A type that decodes itself may link its parts in a circle.
type visit struct {
	to      reflect.Type
	address uintptr
}

// fixZones changes the local times in the exported parts of v, which has just been decoded.
func fixZones(v reflect.Value, seen map[visit]bool) {
	p := planOf(v.Type())
	if !p.holdsTime {
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if at := (visit{v.Type(), v.Pointer()}); !v.IsNil() && !seen[at] {
			seen[at] = true
			fixZones(v.Elem(), seen)
		}
	case reflect.Map:
		for _, key := range v.MapKeys() {
			newKey, keyChanged := fixedCopy(key, seen)
			if element, changed := fixedCopy(v.MapIndex(key), seen); changed || keyChanged {
				v.SetMapIndex(key, reflect.Value{})
				v.SetMapIndex(newKey, element)
			}
		}
	case reflect.Struct:
		if len(p.timeFields) == 0 { // It is a time itself.
			fixZone(v)
		}
		for _, i := range p.timeFields {
			fixZones(v.Field(i), seen)
		}
	default: // It is a slice or an array.
		for i := range v.Len() {
			fixZones(v.Index(i), seen)
		}
	}
}

// fixedCopy is fixZones for a map's key or element, which cannot be changed in place.
func fixedCopy(v reflect.Value, seen map[visit]bool) (_ reflect.Value, changed bool) {
	if !planOf(v.Type()).holdsTime {
		return v, false
	}
	fixed := reflect.New(v.Type()).Elem()
	fixed.Set(v)
	fixZones(fixed, seen)
	return fixed, !reflect.DeepEqual(fixed.Interface(), v.Interface())
}

func fixZone(v reflect.Value) {
	if !v.CanSet() {
		return
	}
	at, ok := reflect.TypeAssert[*time.Time](v.Addr())
	if !ok {
		at, _ = reflect.TypeAssert[*time.Time](v.Addr().Convert(reflect.TypeFor[*time.Time]()))
	}
	if at.Location() == time.Local {
		_, offset := at.Zone()
		*at = at.In(time.FixedZone("", offset))
	}
}
