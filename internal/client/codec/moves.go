package codec

import (
	"bytes"
	"reflect"
	"slices"
)

// Only the value that was read and the one that is written tell what the code has done with a struct in between.
// This file judges whether it has been changed where it lies, or may have been moved or replaced.

// members has the JSON of an object's members by their names. It is nil where there is no object.
type members map[string]string

func membersIn(data []byte) members {
	if !bytes.HasPrefix(data, []byte("{")) {
		return nil
	}
	all := members{}
	for _, member := range splitJSON(data, '{') {
		all[member.name] = string(member.value)
	}
	return all
}

// likeness counts the members that two objects share. A text counts twice, since numbers are more often equal by chance.
func (m members) likeness(other members) (count int) {
	for name, value := range m {
		switch {
		case other[name] != value:
		case value[0] == '"' && value != `""`:
			count += 2
		default:
			count++
		}
	}
	return count
}

// isReplaced tells whether a struct has lost a text, which may have said what it is, and has kept nothing but zeros.
func isReplaced(before, after members) (replaced bool) {
	for name, value := range before {
		switch {
		case isZeroJSON(value):
		case after[name] == value:
			return false
		case value[0] == '"':
			replaced = true
		}
	}
	return replaced
}

// without gives the members that other lacks, or has with another value.
func (m members) without(other members) members {
	rest := members{}
	for name, value := range m {
		if other[name] != value {
			rest[name] = value
		}
	}
	return rest
}

// changes has the objects of a value that the code has changed.
type changes struct {
	// left has them as they were, and arrived as they are.
	left, arrived *rivals
	// fresh has the types of those that are new or replaced.
	fresh map[reflect.Type]bool
}

func changesOf(t reflect.Type, stored, read, written []byte) *changes {
	c := &changes{newRivals(), newRivals(), map[reflect.Type]bool{}}
	c.find(t, stored, read, written)
	return c
}

func (c *changes) find(t reflect.Type, stored, read, written []byte) {
	if bytes.Equal(read, written) || !hasParts(read) && !hasParts(written) {
		return
	}
	t, plain := plainType(t)
	if !plain {
		t = reflect.TypeFor[any]()
	}
	within := func(name string, stored, read, written []byte) {
		inner := t
		if t.Kind() == reflect.Struct {
			inner, _ = memberOf(t, name)
		} else if plain {
			inner = t.Elem()
		}
		if inner != nil {
			c.find(inner, stored, read, written)
		}
	}
	old, now := splitJSON(read, '['), splitJSON(written, '[')
	padding := make([]rawPart, max(len(old), len(now)))
	old, now = append(old, padding...), append(now, padding...)
	for i := range padding {
		within("", nil, old[i].value, now[i].value)
	}
	before, after := membersIn(read), membersIn(written)
	if after != nil && (before == nil || isReplaced(before, after)) {
		c.fresh[t] = true
	}
	whole := membersIn(stored)
	class := classOf(t, whole, before, after)
	c.left.add(class, before, after)
	c.arrived.add(class, after, before)
	for name, value := range before {
		if after[name] == "" {
			within(name, nil, []byte(value), nil)
		}
	}
	for name, value := range after.without(before) {
		within(name, []byte(whole[name]), []byte(before[name]), []byte(value))
	}
}

// mayHaveMoved tells whether a struct may have gone to another place, or another may have come to its place. after is nil if it is gone.
func (c *changes) mayHaveMoved(t reflect.Type, stored, before, after members) bool {
	for other := range c.fresh {
		if after == nil && mayBecome(t, other) {
			return true
		}
	}
	class := classOf(t, stored, before, after)
	return c.arrived.has(class, t, before, after) || c.left.has(class, t, after, before)
}

// embeddedMayHaveMoved is mayHaveMoved for the structs that t embeds, since an unknown field of t may be one of theirs.
// It may as well be t's own, so only a struct that has been replaced as a whole counts.
func embeddedMayHaveMoved(t reflect.Type, changes func() *changes, stored, read, written []byte) bool {
	for _, part := range embeddedIn(t) {
		before, after := membersIn(read), membersIn(written)
		if was, is := before.only(part), after.only(part); isReplaced(was, is) || isReplaced(is, was) {
			class := classOf(t, membersIn(stored), before, after)
			if c := changes(); c.arrived.has(class, part, was, is) || c.left.has(class, part, is, was) {
				return true
			}
		}
	}
	return false
}

// embeddedIn lists the structs whose fields JSON lifts into t.
func embeddedIn(t reflect.Type) (parts []reflect.Type) {
	for _, member := range membersOf(t) {
		if member.owner != t && member.isKept() && !slices.Contains(parts, member.owner) {
			parts = append(parts, member.owner)
		}
	}
	return parts
}

// only gives the members that a struct has, and that are not zero.
func (m members) only(t reflect.Type) members {
	own := members{}
	for _, member := range membersOf(t) {
		if value, found := m[member.jsonName]; found && !isZeroJSON(value) {
			own[member.jsonName] = value
		}
	}
	return own
}

func isZeroJSON(value string) bool {
	return slices.Contains([]string{`""`, "0", "false", "null", "[]", "{}"}, value)
}

// mayBecome tells whether a struct can turn into another type or come from it: by assignment, conversion or embedding.
func mayBecome(t, other reflect.Type) bool {
	holds := func(outer, inner reflect.Type) bool {
		return inner.Size() > 0 && !slices.ContainsFunc(membersOf(inner), func(m jsonMember) bool {
			return !slices.ContainsFunc(membersOf(outer), func(o jsonMember) bool { return o.Name == m.Name && o.Type == m.Type })
		})
	}
	return t == other || other.Kind() == reflect.Interface || other.Kind() == reflect.Struct && (holds(t, other) || holds(other, t))
}
