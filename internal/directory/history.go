package directory

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"keelson.dev/keelson/api"
)

// Branch makes next a child of parent, and the first layout of a new timeline.
func Branch(next, parent *api.Layout) {
	kept := parent.Ancestors[max(0, len(parent.Ancestors)+1-api.MaxAncestors):]
	next.Ancestors = append(slices.Clone(kept), &api.Ancestor{Timeline: parent.Timeline, Version: parent.Version})
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	next.Timeline = binary.BigEndian.Uint64(id[:])
}

// Supersedes tells whether an operator has recovered the directory in one layout's history, and not in the other's.
// A recovery starts from the newest layout that the survivors had when they were asked. The lost directory may have
// made a later one, which can still turn up: in the heir's log, on a node that was given up, or in a delayed message.
func Supersedes(layout, other *api.Layout) bool {
	return layout.Partition(ID).GetRecoveries() > other.Partition(ID).GetRecoveries()
}
