package replica

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
)

// A snapshot lies beside the old state until it is whole. A replica without room for that turns it down, and keeps its vote.
// Its state (empty.go), or a folder that was set aside as damaged, makes way only if the snapshot then fits.
// journal/design/room-for-snapshots.md has the reasons.

// A state makes way only for a snapshot that is smaller than its room by one part in spareShare.
const spareShare = 8

// refusedOffer is the last that did not fit.
type refusedOffer struct {
	bytes int64
	// applied is how far the replica had come. If it goes on, a leader's log has reached it after all.
	applied uint64
	// until is the tick up to which it counts. A leader that is turned down makes a new snapshot now and then.
	until int64
	// clearing is true while the folders that may make way are looked at, which is not done again before clearAt.
	clearing bool
	clearAt  int64
	// stateBytes is the room that its state would give back, as of the last weighState.
	stateBytes int64
}

// hasRoomFor keeps a snapshot from filling the disk, which would stop the node's other replicas too.
func (r *Replica) hasRoomFor(offer *replicapb.Offer) bool {
	o, size := &r.refusedOffer, totalSize(offer.Files)
	if o.clearing {
		return false
	}
	if !r.isInVain(offer) && (size <= r.disk.Snapshot || r.partial.removeAt > r.ticks) { // The files of an earlier transfer may be most of it.
		o.until = 0
		return true
	}
	isNew := r.lacksRoom() == ""
	if o.bytes, o.applied, o.until = size, r.applied.index, r.ticks+2*silenceTicks; isNew {
		r.logger.Error(r.lacksRoom())
	}
	switch {
	case r.ticks < o.clearAt:
	case r.log != nil:
		r.weighState(offer)
	case len(r.leftover) > 0:
		r.clearDamaged(offer.State, size-r.disk.Snapshot)
	}
	return false
}

// isInVain is true of a snapshot that gives a spared follower no room. It would be spared again, and fetch one after another.
func (r *Replica) isInVain(offer *replicapb.Offer) bool {
	if !offer.Optional || r.forks.born.index > 0 || r.doubt != nil {
		return false
	}
	replaced := r.refusedOffer.stateBytes + r.log.BytesAfter(0)
	return totalSize(offer.Files) > replaced-replaced/spareShare
}

// restFits is false once something else, such as another replica's snapshot, has taken the room of what is yet to be fetched.
func (r *Replica) restFits(in *incoming) bool {
	if r.disk.Shortage < FullDisk {
		return true
	}
	var rest int64
	for _, i := range in.missing {
		if _, has := in.have[i]; !has {
			rest += in.offer.Files[i].Size
		}
	}
	for _, s := range in.streams {
		rest += max(in.offer.Files[s.file].Size-s.at-chunkBytes, 0) // The disk may have been measured with its next chunk.
	}
	return rest <= r.disk.Snapshot
}

// lacksRoom says so, if the replica has lately turned down a snapshot, and has applied nothing since.
func (r *Replica) lacksRoom() string {
	if o := r.refusedOffer; r.ticks >= o.until || r.applied.index != o.applied {
		return ""
	}
	return fmt.Sprintf(TooFull+" for a snapshot of %d bytes: delete data, grow the disk, or add a node", r.refusedOffer.bytes)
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
