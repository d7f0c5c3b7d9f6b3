package codec

import (
	"encoding/json"
	"reflect"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
)

// A plan has all that a type's declaration says about storing its values. It is made once, and never changed.
type plan struct {
	// unwritable and unreadable say why JSON is refused for the type, if it is.
	unwritable, unreadable error
	// customWithin is a type with a customEncoding that JSON would meet in a value, or nil.
	customWithin reflect.Type
	// embedsCustomPointer says that the type may have its customEncoding from a pointer, which a new value lacks.
	embedsCustomPointer bool
	lone                loneMethods
	// mayLoseFields says that a value has to be searched for data that JSON would leave out.
	mayLoseFields bool
	// plain says that reading a value calls none of the user's methods, and meets no interface or json.Number.
	plain     bool
	holdsTime bool
	// timeFields are the indexes of a struct's fields that hold a time.
	timeFields []int
}

// plans has a *plan for each type. A program has only so many types.
var plans sync.Map

// planOf also takes nil, the type of a nil interface.
func planOf(t reflect.Type) *plan {
	known, ok := plans.Load(t)
	if !ok {
		known, _ = plans.LoadOrStore(t, newPlan(t))
	}
	return known.(*plan)
}

func newPlan(t reflect.Type) *plan {
	if t == nil {
		return new(plan)
	}
	type seen = map[reflect.Type]bool
	p := &plan{
		unwritable: writable.walk(t, seen{}), unreadable: readable.walk(t, seen{}),
		customWithin: findCustom(t, seen{}), embedsCustomPointer: inheritsThroughNil(t, customForm.has),
		mayLoseFields: hasDroppedField(t, seen{}), plain: isPlain(t, seen{}), holdsTime: findTime(t, seen{}),
	}
	p.lone.search(t, seen{})
	if p.holdsTime && t.Kind() == reflect.Struct {
		for field := range t.Fields() {
			if !isDropped(field) && findTime(field.Type, seen{}) {
				p.timeFields = append(p.timeFields, field.Index[0])
			}
		}
	}
	return p
}

func isPlain(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] || t == reflect.TypeFor[time.Time]() {
		return true
	}
	seen[t] = true
	if t == reflect.TypeFor[json.Number]() || decodesItself(t) || isTextUnmarshaler(t) ||
		reflect.PointerTo(t).Implements(reflect.TypeFor[jsonv2.UnmarshalerFrom]()) {
		return false
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return isPlain(t.Elem(), seen)
	case reflect.Map:
		return isPlain(t.Key(), seen) && isPlain(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if !isPlain(field.Type, seen) {
				return false
			}
		}
	}
	return t.Kind() != reflect.Interface
}
