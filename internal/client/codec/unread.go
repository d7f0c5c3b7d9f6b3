package codec

import (
	"bytes"
	"cmp"
	"reflect"

	"github.com/go-json-experiment/json/jsontext"
)

// A search looks for a part of a stored value that a type would not write back. It sees only the type and the stored bytes.
// What the code has done with the value cannot be told from memory, where an edit, a move and a copy all look alike.
type search struct {
	dropping FieldSet
	// writtenBack is set within a type that encodes itself. It has the paths of the members that this has written back.
	writtenBack map[string]bool
}

// in gives the path of the first such part, or "". t is nil for a part that a type with its own encoding does not declare.
func (s search) in(t reflect.Type, path string, stored []byte) string {
	if s.dropping.has(path) {
		return ""
	}
	if t == nil {
		return s.inParts(nil, path, stored)
	}
	t, plain := plainType(t)
	switch kind := t.Kind(); {
	case !planOf(t).parts.mayLose(), isNull(stored) && !customForm.has(reflect.PointerTo(t)):
	case kind == reflect.Interface:
		return s.inInterface(path, stored)
	case !plain:
		return s.inOwnForm(t, path, stored)
	case kind == reflect.Float32, kind == reflect.Float64:
		if s.writtenBack == nil && !spellsFloat(string(bytes.Trim(stored, "\" \t\r\n")), t.Bits()) { // A tag may ask for quotes.
			return path
		}
	case kind == reflect.Map && mergesKeys(t, stored):
		return path
	default:
		return s.inParts(t, path, stored)
	}
	return ""
}

// inInterface has only numbers to look for, since an interface takes every field.
func (s search) inInterface(path string, stored []byte) string {
	switch kind := jsontext.Value(stored).Kind(); {
	case !hasFineNumber(stored):
	case kind == '0':
		return s.in(reflect.TypeFor[float64](), path, stored)
	case kind == '{':
		return s.inParts(reflect.TypeFor[map[string]any](), path, stored)
	case kind == '[':
		return s.inParts(reflect.TypeFor[[]any](), path, stored)
	}
	return ""
}

// inOwnForm has a type that encodes itself read and write its part. It may leave out a zero, but not one that it does not even declare.
func (s search) inOwnForm(t reflect.Type, path string, stored []byte) string {
	again := readAndWrite(t, stored)
	switch {
	case bytes.Equal(stored, again):
		return ""
	case again == nil && s.writtenBack == nil && (hasParts(stored) || hidesFields(t)): // There is nothing to compare with.
		return path
	case again != nil && (losesHiddenField(t, stored, again) || roundsNumber(t, stored, again) || roundsBigFloat(t, stored, again)):
		return path
	case s.writtenBack != nil: // The type around it has been compared as a whole.
		return s.inParts(t, path, stored)
	}
	s.writtenBack = map[string]bool{}
	addPaths(s.writtenBack, path, again)
	return cmp.Or(lostPart(t, path, stored, again, s.dropping), s.inParts(t, path, stored))
}

func (s search) inParts(t reflect.Type, path string, stored []byte) string {
	kind := jsontext.Value(stored).Kind()
	if kind != '{' && kind != '[' {
		return ""
	}
	readFrom := map[string]string{} // the name from which each field is read, which may be in another case
	for _, part := range splitJSON(stored, kind) {
		inner, at := partOf(t, path, kind, part.name)
		switch {
		case isNull(part.value) || s.dropping.has(at):
			continue
		case kind == '[', s.writtenBack[at]:
		case inner == nil && s.writtenBack == nil && t != nil && hasRest(t):
			continue
		case inner == nil:
			return at
		case t.Kind() == reflect.Struct:
			field := writtenName(t, part.name)
			if name, isTaken := readFrom[field]; isTaken && name != part.name {
				return at
			}
			readFrom[field] = part.name
		}
		if lost := s.in(inner, at, part.value); lost != "" {
			return lost
		}
	}
	return ""
}

// partOf gives the path of an object's member or a list's element, and its type if t declares one.
func partOf(t reflect.Type, path string, of jsontext.Kind, name string) (inner reflect.Type, at string) {
	if of == '[' {
		if t != nil && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) {
			inner = t.Elem()
		}
		return inner, path + "[]"
	}
	if t != nil && (t.Kind() == reflect.Struct || t.Kind() == reflect.Map) {
		inner, _ = memberOf(t, name)
	}
	return inner, pathOf(path, name)
}

// addPaths adds those of all the members within some JSON.
func addPaths(paths map[string]bool, path string, data []byte) {
	if kind := jsontext.Value(data).Kind(); kind == '{' || kind == '[' {
		for _, part := range splitJSON(data, kind) {
			_, at := partOf(nil, path, kind, part.name)
			paths[at] = true
			addPaths(paths, at, part.value)
		}
	}
}

// mergesKeys tells whether a map reads two names of an object as one key.
func mergesKeys(t reflect.Type, stored []byte) bool {
	if t.Key().Kind() == reflect.String && !isTextUnmarshaler(t.Key()) {
		return false
	}
	entries := reflect.New(reflect.MapOf(t.Key(), reflect.TypeFor[jsontext.Value]()))
	return unmarshalJSON(stored, entries.Interface()) == nil && entries.Elem().Len() < len(indexByName(splitJSON(stored, '{')))
}
