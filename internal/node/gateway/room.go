package gateway

import "slices"

// A busy connection brings thousands of small batches a second, and fresh memory for each would
// cost more than forwarding it. So the room for one batch serves the next, up to these sizes.
const (
	keptItems  = 64
	keptGroups = 128
	// stackMessages is how many messages are sent without an allocation for their list.
	stackMessages = 32
)

// emptied lets go of what a slice holds, and of the slice itself if it is large.
func emptied[T any](s []T) []T {
	if cap(s) > keptItems {
		return nil
	}
	clear(s)
	return s[:0]
}

// resized gives an emptied slice n zero items.
func resized[T any](s []T, n int) []T { return slices.Grow(s, n)[:n] }

// grouped sorts the items of one batch into a few groups, in the order of their first items.
type grouped[K comparable, V any] []group[K, V]

type group[K comparable, V any] struct {
	key   K
	items []V
}

func (g *grouped[K, V]) add(key K, item V) {
	i := 0
	for i < len(*g) && (*g)[i].key != key {
		i++
	}
	if i == len(*g) {
		*g = slices.Grow(*g, 1)[:i+1]
	}
	(*g)[i] = group[K, V]{key, append((*g)[i].items, item)}
}

// drain gives each group to fn, which must not keep the slice.
func (g *grouped[K, V]) drain(fn func(K, []V)) {
	for i, each := range *g {
		fn(each.key, each.items)
		(*g)[i] = group[K, V]{items: emptied(each.items)}
	}
	*g = (*g)[:0]
	if cap(*g) > keptGroups {
		*g = nil
	}
}
