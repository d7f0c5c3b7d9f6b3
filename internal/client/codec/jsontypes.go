package codec

import (
	"encoding"
	"fmt"
	"reflect"
	"regexp"
)

// No option makes the second version of JSON treat every type as encoding/json does. It accepts more kinds of map keys,
// and may then write two keys as one name. It also reads more into a field's tag, so the checks for nulls and rounded
// numbers, which go by encoding/json's rules, would look at the wrong field. This file finds such types, which are refused.

var (
	// ignoredName matches a tag whose name encoding/json ignores, because of a character in it.
	ignoredName = regexp.MustCompile(`^[^,]*[^,\pL\p{Nd} !#$%&()*+\-./:;<=>?@[\]^_{|}~]`)
	// ignoredOption matches a tag with an option that only the second version knows, or with a misspelled one that only it obeys.
	ignoredOption = regexp.MustCompile(`,((embed|case|format)\b|(omitempty|omitzero|string)[^\w,])`)

	writable = typeCheck{ownJSON: hasOwnJSON, textKey: isTextMarshaler}
	readable = typeCheck{
		ownJSON: func(p reflect.Type) bool { return decodesItself(p.Elem()) || isTextUnmarshaler(p.Elem()) },
		textKey: isTextUnmarshaler,
	}
)

func isTextMarshaler(t reflect.Type) bool {
	return t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func isTextUnmarshaler(t reflect.Type) bool {
	return reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
}

// typeCheck judges types for one direction, since a type may have methods for only one.
type typeCheck struct {
	// ownJSON is given a pointer type, and tells whether JSON leaves what that points to to its own methods.
	ownJSON func(reflect.Type) bool
	// textKey tells whether a map's key has a method that makes it text.
	textKey func(reflect.Type) bool
}

// walk fails if t has a map or a field that the two versions treat differently. It cannot see into interfaces.
func (c *typeCheck) walk(t reflect.Type, seen map[reflect.Type]bool) error {
	if t == nil || seen[t] {
		return nil
	}
	seen[t] = true
	if t.Kind() == reflect.Struct {
		if err := checkTags(t); err != nil {
			return err
		}
	}
	if c.ownJSON(reflect.PointerTo(t)) {
		return nil
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return c.walk(t.Elem(), seen)
	case reflect.Map:
		if key := reflect.Zero(t.Key()); key.Kind() != reflect.String && !key.CanInt() && !key.CanUint() && !c.textKey(t.Key()) {
			return fmt.Errorf("the keys of a %v must be strings or whole numbers, or have MarshalText and UnmarshalText", t)
		}
		return c.walk(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			tag := field.Tag.Get("json")
			if tag == "-" || isDropped(field) || isRest(field) {
				continue
			}
			if ignoredName.MatchString(tag) || ignoredOption.MatchString(tag) {
				return fmt.Errorf("the field %s has the tag %q, with a name or an option that encoding/json would ignore", field.Name, tag)
			}
			if err := c.walk(field.Type, seen); err != nil {
				return err
			}
		}
	default:
	}
	return nil
}
