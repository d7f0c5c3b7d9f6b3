package replica

import (
	"keelson.dev/keelson/internal/durable"
	"keelson.dev/keelson/internal/raftlog"
	"keelson.dev/keelson/internal/store"
	"keelson.dev/keelson/internal/witness"
)

// startInstall waits for a whole snapshot. Then Raft is stopped, the disk is left to go quiet, and
// one rename makes it the newest state. From there on it is like any other start, so a crash on
// either side of the rename needs no handling of its own.
func (r *Replica) startInstall() {
	in := r.incoming
	if in == nil || in.busy || in.left() > 0 || r.err != nil {
		return
	}
	if r.raft != nil {
		if !r.wantsOffer(in.offer) { // things have moved on during the transfer
			r.dropIncoming()
			return
		}
		r.stopRaft()
	}
	if !r.syncLog() || r.flusher.running {
		return
	}
	f, h, at := r.folder(), r.home, positionOf(in.offer.State.Applied)
	if in.offer.To != h.member {
		h = home{in.offer.To, r.rand.Uint64()}
	}
	in.busy = true
	joining, dir, stateDir := h != r.home, f.path(incomingName), f.path(h.name(), stateName(at.index))
	blanks := r.skippedForks(in.offer)
	if len(blanks) > 0 { // A disk from before now would found them again, and must not pass for proven.
		r.cfg.Witness.Store(witness.Mark{})
	}
	r.background(func() (err error) {
		for _, blank := range blanks {
			if err = blank.deliver(r.cfg); err != nil {
				return err
			}
		}
		if err = durable.SyncDir(f.fs, dir); err != nil {
			return err
		}
		if !joining {
			err = durable.Rename(f.fs, dir, stateDir)
		} else if err = f.makeHome(h, dir, at, r.cfg.Log); err == nil {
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
	r.start()
	r.incoming = nil
	r.counts.Snapshots++
	r.logger.Info("installed a snapshot", "index", r.applied.index, "member", h.member)
	r.background(func() error {
		_ = in.opened.close() // nothing in them is needed any more
		if oldDir == "" {
			return nil
		}
		return r.cfg.FS.RemoveAll(oldDir)
	}, func() {})
}
