package codec

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"strings"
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

// compareElements pairs them in their order, or else in a sorted one, since a set has none.
func (c *comparison) compareElements(t reflect.Type, path string, stored, again *node) {
	t, _ = declaredType(t)
	inner, at := partOf(t, path, '[', "")
	if len(stored.parts) != len(again.parts) {
		if !c.dropping.has(at) {
			c.losses = append(c.losses, Loss{Path: path, how: resized, part: stored, again: again.raw})
		}
		return
	}
	paired := func(these, those []*node) comparison {
		trial := comparison{dropping: c.dropping, mayVary: c.mayVary, wholes: c.wholes}
		for i := range these {
			trial.compare(inner, at, these[i], those[i])
		}
		return trial
	}
	best := paired(stored.parts, again.parts)
	if len(best.losses)+len(best.cuts) > 0 && len(stored.parts) > 1 {
		these, those := c.sortedAlike(at, stored.parts, again.parts)
		if !pairAlike(stored.parts, again.parts, these, those) {
			if sorted := paired(these, those); cmp.Or(len(sorted.losses)-len(best.losses), len(sorted.cuts)-len(best.cuts)) < 0 {
				best = sorted
			}
		}
	}
	c.losses, c.cuts = append(c.losses, best.losses...), append(c.cuts, best.cuts...)
}

func pairAlike(stored, again, these, those []*node) bool {
	partner := make(map[*node]*node, len(stored))
	for i := range stored {
		partner[stored[i]] = again[i]
	}
	for i := range these {
		if partner[these[i]] != those[i] {
			return false
		}
	}
	return true
}

// sortedAlike sorts two lists by the leaves at those paths that both have. Zeros tell nothing, since a type may add them.
func (c *comparison) sortedAlike(path string, stored, again []*node) (these, those []*node) {
	type leaf struct{ path, worth string }
	leaves, sides := map[*node][]leaf{}, map[string]int{}
	var collect func(side int, element, n *node, path string)
	collect = func(side int, element, n *node, path string) {
		if c.dropping.has(path) {
			return
		}
		for _, part := range n.parts {
			collect(side, element, part, n.pathTo(path, part))
		}
		if len(n.parts) == 0 && !n.isZero() {
			path = strings.ToLower(path)
			leaves[element], sides[path] = append(leaves[element], leaf{path, n.worth()}), sides[path]|1<<side
		}
	}
	for side, list := range [][]*node{stored, again} {
		for _, element := range list {
			collect(side, element, element, path)
		}
	}
	keys := map[*node][]string{}
	for element, own := range leaves {
		for _, each := range own {
			if sides[each.path] == 0b11 {
				keys[element] = append(keys[element], each.path+"="+each.worth)
			}
		}
		slices.Sort(keys[element])
	}
	byKey := func(a, b *node) int { return slices.Compare(keys[a], keys[b]) }
	return slices.SortedStableFunc(slices.Values(stored), byKey), slices.SortedStableFunc(slices.Values(again), byKey)
}

// declaredType is plainType for a type that may be nil.
func declaredType(t reflect.Type) (_ reflect.Type, plain bool) {
	if t == nil {
		return nil, false
	}
	return plainType(t)
}
