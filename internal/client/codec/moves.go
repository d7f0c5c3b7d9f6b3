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
		case slices.Contains([]string{`""`, "0", "false", "null", "[]", "{}"}, value):
		case after[name] == value:
			return false
		case value[0] == '"':
			replaced = true
		}
	}
	return replaced
}

// A changedObject is one that the code has changed, as it was before or after that.
type changedObject struct {
	t reflect.Type
	members
}

// changes has the objects of a value that the code has changed.
type changes struct {
	// left has them as they were, by each name and value that they have lost. arrived has them as they are, by each that they have gained.
	left, arrived map[[2]string][]changedObject
	// fresh has the types of those that are new or replaced.
	fresh map[reflect.Type]bool
}

func changesOf(t reflect.Type, read, written []byte) *changes {
	c := &changes{map[[2]string][]changedObject{}, map[[2]string][]changedObject{}, map[reflect.Type]bool{}}
	c.find(t, read, written)
	return c
}

func (c *changes) find(t reflect.Type, read, written []byte) {
	if bytes.Equal(read, written) || !hasParts(read) && !hasParts(written) {
		return
	}
	t, plain := plainType(t)
	if !plain {
		t = reflect.TypeFor[any]()
	}
	within := func(name string, read, written []byte) {
		inner := t
		if t.Kind() == reflect.Struct {
			inner, _ = memberOf(t, name)
		} else if plain {
			inner = t.Elem()
		}
		if inner != nil {
			c.find(inner, read, written)
		}
	}
	old, now := splitJSON(read, '['), splitJSON(written, '[')
	padding := make([]rawPart, max(len(old), len(now)))
	old, now = append(old, padding...), append(now, padding...)
	for i := range padding {
		within("", old[i].value, now[i].value)
	}
	before, after := membersIn(read), membersIn(written)
	if after != nil && (before == nil || isReplaced(before, after)) {
		c.fresh[t] = true
	}
	for name, value := range before {
		if after[name] != value {
			c.left[[2]string{name, value}] = append(c.left[[2]string{name, value}], changedObject{t, before})
		}
		if after[name] == "" {
			within(name, []byte(value), nil)
		}
	}
	for name, value := range after {
		if before[name] != value {
			c.arrived[[2]string{name, value}] = append(c.arrived[[2]string{name, value}], changedObject{t, after})
			within(name, []byte(before[name]), []byte(value))
		}
	}
}

// mayHaveMoved tells whether a struct may have gone to another place, or another may have come to its place. after is nil if it is gone.
func (c *changes) mayHaveMoved(t reflect.Type, before, after members) bool {
	for other := range c.fresh {
		if after == nil && mayBecome(t, other) {
			return true
		}
	}
	return hasRival(c.arrived, t, before, after) || hasRival(c.left, t, after, before)
}

// hasRival tells whether another object has a member of one that its counterpart lacks, and is at least as much like it.
func hasRival(others map[[2]string][]changedObject, t reflect.Type, one, counterpart members) bool {
	for name, value := range one {
		if counterpart[name] != value && slices.ContainsFunc(others[[2]string{name, value}], func(other changedObject) bool {
			return one.likeness(other.members) >= one.likeness(counterpart) && mayBecome(t, other.t)
		}) {
			return true
		}
	}
	return false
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
