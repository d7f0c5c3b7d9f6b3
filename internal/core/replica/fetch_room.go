package replica

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
)

// A snapshot lies beside the old state until it is whole. A replica without room for that turns it down, and keeps its state
// and its vote. Only a folder that was set aside as damaged, and so votes no more, makes way, and only if the snapshot then fits.
// journal/design/room-for-snapshots.md has the reasons.

// refusedOffer is the last that did not fit.
type refusedOffer struct {
	bytes int64
	// applied is how far the replica had come. If it goes on, a leader's log has reached it after all.
	applied uint64
	// until is the tick up to which it counts. A leader that is turned down makes a new snapshot now and then.
	until int64
	// clearing is true while the damaged folders are looked at, which is not done again before clearAt.
	clearing bool
	clearAt  int64
}

// hasRoomFor keeps a snapshot from filling the disk, which would stop the node's other replicas too.
func (r *Replica) hasRoomFor(offer *replicapb.Offer) bool {
	o, size := &r.refusedOffer, totalSize(offer.Files)
	if o.clearing {
		return false
	}
	if size <= r.disk.Snapshot || r.partial.removeAt != 0 { // The files of an earlier transfer may be most of it.
		o.until = 0
		return true
	}
	isNew := r.lacksRoom() == ""
	if o.bytes, o.applied, o.until = size, r.applied.index, r.ticks+2*silenceTicks; isNew {
		r.logger.Error(r.lacksRoom())
	}
	if r.log == nil && len(r.leftover) > 0 && r.ticks >= o.clearAt {
		r.clearDamaged(offer.State, size-r.disk.Snapshot)
	}
	return false
}

// lacksRoom says so, if the replica has lately turned down a snapshot, and has applied nothing since.
func (r *Replica) lacksRoom() string {
	if o := r.refusedOffer; r.ticks >= o.until || r.applied.index != o.applied {
		return ""
	}
	return fmt.Sprintf("the disk is too full for a snapshot of %d bytes beside the old state: grow the disk, or add a node", r.refusedOffer.bytes)
}

// clearDamaged deletes the folders that were set aside, if that frees enough. The offered state has a table of members that was
// committed after they were, and without them. So most other voters have all that they acknowledged, unless an override lies between.
func (r *Replica) clearDamaged(offered *replicapb.State, lacking int64) {
	at, f, files := positionOf(offered.Applied), r.folder(), r.cfg.Store.FileCache
	group, names := Served{at.term, at.index, eraStart(offered.Lineage, at.term)}, slices.Clone(r.leftover)
	r.refusedOffer.clearing = true
	r.background(func() error {
		names = slices.DeleteFunc(names, func(name string) bool { return !group.holds(f, name, files) })
		for _, name := range names {
			lacking -= f.sizeOf(f.path(name))
		}
		if lacking > 0 {
			names = nil
		}
		for _, name := range names { // What a crash leaves of it must not be taken back.
			if err := durable.Rename(f.fs, f.path(name), f.path(scratchName, name)); err != nil {
				return err
			}
			if err := f.fs.RemoveAll(f.path(scratchName, name)); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		r.refusedOffer.clearing, r.refusedOffer.clearAt = false, r.ticks+second
		r.leftover = slices.DeleteFunc(r.leftover, func(name string) bool { return slices.Contains(names, name) })
		if len(names) > 0 {
			r.logger.Warn("deleted the damaged folder, to make room for its replacement", "folders", names)
		}
	})
}

// sizeOf leaves out what cannot be read.
func (f folder) sizeOf(path string) (bytes int64) {
	info, err := f.fs.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := f.fs.List(path)
	for _, name := range names {
		bytes += f.sizeOf(f.fs.PathJoin(path, name))
	}
	return bytes
}
