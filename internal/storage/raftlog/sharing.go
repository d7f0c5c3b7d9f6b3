package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Log that has joined a shared log sends each Write one of two ways. A small one that only appends goes to the shared log, and is
// then unfiled: durable, but not in the Log's own files. Any other goes to those, and files all that is unfiled in the same step.
// So unfiled entries are few, stay in memory, and are read from the shared log only after a crash.

const (
	// A Log is alone once it has made the last aloneWrites of its node's Writes. Sharing would then save no sync, and write everything twice.
	aloneWrites = 32
	// maxSharedWriteBytes is where writing entries twice begins to cost more than a sync of their own.
	maxSharedWriteBytes = 128 << 10
	// maxUnfiledBytes bounds how long the Write takes that files them.
	maxUnfiledBytes = 1 << 20
)

// sharing is a Log's side of its node's shared log.
type sharing struct {
	shared *Shared // nil if it has joined none
	name   Name
	wanted bool

	// open says that the last Write to its own files has a sequel, which is good during epoch.
	open  bool
	epoch uint64

	unfiled      account
	unfiledBytes int64
	// since is how much the shared log had written when the first of unfiled was taken.
	since int64

	// number is that of its last Write among all of the node's. company counts down from the last one of another Log.
	number  uint64
	company int
}

