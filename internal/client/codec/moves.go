package codec

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// An edit of a struct, its replacement, and an exchange with another that is followed by edits can all write the same bytes.
// So a struct's content never says which it is. A changed one gets the unknown fields of its place only if something else does:
// it is behind the pointer that was decoded there, or it has a name, as a field or a map's entry, and no other that it could have
// come from or gone to has changed. Under one name, as under a key, an assignment counts as an edit.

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

func (m members) spell() string { return fmt.Sprintf("%q", m) }

// A change is an object that is not written as it was read. before is nil if it is new, and after if it is gone.
type change struct {
	t             reflect.Type
	before, after members
	// unknown has what the type lacks of an object that has stayed in a named place. Otherwise it is "".
	unknown string
	// unread has the stored members that reading has dropped or changed, wherever the object has gone.
	unread members
	// unmoved is set if it is behind the pointer that was decoded.
	unmoved bool
}

// changes has those of a whole value.
type changes struct {
	all     []change
	unmoved Unmoved
	kin     map[reflect.Type]*kin
	// ofRemoval has a change for each object that was read.
	ofRemoval func() *changes
}

func changesOf(t reflect.Type, stored, read, written []byte, unmoved Unmoved) *changes {
	c := &changes{unmoved: unmoved, kin: map[reflect.Type]*kin{}}
	c.ofRemoval = sync.OnceValue(func() *changes { return changesOf(t, stored, read, nil, nil) })
	c.find(t, valueRoot, stored, read, written)
	return c
}

func (c *changes) find(t reflect.Type, path string, stored, read, written []byte) {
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
			c.find(inner, pathOf(path, name), stored, read, written)
		}
	}
	old, now := splitJSON(read, '['), splitJSON(written, '[')
	padding := make([]rawPart, max(len(old), len(now)))
	old, now = append(old, padding...), append(now, padding...)
	removed := padding // An element that is still there has no named place.
	if written == nil {
		removed = append(splitJSON(stored, '['), padding...)
	}
	for i := range padding {
		within("", removed[i].value, old[i].value, now[i].value)
	}
	whole, before, after := membersIn(stored), membersIn(read), membersIn(written)
	found := change{t: t, before: before, after: after, unread: whole.without(before), unmoved: c.unmoved[path]}
	if whole != nil && before != nil && after != nil {
		found.unknown = found.unread.spell()
	}
	c.all = append(c.all, found)
	for name, value := range before {
		if after[name] == "" {
			within(name, []byte(whole[name]), []byte(value), nil)
		}
	}
	for name, value := range after.without(before) {
		within(name, []byte(whole[name]), []byte(before[name]), []byte(value))
	}
}

// kin sums up the changes of all the places that can hold the data of one type of struct.
type kin struct {
	count int
	// takers counts those that may hold another struct than before.
	takers int
	// unknowns counts them by change.unknown.
	unknowns map[string]int
	// left and came count them by their old and their new content, and added those with no old one by their new.
	left, came, added map[string]int
	// twins counts them by their old content together with change.unread.
	twins map[[2]string]int
}

func (c *changes) kinOf(t reflect.Type) *kin {
	if known := c.kin[t]; known != nil {
		return known
	}
	k := &kin{unknowns: map[string]int{}, left: map[string]int{}, came: map[string]int{}, added: map[string]int{}, twins: map[[2]string]int{}}
	for _, other := range c.all {
		if !mayBecome(t, other.t) {
			continue
		}
		was, is := other.before.content(t), other.after.content(t)
		if was == is && other.t != t {
			continue
		}
		k.count++
		k.unknowns[other.unknown]++
		if other.before != nil {
			k.left[was]++
			k.twins[[2]string{was, other.unread.spell()}]++
		} else {
			k.added[is]++
		}
		if other.after != nil {
			if k.came[is]++; !other.unmoved {
				k.takers++
			}
		}
	}
	c.kin[t] = k
	return k
}

// isSame tells whether a changed struct is sure to be the one that was in its place, or as good as that one.
func (c *changes) isSame(t reflect.Type, before, after members, unmoved bool) bool {
	k, was, is := c.kinOf(t), before.content(t), after.content(t)
	switch {
	case k.count-k.added[is] <= 1 && (before != nil || k.count == k.added[is]): // Any others are new copies of what it has become.
		return true
	case len(k.unknowns) == 1 && k.unknowns[""] == 0: // No exchange among them makes a difference.
		return true
	}
	return unmoved && k.came[was] == 0 && k.left[is] == 0 // Whole structs can be assigned through their pointers.
}

// mayBeCopy tells whether a struct has got another text, and with it just the content that another had. That can only add a refusal.
// One changed field of a map's entry does not count, since many entries may have one status.
// Nor does it matter whether it is a copy if every such struct has the unknown fields that this one is to keep.
func (c *changes) mayBeCopy(t reflect.Type, before, after, kept members, isEntry bool) bool {
	changed := after.without(before)
	for _, value := range changed {
		if value[0] == '"' && value != `""` && (!isEntry || len(changed) > 1) {
			k, is := c.ofRemoval().kinOf(t), after.content(t)
			return k.left[is] > k.twins[[2]string{is, kept.without(after).spell()}]
		}
	}
	return false
}

// isGone tells whether a struct that has left its place is sure to have gone to no other.
func (c *changes) isGone(t reflect.Type, before members) bool {
	k := c.kinOf(t)
	return k.takers == 0 && k.came[before.content(t)] == 0
}

// embeddedAreSame is isSame for the structs that t embeds, since an unknown field of t may be one of theirs.
func embeddedAreSame(t reflect.Type, changes func() *changes, read, written []byte, unmoved bool) bool {
	for _, part := range embeddedIn(t) {
		before, after := membersIn(read), membersIn(written)
		if before.content(part) != after.content(part) && !changes().isSame(part, before, after, unmoved) {
			return false
		}
	}
	return true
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

// content spells the members that a struct has, and that are not zero.
func (m members) content(t reflect.Type) string {
	var own []byte
	for _, member := range membersOf(t) {
		if value, found := m[member.jsonName]; found && !isZeroJSON(value) {
			own = fmt.Appendf(own, "%q:%s,", member.jsonName, value)
		}
	}
	return string(own)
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
