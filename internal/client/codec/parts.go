package codec

import (
	"encoding/json"
	"reflect"
	"slices"
	"time"
)

// A census says which parts the values of a type can have.
type census struct {
	// replaceable has all their types. It is false for one that is only a field of one struct, and so just groups some of its fields.
	replaceable map[reflect.Type]bool
	// ownForm is set if a part encodes itself, and textKeys if a map's keys do.
	ownForm, textKeys, interfaces bool
	// pointers is set if a part is a pointer to a struct that JSON writes field by field.
	pointers bool
}

func (c *census) count(t reflect.Type, isField bool) {
	isPointer := t.Kind() == reflect.Pointer
	t, plain := plainType(t)
	isField, c.pointers = isField && !isPointer, c.pointers || isPointer && plain && t.Kind() == reflect.Struct
	_, seen := c.replaceable[t]
	if c.replaceable[t] = seen || !isField; seen {
		return
	}
	switch kind := t.Kind(); {
	case kind == reflect.Interface:
		c.interfaces = true
	case !plain:
		c.ownForm = c.ownForm || t != reflect.TypeFor[time.Time]()
	case kind == reflect.Map:
		c.textKeys = c.textKeys || isTextMarshaler(t.Key())
		c.count(t.Elem(), false)
	case kind == reflect.Slice, kind == reflect.Array:
		c.count(t.Elem(), false)
	case kind == reflect.Struct:
		for _, member := range membersOf(t) {
			if member.isKept() {
				c.count(member.Type, true)
			}
		}
	}
}

// hidesFields tells whether t has fields that its stored form may not show, since that is bytes or a text of its own making.
// A struct without exported fields, such as a decimal number, counts as one value.
func hidesFields(t reflect.Type) bool {
	t, plain := plainType(t)
	return customForm.has(reflect.PointerTo(t)) || !plain && t.Kind() == reflect.Struct && slices.ContainsFunc(membersOf(t), jsonMember.isKept)
}

// losesHiddenField tells whether a t that is read from stored, and written as again, has lost a field that neither shows.
func losesHiddenField(t reflect.Type, stored, again []byte) bool {
	t, _ = plainType(t)
	rewrite := func(form []byte) []byte { return readAndWrite(t, form) }
	return hidesFields(t) && (!hasParts(stored) || !json.Valid(stored)) &&
		isCut(stored, again, func() []byte { return rewrite(stored) }) && !isReadThroughout(stored, again, rewrite)
}

// readAndWrite gives nil if a t does not take the form.
func readAndWrite(t reflect.Type, form []byte) (again []byte) {
	defer func() { _ = recover() }() // The user's decoder need not expect a form that no encoder writes.
	value := reflect.New(t).Interface()
	var err error
	if custom, ok := value.(customEncoding); ok {
		err = custom.DecodeKeelson(form)
	} else {
		err = unmarshalJSON(form, value)
	}
	if err == nil {
		again, _ = spell(value)
	}
	return again
}
