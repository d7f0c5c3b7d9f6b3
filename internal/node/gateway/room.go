package gateway

import "slices"

// A busy connection brings thousands of small batches a second, and fresh memory for each would
// cost more than forwarding it. So the room for one batch serves the next, up to these sizes.
const (
	keptItems  = 64
	keptGroups = 128
	keptPlaces = 1024
	// stackMessages is how many messages are sent without an allocation for their list.
	stackMessages = 32
)

// emptied lets go of what a slice holds, and of the slice itself if it is large.
func emptied[T any](s []T) []T { return emptiedUpTo(s, keptItems) }

func emptiedUpTo[T any](s []T, kept int) []T {
	if cap(s) > kept {
		return nil
	}
	clear(s)
	return s[:0]
}

// resized gives an emptied slice n zero items.
func resized[T any](s []T, n int) []T { return slices.Grow(s, n)[:n] }

// grouped sorts the items of one batch into groups, in the order of their first items. The zero value is ready.
type grouped[K comparable, V any] struct {
	groups []group[K, V]
	// index has the places of the groups after the first scannedGroups.
	index map[K]int
}

type group[K comparable, V any] struct {
	key   K
	items []V
}

// scannedGroups is how many groups are found faster by a scan than in a map. Few batches have more.
const scannedGroups = 16

func (g *grouped[K, V]) add(key K, item V) {
	i := g.find(key)
	if i == len(g.groups) {
		g.groups = slices.Grow(g.groups, 1)[:i+1]
	}
	g.groups[i] = group[K, V]{key, append(g.groups[i].items, item)}
}

// find gives the place of a key's group, which for a new key is the end.
func (g *grouped[K, V]) find(key K) int {
	for i := range min(len(g.groups), scannedGroups) {
		if g.groups[i].key == key {
			return i
		}
	}
	if len(g.groups) < scannedGroups {
		return len(g.groups)
	}
	if g.index == nil {
		g.index = map[K]int{}
	}
	i, known := g.index[key]
	if !known {
		i = len(g.groups)
		g.index[key] = i
	}
	return i
}

// drain gives each group to fn, which must not keep the slice.
func (g *grouped[K, V]) drain(fn func(K, []V)) {
	for i, each := range g.groups {
		fn(each.key, each.items)
		g.groups[i] = group[K, V]{items: emptiedUpTo(each.items, max(keptPlaces/len(g.groups), keptItems))}
	}
	g.groups = g.groups[:0]
	clear(g.index)
	if cap(g.groups) > keptGroups {
		*g = grouped[K, V]{}
	}
}
