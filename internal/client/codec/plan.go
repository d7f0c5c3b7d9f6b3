package codec

import (
	"reflect"
	"sync"
	"sync/atomic"
)

// A plan has all that a type's declaration says about storing its values. It is made once.
type plan struct {
	// unwritable and unreadable say why JSON is refused for the type, if it is.
	unwritable, unreadable error
	// customWithin is a type with a customEncoding that JSON would meet in a value, or nil.
	customWithin reflect.Type
	// embedsCustomPointer says that the type may have its customEncoding from a pointer, which a new value lacks.
	embedsCustomPointer bool
	lone                loneMethods
	parts               census
	// mayLoseFields says that a value has to be searched for data that JSON would leave out.
	mayLoseFields bool
	// shape is set for a plain type, whose values need no check unless a part has its own form.
	shape       *shape
	holdsTime   bool
	hasRequired bool
	// timeFields are the indexes of a struct's fields that hold a time.
	timeFields []int
	// usualBytes is how much room to begin a value's JSON with.
	usualBytes atomic.Int32
	// isSteady is set once the type's own encoding has been seen to put a map in order.
	isSteady atomic.Bool
}

// noteSize takes the size of a value's JSON. It seldom writes to the plan, which all cores read.
func (p *plan) noteSize(size int) {
	if size, usual := int32(min(size, maxShapedBytes)), p.usualBytes.Load(); size > usual || size < usual/2 {
		p.usualBytes.Store(size)
	}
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
		mayLoseFields: hasDroppedField(t, seen{}), shape: shapeOf(t), holdsTime: findTime(t, seen{}), hasRequired: findRequired(t, seen{}),
	}
	p.lone.search(t, seen{})
	p.parts.count(t, seen{})
	if p.holdsTime && t.Kind() == reflect.Struct {
		for field := range t.Fields() {
			if !isDropped(field) && findTime(field.Type, seen{}) {
				p.timeFields = append(p.timeFields, field.Index[0])
			}
		}
	}
	return p
}
