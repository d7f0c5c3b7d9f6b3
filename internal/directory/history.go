package directory

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"keelson.dev/keelson/api"
)

// Branch makes next a child of parent, and the first layout of a new timeline.
func Branch(next, parent *api.Layout) {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	descend(next, parent, binary.BigEndian.Uint64(id[:]))
}

// descend makes next a child of parent, in a timeline all of whose layouts parent includes.
func descend(next, parent *api.Layout, timeline uint64) {
	all := append(slices.Clone(parent.Ancestors), &api.Ancestor{Timeline: parent.Timeline, Version: parent.Version})
	all = slices.DeleteFunc(all, func(a *api.Ancestor) bool { return a.Timeline == timeline })
	next.Timeline, next.Ancestors = timeline, all[max(0, len(all)-api.MaxAncestors):]
}

// timeline is what a Writer knows of its own. Each layout in a timeline descends from the one before, though others may
// have written in between. So the writer gives it up if the outcome of a write is unknown, or if the directory goes back.
type timeline struct {
	id uint64
	// written is the version of its last layout, or 0 if there is none. tried is that, or a later one that met a conflict.
	written, tried uint64
}

// mayFollow tells whether a child of parent may be in the timeline.
func (t timeline) mayFollow(parent *api.Layout) bool {
	return t.written != 0 && parent.Includes(t.id, t.written) && parent.Version >= t.tried
}

// Supersedes tells whether an operator has recovered the directory in one layout's history, and not in the other's.
// A recovery starts from the newest layout that the survivors had when they were asked. The lost directory may have
// made a later one, which can still turn up: in the heir's log, on a node that was given up, or in a delayed message.
func Supersedes(layout, other *api.Layout) bool {
	return layout.Partition(ID).GetRecoveries() > other.Partition(ID).GetRecoveries()
}
