package codec

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"strings"
)

// A list's order is part of its value, and a set's is not. JSON spells both alike, so the type decides.

// compareElements pairs them in their order, or else in a sorted one.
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
		if order := partnersOf(again.parts, these, those); !slices.Equal(order, stored.parts) {
			if sorted := paired(order, again.parts); sorted.isCloserThan(&best) {
				if best = sorted; !c.isSet(t) && !c.dropping.has(at) {
					best.reorders = append(best.reorders, Loss{Path: path, how: reordered, part: stored, again: again.raw, order: order})
				}
			}
		}
	}
	c.losses, c.cuts, c.reorders = append(c.losses, best.losses...), append(c.cuts, best.cuts...), append(c.reorders, best.reorders...)
}

// partnersOf gives for each of again the one of these that stands where it does in those.
func partnersOf(again, these, those []*node) []*node {
	partner := make(map[*node]*node, len(again))
	for i := range those {
		partner[those[i]] = these[i]
	}
	order := make([]*node, len(again))
	for i := range again {
		order[i] = partner[again[i]]
	}
	return order
}

func (c *comparison) isCloserThan(other *comparison) bool {
	beyondTidying := func(c *comparison) int { return len(slices.DeleteFunc(slices.Clone(c.losses), Loss.isTidying)) }
	return cmp.Or(beyondTidying(c)-beyondTidying(other), len(c.losses)-len(other.losses), len(c.cuts)-len(other.cuts)) < 0
}

// sortedAlike sorts two lists by the leaves at those paths that both have. Zeros tell nothing, since a type may add them.
// Case and space only break ties, since it may tidy those.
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
		var tidy, exact []string
		for _, each := range own {
			if sides[each.path] == 0b11 {
				exact = append(exact, each.path+"="+each.worth)
				tidy = append(tidy, each.path+"="+strings.Join(strings.Fields(strings.ToLower(each.worth)), ""))
			}
		}
		slices.Sort(tidy)
		slices.Sort(exact)
		if len(exact) > 0 {
			keys[element] = slices.Concat(tidy, []string{""}, exact)
		}
	}
	byKey := func(a, b *node) int { return slices.Compare(keys[a], keys[b]) }
	return slices.SortedStableFunc(slices.Values(stored), byKey), slices.SortedStableFunc(slices.Values(again), byKey)
}

// isSet tells of a type that keeps a list's elements in no slice of its own: in a map, say, or in a number's bits.
func (c *comparison) isSet(t reflect.Type) bool {
	if t == nil {
		return c.mayVary
	}
	isList := func(t reflect.Type) bool { return t.Kind() == reflect.Slice || t.Kind() == reflect.Array }
	return !isList(t) && (mayHoldMap(t) || !holds(t, isList, map[reflect.Type]bool{}))
}

// shuffles tells whether a T reads a list in no steady order, as one does that passes it through a map. That is a set too, and to
// judge its order would leave the verdict to chance.
func shuffles[T any](r *rereading) bool {
	t := reflect.TypeFor[T]()
	if planOf(t).sorts.Load() {
		return false
	}
	for range steadyWrites {
		_, next, err := readAndWrite[T](r.stored.raw)
		if err != nil || bytes.Equal(next, r.tree.raw) {
			continue
		}
		if check, other := (comparison{mayVary: r.mayVary}), treeOf(next); other != nil {
			if check.compare(t, r.root, r.tree, other); len(check.reorders) > 0 {
				return true
			}
		}
	}
	planOf(t).sorts.Store(true)
	return false
}
