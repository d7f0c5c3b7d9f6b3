package replica

import (
	"errors"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/store"
)

// A follower that has room for a snapshot only in the place of its state empties itself. It stays the same member, with the same log,
// term, vote and witness, and only its rows go. Like a blank member it then votes, but helps to elect no log that ends before the
// snapshot's entry, as its own does. It takes and applies no entry until a snapshot has come.
//
// That entry is committed, and is in no emptied member's log. So a majority that is not emptied always has the newest committed entry.

// emptiesSince is the first format in which every build knows such a state.
const emptiesSince = 14

// isEmptied tells it from a blank member, whose group began after all that it has applied.
func (r *Replica) isEmptied() bool { return r.forks.born.index > 0 && r.applied.index > 1 }

// emptiedIndex names the folder of the emptied state. It is above that of the old state, and below that of any snapshot that is taken.
func (r *Replica) emptiedIndex() uint64 { return r.last().index + 1 }

func (r *Replica) mayEmptyFor(offer *replicapb.Offer) bool {
	at := positionOf(offer.State.Applied)
	return r.raft != nil && r.doubt == nil && r.forks.born.index == 0 && r.applied.index > 1 && offer.To == r.home.member &&
		r.flusher.format >= emptiesSince && r.last().before(at) && r.emptiedIndex() < at.index && r.wantsOffer(offer)
}

// weighState finds the room that the state takes, in files that only it has and in rows that wait for a flush.
// If that makes up for what an offer lacks, the replica empties itself.
func (r *Replica) weighState(offer *replicapb.Offer) {
	o, fs, dir, files := &r.refusedOffer, r.cfg.FS, r.stateDir, int64(0)
	o.clearing = true
	r.background(func() error {
		files = store.UnsharedBytes(fs, dir)
		return nil
	}, func() {
		o.clearing, o.clearAt, o.stateBytes = false, r.ticks+second, files+int64(r.store.Dirty())
		lacking := totalSize(offer.Files) - r.disk.Snapshot
		if lacking > 0 && lacking <= o.stateBytes-o.stateBytes/spareShare && !r.isInVain(offer) && r.mayEmptyFor(offer) && r.incoming == nil && !r.partial.removing {
			r.incoming, r.partial = &incoming{offer: offer, empties: true}, partial{}
		}
	})
}

// makeEmpty leaves in the incoming folder a store that has only the replica's own row.
func (f folder) makeEmpty(state *replicapb.State, files *store.FileCache) error {
	if err := f.removeIncoming(); err != nil {
		return err
	}
	var syncs durable.Batch
	err := useStore(syncs.FS(f.fs), f.path(incomingName), files, func(s *store.Store) error { return saveState(s, state) })
	return errors.Join(err, syncs.Sync())
}
