package codec

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"time"
)

// A census says which parts the values of a type can have.
type census struct {
	// places counts, up to two, where each type is declared within it. A part with two places can move from one to the other.
	places map[reflect.Type]int
	// ownForm is set if a part encodes itself, and textKeys if a map's keys do.
	ownForm, textKeys, interfaces bool
}

func (c *census) count(t reflect.Type) {
	t, plain := plainType(t)
	if c.places[t] == 2 {
		return
	}
	c.places[t]++
	switch kind := t.Kind(); {
	case kind == reflect.Interface:
		c.interfaces = true
	case !plain:
		c.ownForm = c.ownForm || t != reflect.TypeFor[time.Time]()
	case kind == reflect.Map:
		c.textKeys = c.textKeys || isTextMarshaler(t.Key())
		c.count(t.Elem())
	case kind == reflect.Slice, kind == reflect.Array:
		c.count(t.Elem())
	case kind == reflect.Struct:
		for _, member := range membersOf(t) {
			if member.isKept() {
				c.count(member.Type)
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

// spellingSlack is by how many bytes two spellings of one value may differ. In gob, for one, each process numbers its types
// for itself, while a field takes at least six bytes.
const spellingSlack = 5

// hasShrunk tells whether a form that shows no fields has lost something between being stored, and being read and written again.
func hasShrunk(stored, again []byte) bool {
	cut := len(stored) - len(again)
	if cut <= 0 || json.Valid(stored) && (hasParts(stored) || !json.Valid(again)) { // The type has moved on from JSON to a shorter form.
		return false
	}
	start := 0
	for start < len(again) && stored[start] == again[start] {
		start++
	}
	if bytes.Equal(stored[start+cut:], again[start:]) {
		return len(bytes.Trim(stored[start:start+cut], "0. \t\r\n")) > 0
	}
	return cut > spellingSlack
}
