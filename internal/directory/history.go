package directory

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// Branch makes next a child of parent, and the first layout of a new timeline.
func Branch(next, parent *api.Layout) {
	var id [8]byte
	_, _ = rand.Read(id[:]) // never fails
	descend(next, parent, binary.BigEndian.Uint64(id[:]))
}

const (
	// vouchLeap stays far below the recovery of an earlier build, which must pass any vouches that it gives up.
	vouchLeap = api.VersionLeap / 50
)

// leapt is a child of parent whose version has leapt. It is never written, and is only the parent of the layout after
// a vouch. That one is thus no leap above its own parent, which is the mark of a recovery.
func leapt(parent *api.Layout, now time.Time) *api.Layout {
	next := proto.CloneOf(parent)
	next.Version += vouchLeap
	if parent.Format >= api.ClockLeapSince {
		next.Version = parent.VersionAt(now.UnixMilli())
	}
	next.Configured = next.Version
	Branch(next, parent)
	return next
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

// salvage gives a recovery's layout the settings and tokens of a later one that the heir's log has turned out to hold.
// The nodes and partitions stay as the recovery has decided them. It is nil if there is nothing to take.
func salvage(recovered, logged *api.Layout) *api.Layout {
	if logged.ClusterId != recovered.ClusterId || !Supersedes(recovered, logged) || recovered.DescendsFrom(logged) || !continuesBase(logged, recovered) {
		return nil
	}
	next := proto.CloneOf(recovered)
	next.Settings, next.Tokens, next.Changes = logged.Settings, proto.CloneOf(logged).Tokens, logged.Changes
	placement.SuspendTokens(next)
	next.LoweredRetentions, next.RevokedOperators = logged.LoweredRetentions, logged.RevokedOperators
	next.NoteFolderStores(logged.FolderStores)
	if logged.Revoked > recovered.Revoked {
		next.Revoked = recovered.Version + 1
	}
	if proto.Equal(next, recovered) {
		return nil
	}
	return next
}

// continuesBase tells whether logged descends from the layout of which recoveries alone have made recovered.
func continuesBase(logged, recovered *api.Layout) bool {
	version := recovered.Version
	for _, a := range slices.Backward(recovered.Ancestors) {
		if version < a.Version+api.VersionLeap {
			break
		}
		if logged.Includes(a.Timeline, a.Version) {
			return true
		}
		version = a.Version
	}
	return false
}
