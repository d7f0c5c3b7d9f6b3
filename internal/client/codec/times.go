package codec

import (
	"bytes"
	"maps"
	"slices"
)

// A type may cut a time, and the digits are then put back. A time is known by its value, since the code may have moved it: first as a
// piece of an unchanged part, then by its field's name, and then alone. Among several, its path decides, if none of them has moved.

// origins has the parts that hold a time, by how the type writes them. Those of one list differ in how they are stored.
type origins struct {
	byName, byPath map[[2]string][]origin
	byForm         map[string][]origin
	dropping       FieldSet
	// unclear has the times that may be from several places.
	unclear []Loss
}

type origin struct {
	read   *node
	stored []byte
}

// markCutTimes gives the times in written the stored forms of those that a comparison has found cut in again.
func (c *comparison) markCutTimes(root string, again, written *node) *Loss {
	for _, cut := range c.cuts {
		cut.again.uncut = cut.stored.raw
	}
	o := origins{byName: map[[2]string][]origin{}, byPath: map[[2]string][]origin{}, byForm: map[string][]origin{}, dropping: c.dropping}
	o.note(root, again)
	if o.mark(root, written); len(o.unclear) == 0 {
		return nil
	}
	before, after := o.placesOfTimes(root, again), o.placesOfTimes(root, written)
	hasStayed := map[string]bool{}
	for form := range before {
		hasStayed[form] = maps.Equal(before[form], after[form])
	}
	for _, l := range o.unclear {
		if form := string(l.again); len(o.byPath[[2]string{l.Path, form}]) != 1 || !hasStayed[form] {
			return &l
		}
	}
	return nil
}

// note gives a part with its times as they are stored.
func (o *origins) note(path string, n *node) []byte {
	whole := n.uncut
	if whole == nil {
		whole = n.rebuilt(func(part *node) []byte { return o.note(n.pathTo(path, part), part) })
	}
	if n.anyLeaf(func(leaf *node) bool { return timePattern.Match(leaf.raw) }) {
		form, from := string(n.raw), origin{n, whole}
		o.byName[[2]string{n.name, form}] = withOrigin(o.byName[[2]string{n.name, form}], from)
		o.byPath[[2]string{path, form}] = withOrigin(o.byPath[[2]string{path, form}], from)
		o.byForm[form] = withOrigin(o.byForm[form], from)
	}
	return whole
}

// withOrigin keeps at most two, which is enough to know that there are several.
func withOrigin(known []origin, from origin) []origin {
	if len(known) == 2 || slices.ContainsFunc(known, func(other origin) bool { return bytes.Equal(other.stored, from.stored) }) {
		return known
	}
	return append(known, from)
}

func (o *origins) mark(path string, n *node) {
	if o.dropping.has(path) {
		return
	}
	found := o.byName[[2]string{n.name, string(n.raw)}]
	if found == nil {
		found = o.byForm[string(n.raw)]
	}
	if len(found) > 1 && len(n.parts) == 0 {
		o.unclear = append(o.unclear, Loss{Path: path, how: ambiguous, part: n, again: n.raw})
		found = o.byPath[[2]string{path, string(n.raw)}]
	}
	if len(found) == 1 {
		n.markLike(found[0].read)
		return
	}
	for _, part := range n.parts {
		o.mark(n.pathTo(path, part), part)
	}
}

// markLike is given a node with the same bytes.
func (n *node) markLike(read *node) {
	n.uncut = read.uncut
	for i, part := range n.parts {
		part.markLike(read.parts[i])
	}
}

// placesOfTimes gives the paths and the stored forms of each time, by how the type writes it.
func (o *origins) placesOfTimes(root string, whole *node) map[string]map[[2]string]bool {
	places := map[string]map[[2]string]bool{}
	var visit func(path string, n *node)
	visit = func(path string, n *node) {
		if o.dropping.has(path) {
			return
		}
		for _, part := range n.parts {
			visit(n.pathTo(path, part), part)
		}
		if timePattern.Match(n.raw) {
			form := string(n.raw)
			if places[form] == nil {
				places[form] = map[[2]string]bool{}
			}
			places[form][[2]string{path, string(n.uncut)}] = true
		}
	}
	visit(root, whole)
	return places
}
