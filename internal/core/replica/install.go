package replica

import (
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/store"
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
	if !r.syncLog() || r.flusher.running || r.forks.unsettled || !r.roster.isSaved() {
		return
	}
	if !in.sideKept && r.holdsSide(in.offer) {
		in.sideKept, r.ties.keepSide = true, true
		r.startFlush()
		return
	}
	h, joining := r.home, in.offer.To != r.home.member
	if joining {
		h = home{in.offer.To, r.rand.Uint64()}
	}
	in.busy = true
	blanks := r.skippedForks(in.offer)
	f, at := r.folder(), positionOf(in.offer.State.Applied)
	r.background(func() (err error) {
		for _, blank := range blanks {
			if err := blank.deliver(&r.cfg); err != nil {
				return err
			}
		}
		in.opened, err = f.install(h, at, joining, &r.cfg)
		return err
	}, func() { r.finishInstall(h, f.stateDir(h, at.index)) })
}

// install makes the incoming snapshot a member's newest state, and opens it. A member that is joining
// also gets its home, and an empty log. What is opened must be closed, even after an error.
func (f folder) install(h home, at position, joining bool, cfg *Config) (opened files, err error) {
	snapshot, stateDir := f.path(incomingName), f.stateDir(h, at.index)
	if err := durable.SyncDir(f.fs, snapshot); err != nil {
		return opened, err
	}
	if joining {
		if err := f.makeHome(h, snapshot, at, cfg.Log); err != nil {
			return opened, err
		}
		opened.log, err = cfg.openLog(h)
	} else {
		err = durable.Rename(f.fs, snapshot, stateDir)
	}
	if err != nil {
		return opened, err
	}
	opened.store, err = store.Open(f.fs, stateDir, cfg.Store)
	return opened, err
}

// finishInstall puts the new files to use.
func (r *Replica) finishInstall(h home, stateDir string) {
	in, oldDir := r.incoming, r.stateDir
	// The old files take their place in in.opened, where Close finds them if the replica stops now.
	r.store, in.opened.store, r.stateDir = in.opened.store, r.store, stateDir
	if h != r.home {
		if r.log != nil {
			r.leftover = append(r.leftover, r.home.name())
		}
		r.log, in.opened.log = in.opened.log, r.log
		r.home, r.doubt, r.ahead, oldDir = h, nil, position{}, "" // a new member has promised nothing
	}
	if err := r.loadState(); err != nil {
		r.Fail(err)
		return
	}
	r.start()
	r.incoming, r.acceptance.counted = nil, true // Its whole state is now the leader's.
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
