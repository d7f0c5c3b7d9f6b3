package codec

import (
	"bytes"
	"reflect"
	"slices"
)

// A value may be written back only if its type, reading and writing it unchanged, gives what is stored. So this file compares the
// stored JSON with what the type writes for it (again). What the code has done with the value plays no part: in memory, an edit,
// a move and a copy all look alike. docs/protocol.md lists the differences that lose nothing.

// A comparison collects all the others.
type comparison struct {
	dropping FieldSet
	// mayVary is set if equal bytes may be luck.
	mayVary bool
	losses  []Loss
	cuts    []cutTime
	// reorders are apart from the other losses, since they do not count against a pairing of elements.
	reorders []Loss
	// wholes has each whole number to which the type adds a point, by its name and that spelling. Go could not read it into an integer.
	wholes map[[2]string][]byte
}

type cutTime struct {
	path          string
	stored, again *node
}

// compare is given the type of the part, or nil if that is not declared.
func (c *comparison) compare(t reflect.Type, path string, stored, again *node) {
	isSame := bytes.Equal(stored.raw, again.raw)
	switch kind := stored.kind(); {
	case isSame && !c.mayVary, c.dropping.has(path):
	case kind == '{' && again.kind() == '{':
		c.compareMembers(t, path, stored, again)
	case kind == '[' && again.kind() == '[':
		c.compareElements(t, path, stored, again)
	case c.mayVary && t != nil && varies(t, stored.raw):
		c.losses = append(c.losses, Loss{Path: path, how: varying, part: stored})
	case isSame:
	case stored.isRespelledAs(again):
		if stored.isWhole() && !again.isWhole() && c.wholes != nil {
			c.wholes[[2]string{again.name, string(again.raw)}] = stored.raw
		}
	case stored.isCutTo(again):
		c.cuts = append(c.cuts, cutTime{path, stored, again})
	default:
		c.losses = append(c.losses, Loss{Path: path, how: changed, part: stored, again: again.raw})
	}
}

// compareMembers takes a struct that encodes itself to use the names that it declares. Only those may change their case.
func (c *comparison) compareMembers(t reflect.Type, path string, stored, again *node) {
	t, plain := declaredType(t)
	written := make(map[string]*node, len(again.parts))
	for _, member := range again.parts {
		written[member.name] = member
	}
	readFrom := make(map[string]string, len(stored.parts))
	var gone []Loss
	for _, member := range stored.parts {
		inner, at := partOf(t, path, '{', member.name)
		name := member.name
		if inner != nil && written[name] == nil {
			name = writtenName(t, name)
		}
		first, isTaken := readFrom[name]
		switch {
		case written[name] != nil && (!isTaken || first == member.name):
			readFrom[name] = member.name
			c.compare(inner, at, member, written[name])
		case isNull(member.raw), c.dropping.has(at):
		case inner != nil && t.Kind() == reflect.Struct && !isTaken && (plain || !member.hasData()):
			gone = append(gone, Loss{Path: at, how: omitted, part: member})
		default:
			gone = append(gone, Loss{Path: at, how: skipped, part: member})
		}
	}
	if len(gone) > 0 && t != nil && t.Kind() == reflect.Map && len(stored.parts) == len(again.parts) {
		others := slices.DeleteFunc(slices.Clone(again.parts), func(member *node) bool { _, isRead := readFrom[member.name]; return isRead })
		for i := range min(len(gone), len(others)) {
			gone[i].how, gone[i].again = renamed, []byte(others[i].name)
		}
	}
	c.losses = append(c.losses, gone...)
}

// declaredType is plainType for a type that may be nil.
func declaredType(t reflect.Type) (_ reflect.Type, plain bool) {
	if t == nil {
		return nil, false
	}
	return plainType(t)
}
