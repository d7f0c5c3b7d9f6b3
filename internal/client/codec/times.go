package codec

import (
	"bytes"
	"slices"
)

// A type may cut a time, and the digits are then put back. A time is known by its value and never by its place, since the code may
// have moved it: first as a piece of an unchanged part, then by its field's name, and then alone.

// origins has the stored forms of each part that holds a time, by how the type writes that part.
type origins struct {
	byName   map[[2]string][][]byte
	byForm   map[string][][]byte
	dropping FieldSet
	// unclear is the first time that may be from several places.
	unclear *Loss
}

// withUncutTimes gives written with the stored form of each time that a comparison has found cut in again.
func (c *comparison) withUncutTimes(root string, again, written *node) ([]byte, *Loss) {
	for _, cut := range c.cuts {
		cut.again.uncut = cut.stored.raw
	}
	o := origins{byName: map[[2]string][][]byte{}, byForm: map[string][][]byte{}, dropping: c.dropping}
	o.note(again)
	return o.putBack(root, written), o.unclear
}

// note gives a part with its times as they are stored.
func (o *origins) note(n *node) []byte {
	whole := n.uncut
	if whole == nil {
		whole = n.rebuilt(o.note)
	}
	if n.anyLeaf(func(leaf *node) bool { return timePattern.Match(leaf.raw) }) {
		form := string(n.raw)
		o.byName[[2]string{n.name, form}] = withOrigin(o.byName[[2]string{n.name, form}], whole)
		o.byForm[form] = withOrigin(o.byForm[form], whole)
	}
	return whole
}

// withOrigin keeps at most two, which is enough to know that there are several.
func withOrigin(known [][]byte, whole []byte) [][]byte {
	if len(known) == 2 || slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, whole) }) {
		return known
	}
	return append(known, whole)
}

func (o *origins) putBack(path string, n *node) []byte {
	found := o.byName[[2]string{n.name, string(n.raw)}]
	if found == nil {
		found = o.byForm[string(n.raw)]
	}
	switch {
	case o.dropping.has(path):
		return n.raw
	case len(found) == 1:
		return found[0]
	case len(found) > 1 && len(n.parts) == 0 && o.unclear == nil:
		o.unclear = &Loss{Path: path, how: ambiguous, part: n, again: n.raw}
	}
	return n.rebuilt(func(part *node) []byte { return o.putBack(n.pathTo(path, part), part) })
}
