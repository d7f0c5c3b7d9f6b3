package state

import (
	"cmp"
	"slices"
	"strings"
)

// When a leader changes, all watches come to a replica that knows nothing of them, each from a position of up to half a minute ago.
// So one that has read a stretch of the change log in vain leaves a listing of its keys, in which the others search.

const (
	// leastListedGap is how many versions a watch must have missed for that to pay.
	leastListedGap = 64
	// A replica's listings borrow the room of its objects: up to that divided by listedShare, and at most maxListedBytes.
	// They go with the watches that are forgotten.
	listedShare    = 2
	maxListedBytes = 8 << 20
	listingBytes   = 128
	listedKeyBytes = 16
)

// listing has the keys of all changes from one version to another, in order.
type listing struct {
	first, last uint64
	keys        []string
}

// Stretch is the beginning of some versions of the namespace's change log.
type Stretch struct {
	First, Last uint64
	// Lacks says that it has no key which begins with what was asked for.
	Lacks bool
	// in is set if it is to be listed, and keys are those so far. Once room has run out, the listing ends before unlisted.
	in       *watchedNamespace
	keys     []string
	room     int
	unlisted uint64
}

// ListedBytes is the memory that the listings take.
func (ws *Watches) ListedBytes() int {
	if ws == nil {
		return 0
	}
	return ws.listedBytes
}

// NextStretch is for a watch that has come as far as first in a gap of so many versions, which ends with last.
func (tx *Tx) NextStretch(first, last, gap uint64, match string) Stretch {
	s := Stretch{First: first, Last: last}
	if tx.Watches == nil || gap < leastListedGap {
		return s
	}
	n := tx.Watches.namespaces[tx.Namespace]
	if i := n.listingFrom(first); i < len(n.listings) {
		l := &n.listings[i]
		if l.first <= first {
			at, _ := slices.BinarySearch(l.keys, match)
			return Stretch{First: first, Last: min(last, l.last), Lacks: at == len(l.keys) || !strings.HasPrefix(l.keys[at], match)}
		}
		s.Last = min(last, l.first-1)
	}
	if s.room = min(tx.store.OverlayBytes()/listedShare, maxListedBytes) - tx.Watches.listedBytes - listingBytes; s.room > 0 {
		s.in = n
	}
	return s
}

func (n *watchedNamespace) listingFrom(version uint64) int {
	i, _ := slices.BinarySearchFunc(n.listings, version, func(l listing, version uint64) int { return cmp.Compare(l.last, version) })
	return i
}

// See is for each change that the watch has come to, in order. One that it wants ends the listing for nothing.
func (s *Stretch) See(version uint64, key []byte, wanted bool) {
	switch size := len(key) + listedKeyBytes; {
	case wanted:
		s.in = nil
	case s.in == nil || s.unlisted != 0:
	case size > s.room:
		s.unlisted = version
	default:
		s.keys, s.room = append(s.keys, string(key)), s.room-size
	}
}

// EndStretch says that the watch has seen all of its changes up to a version.
func (tx *Tx) EndStretch(s *Stretch, last uint64) {
	if s.unlisted != 0 {
		last = s.unlisted - 1
	}
	if s.in == nil || last < s.First {
		return
	}
	slices.Sort(s.keys)
	l, size := listing{s.First, last, slices.Clone(slices.Compact(s.keys))}, listingBytes
	for _, key := range l.keys {
		size += len(key) + listedKeyBytes
	}
	s.in.listings = slices.Insert(s.in.listings, s.in.listingFrom(s.First), l)
	s.in.listedBytes += size
	tx.Watches.listedBytes += size
}