// Open is the package's, for a Log that may have used s, and may again. It is ErrDamaged if the Log's newest Writes may
// have been in a part of a shared log that is damaged or gone, or if the two are from different times. s may be nil.
func (s *Shared) Open(fs vfs.FS, dir string, name Name, opts Options) (*Log, error) {
	l, err := openOwn(fs, dir, opts)
	if err == nil {
		if err = l.recall(s, name); err != nil {
			err = errors.Join(err, l.disk.close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open raft log %s: %w", dir, err)
	}
	l.Join(s, name)
	return l, nil
}

func (l *Log) recall(s *Shared, name Name) (err error) {
	own, h := &l.disk.layout, &l.sharing
	if h.open = own.sequel.Shared; s == nil && h.open {
		return errors.New("it goes on in its node's log, and cannot be opened without that")
	} else if s == nil {
		return nil
	}
	if h.unfiled, h.epoch, err = s.recall(l.disk.fs, name, own); err == nil {
		return l.stageUnfiled(s)
	} else if !h.open || !errors.Is(err, ErrDamaged) {
		return err
	}
	if h.unfiled, err = s.salvage(l.disk.fs, name, own, err); err != nil {
		return err
	}
	if err := l.stageUnfiled(s); err != nil {
		return err
	}
	h.shared, h.name = s, name
	w := l.Take() // It files everything, since nobody has asked it to share yet.
	defer l.Done(w)
	return w.Run()
}

func (l *Log) stageUnfiled(s *Shared) error {
	h := &l.sharing
	if h.unfiled.writes == 0 {
		return nil
	}
	if h.unfiled.first != l.last+1 {
		return damaged("it ends at entry %d, and the node's log goes on at %d", l.last, h.unfiled.first)
	}
	l.Seal(true) // They may be a lone voter's, and a salvage or a Close may file them before the Log is told.
	l.Stage(nil, h.unfiled.entries)
	l.state, l.untaken, l.staged = h.unfiled.state, l.last+1, false
	h.unfiledBytes, h.since = int64(l.tailBytes), s.written.Load()
	return nil
}

// Join lets a Log with a new name use s, which may be nil. Its folder must be durable, since its group's earlier Logs are forgotten.
func (l *Log) Join(s *Shared, name Name) {
	if h := &l.sharing; s != nil {
		h.shared, h.name, h.number = s, name, s.taken.Load()
		s.Forget(func(other Name) bool { return other.Group == name.Group && other != name })
	}
}

// Share says whether Writes may go to the shared log from now on. If not, the next Take leaves nothing there, so
// that the Log's folder is whole by itself, and damage to the shared log cannot touch it.
func (l *Log) Share(wanted bool) { l.sharing.wanted = wanted }

// mustFile is true if the Log has to write to its own files, even if nothing is staged.
func (h *sharing) mustFile() bool {
	return h.open && (!h.wanted || h.epoch != h.shared.epoch.Load() ||
		h.unfiled.writes > 0 && h.shared.written.Load()-h.since > h.spread(h.shared.opts.Bytes*3/4))
}

// spread lowers a limit by up to half, so that neither the groups of a node nor the replicas of a group all reach it at once.
func (h *sharing) spread(limit int64) int64 {
	const goldenRatio, steps = 0x9e3779b97f4a7c15, 1 << 8
	return limit - limit*int64((h.name.Disk+h.unfiled.after.Writes)*goldenRatio>>56)/(2*steps)
}

// route chooses a Write's way. appends says that it neither replaces nor drops an entry.
func (h *sharing) route(w *Write, appends bool) {
	if h.shared == nil {
		return
	}
	number := h.shared.taken.Add(1)
	if h.company = max(h.company-1, 0); number != h.number+1 {
		h.company = aloneWrites
	}
	h.number = number
	w.shared, w.name, w.leaves, w.enters = h.shared, h.name, h.open, h.wanted && h.company > 0
	bytes := weightOf(w.entries)
	small := bytes <= maxSharedWriteBytes && h.unfiledBytes+bytes <= h.spread(maxUnfiledBytes)
	switch {
	case h.open && w.enters && appends && small && !h.mustFile():
		w.after, w.nth, w.epoch = h.unfiled.after, h.unfiled.writes+1, h.epoch
		if w.nth == 1 {
			h.since = h.shared.written.Load()
		}
		h.shared.enqueue(w)
	case h.unfiled.writes > 0:
		w.change = h.unfiled.then(w.change)
	}
}

// Shared tells whether the Write has been queued for the shared log. Running one such Write runs all that are queued.
func (w *Write) Shared() bool { return w.nth > 0 }

func (w *Write) note() note { return note{w.name, w.after, w.nth - 1, w.nth, w.change} }

// file writes to the Log's own files.
func (w *Write) file() error {
	var next sequel
	if w.enters {
		next, w.epoch = w.shared.admit(w.name)
	}
	err := w.disk.append(w.change, next)
	if err == nil && w.needsSeal() {
		err = w.disk.seal(w.state, next)
	}
	if err != nil {
		return fmt.Errorf("write raft log %s: %w", w.disk.dir, err)
	}
	if w.after, w.enters = w.disk.layout.revision(), next.Shared; w.enters || w.leaves {
		w.shared.release(w.name, w.after)
	}
	return nil
}

// done takes a Write that is synced.
func (h *sharing) done(w *Write) {
	if w.Shared() {
		h.unfiled.add(w.change, w.nth)
		h.unfiledBytes += weightOf(w.entries)
	} else {
		h.open, h.epoch, h.unfiled, h.unfiledBytes = w.enters, w.epoch, account{after: w.after}, 0
	}
}

// leave makes the Log's folder whole by itself, before it is closed.
func (l *Log) leave() error {
	h := &l.sharing
	if w := l.running; w != nil && h.shared != nil {
		h.shared.withdraw(w)
		l.Done(w)
	}
	if !h.open || l.disk.failed != nil {
		return nil
	}
	own := &l.disk.layout
	w := &Write{disk: l.disk, change: change{state: own.State, first: own.Last + 1}, shared: h.shared, name: h.name, leaves: true, seals: l.seals}
	if h.unfiled.writes > 0 {
		w.change = h.unfiled.change
	}
	return w.file()
}

// bytesAfter is the size of the unfiled entries after index.
func (h *sharing) bytesAfter(index uint64) (bytes int64) {
	if index < h.unfiled.first {
		return h.unfiledBytes
	}
	for _, e := range slices.Backward(h.unfiled.entries) {
		if e.GetIndex() <= index {
			break
		}
		bytes += int64(weight(e))
	}
	return bytes
}
