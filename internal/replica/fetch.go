package replica

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/raftlog"
	"keelson.dev/keelson/internal/replica/replicapb"
	"keelson.dev/keelson/internal/store"
)

const (
	refetchTicks = second / 2 // before a chunk is asked for again
	abandonTicks = 4 * second // without a chunk, before the snapshot is given up
)

// incoming is a snapshot being pulled, one chunk at a time, into the scratch folder.
//
// Once it is whole and synced, Raft is stopped, the disk is left to go quiet,
// and one rename makes it the newest state. From there on it is like any start
// (run), so a crash on either side of the rename needs no handling of its own.
type incoming struct {
	offer *replicapb.Offer
	dir   string
	file  int
	at    int64 // the offset in that file

	busy      bool  // work off the loop is using dir
	asked     bool  // the next chunk is on its way
	askedAt   int64 // tick
	heardAt   int64 // tick
	allowance int64 // bytes that the throttle still allows in this tick

	opened files // by the install, and not yet in use
}

func (in *incoming) whole() bool { return in.file == len(in.offer.Files) }

func (r *Replica) receiveOffer(from NodeID, offer *replicapb.Offer) {
	if r.incoming != nil || nodeOf(offer.From) != from || !wellFormedOffer(offer) {
		return
	}
	if r.wants(offer) {
		r.logger.Info("fetching a snapshot", "from", from, "index", offer.State.Applied.Index)
		dir := r.folder().path(scratchName, fmt.Sprintf("in-%016x", r.rand.Uint64()))
		r.incoming = &incoming{offer: offer, dir: dir, heardAt: r.ticks, allowance: fetchBytesPerTick}
		r.fetch()
	} else if offer.To == r.home.member {
		// We have it all. To an append from below its commit index, Raft answers by
		// acknowledging that index, which is what the leader is waiting to hear.
		r.receiveRaft(from, &replicapb.Raft{Type: uint32(raftpb.MsgApp), From: offer.From, To: offer.To, Term: offer.Term})
	}
}

func wellFormedOffer(offer *replicapb.Offer) bool {
	return offer.State.GetApplied() != nil && findMember(offer.State.Members, offer.To) != nil && len(offer.Files) > 0 &&
		!slices.ContainsFunc(offer.Files, func(f *replicapb.File) bool {
			return f.Size < 0 || f.Name == "" || f.Name[0] == '.' || strings.ContainsAny(f.Name, `/\`)
		})
}

// wants reports whether the offer brings this member ahead, or makes it the new member that it asked to be.
func (r *Replica) wants(offer *replicapb.Offer) bool {
	if r.standsAside() {
		return findMember(offer.State.Members, offer.To).Ticket == r.doubt.ticket
	}
	return offer.To == r.home.member && offer.State.Applied.Index > r.raft.BasicStatus().GetCommit()
}

func (r *Replica) fetch() {
	in := r.incoming
	if in.allowance > 0 && !in.whole() {
		in.asked, in.askedAt = true, r.ticks
		fetch := &replicapb.Fetch{Offer: in.offer.Id, File: uint32(in.file), Offset: in.at}
		r.send(nodeOf(in.offer.From), &replicapb.Message{Fetch: fetch})
	}
}

func (r *Replica) tickIncoming() {
	in := r.incoming
	if in == nil {
		return
	}
	if in.allowance = fetchBytesPerTick; in.busy || in.whole() {
		return
	}
	if r.ticks-in.heardAt > abandonTicks || !r.wants(in.offer) {
		r.logger.Warn("gave up on a snapshot", "from", nodeOf(in.offer.From))
		r.dropIncoming()
	} else if !in.asked || r.ticks-in.askedAt >= refetchTicks {
		r.fetch()
	}
}

func (r *Replica) dropIncoming() {
	r.remove(r.incoming.dir)
	r.incoming = nil
}

func (r *Replica) receiveChunk(chunk *replicapb.Chunk) {
	in, fetch := r.incoming, chunk.Fetch
	if in == nil || in.busy || in.whole() || fetch.GetOffer() != in.offer.Id || int(fetch.GetFile()) != in.file || fetch.GetOffset() != in.at {
		return
	}
	file, size := in.offer.Files[in.file], int64(len(chunk.Data))
	if size > file.Size-in.at || crc32.Checksum(chunk.Data, castagnoli) != chunk.Crc32C {
		r.logger.Warn("a chunk of a snapshot arrived damaged", "file", file.Name, "offset", in.at)
		return
	}
	in.busy, in.asked = true, false
	r.background(func() error { return writeAt(r.cfg.FS, in.dir, file.Name, chunk.Data, fetch.Offset) }, func() {
		in.busy, in.heardAt = false, r.ticks
		in.allowance -= size
		if in.at += size; in.at == file.Size {
			in.file, in.at = in.file+1, 0
		}
		r.fetch()
	})
}

// writeAt syncs each chunk, so that the log's syncs never queue behind a mass of dirty pages.
func writeAt(fs vfs.FS, dir, name string, data []byte, offset int64) error {
	if err := fs.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	f, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(slices.Clone(data), offset); err == nil { // a vfs.File may scribble on what it writes
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

func (r *Replica) startInstall() {
	in := r.incoming
	if in == nil || in.busy || !in.whole() || r.err != nil {
		return
	}
	if r.raft != nil {
		if !r.wants(in.offer) { // things have moved on during the transfer
			r.dropIncoming()
			return
		}
		r.stopRaft()
	}
	if !r.logIsSynced() || r.flusher.running {
		return
	}
	f, h, at := r.folder(), r.home, positionOf(in.offer.State.Applied)
	if in.offer.To != h.member {
		h = home{in.offer.To, r.rand.Uint64()}
	}
	in.busy = true
	joining, stateDir := h != r.home, f.path(h.name(), stateName(at.index))
	r.background(func() (err error) {
		if err = syncDir(f.fs, in.dir); err != nil {
			return err
		}
		if !joining {
			err = f.move(in.dir, stateDir)
		} else if err = f.makeHome(h, in.dir, at, r.cfg.Log); err == nil {
			in.opened.log, err = raftlog.Open(f.fs, f.path(h.name(), logName), r.cfg.Log)
		}
		if err == nil {
			in.opened.store, err = store.Open(f.fs, stateDir, r.cfg.Store)
		}
		return err
	}, func() { r.finishInstall(h, stateDir) })
}

func (r *Replica) finishInstall(h home, stateDir string) {
	in, oldDir := r.incoming, r.stateDir
	// Close sees to the old files until the Machine has let go of them.
	r.store, in.opened.store, r.stateDir = in.opened.store, r.store, stateDir
	if h != r.home {
		if r.log != nil {
			r.leftover = append(r.leftover, r.home.name())
		}
		r.log, in.opened.log = in.opened.log, r.log
		r.home, r.doubt, oldDir = h, nil, "" // a new member has promised nothing
	}
	if err := r.loadState(); err != nil {
		r.Fail(err)
		return
	}
	r.run()
	r.incoming = nil
	r.logger.Info("installed a snapshot", "index", r.applied.index, "member", h.member)
	r.background(func() error {
		_ = in.opened.close() // nothing in them is needed any more
		if oldDir == "" {
			return nil
		}
		return r.cfg.FS.RemoveAll(oldDir)
	}, func() {})
}
