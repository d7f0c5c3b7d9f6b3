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

// emptyIfItFits does so if the files that only this state has make up for the room that is lacking.
func (r *Replica) emptyIfItFits(offer *replicapb.Offer, lacking int64) {
	suffice := func(freed int64) bool { return freed-freed/spareShare >= lacking }
	if !suffice(int64(r.store.Bytes())) || !r.mayEmptyFor(offer) {
		return
	}
	fs, dir, freed := r.cfg.FS, r.stateDir, int64(0)
	r.refusedOffer.clearing = true
	r.background(func() error {
		freed = store.UnsharedBytes(fs, dir)
		return nil
	}, func() {
		r.refusedOffer.clearing, r.refusedOffer.clearAt = false, r.ticks+second
		if suffice(freed) && r.mayEmptyFor(offer) && r.incoming == nil && !r.partial.removing {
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
