package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// ErrDamaged means that something which was once synced is wrong or gone.
// Opening the log again will not help: the replica must be rebuilt.
var ErrDamaged = errors.New("raft log is damaged")

const (
	defaultSegmentBytes = 16 << 20
	defaultCacheBytes   = 8 << 20
	// maxReadBytes ends the disk reads of one call of Entries, which holds up the loop.
	maxReadBytes = 2 << 20
	// entryOverhead is what an entry is taken to cost in memory, besides its data.
	entryOverhead = 128
)

// Options tunes a Log. The zero value is good.
type Options struct {
	// SegmentBytes is the size that segment files grow to as the log gets longer.
	SegmentBytes int64
	// CacheBytes bounds the newest entries that stay in memory once they are written.
	CacheBytes int
}

// Log is a Raft log. All its methods belong to one goroutine, the replica's
// loop; only Write.Run may be called elsewhere.
//
// Stage, Reset and Truncate change at once what the Log reports. Take gathers
// those changes into a Write, which reaches the disk whole or not at all.
//
// tail holds the entries (last-len(tail), last], and always includes those not
// yet in its own files. So whatever lies between base and tail is there, and no Write
// that is running can change it.
type Log struct {
	disk *disk

	state state
	last  uint64

	tail       []*raftpb.Entry
	tailBytes  int
	cacheBytes int

	staged  bool   // there is something for Take
	untaken uint64 // the first index that no Write has taken
	running *Write
	// dropped says that something has been replaced or dropped since the last Take.
	dropped bool
	seals   bool

	sharing sharing
}

// Write is a set of changes on its way to the disk.
type Write struct {
	disk *disk
	change
	seals  bool
	synced bool
	took   time.Duration

	shared *Shared
	name   Name
	epoch  uint64
	// leaves and enters say whether the Log's own files have a sequel before and after it.
	leaves, enters bool
	// A Write for the shared log is the nth after a revision. Its outcome is under Shared.writing.
	after revision
	nth   uint64
	ended bool
	err   error
}

// Open recovers the log in dir, or starts an empty one. A last write that a
// crash tore is dropped, and all that Open returns is durable. Anything else
// that is amiss in the manifest, the files' sizes or the newest 64 MiB is
// ErrDamaged; older entries are checked when they are read.
func Open(fs vfs.FS, dir string, opts Options) (*Log, error) {
	return (*Shared)(nil).Open(fs, dir, Name{}, opts)
}

func openOwn(fs vfs.FS, dir string, opts Options) (*Log, error) {
	d, err := openDisk(folder{fs, dir}, cmp.Or(opts.SegmentBytes, defaultSegmentBytes))
	if err != nil {
		return nil, err
	}
	return &Log{
		disk:       d,
		state:      d.layout.State,
		last:       d.layout.Last,
		cacheBytes: cmp.Or(opts.CacheBytes, defaultCacheBytes),
		untaken:    d.layout.Last + 1,
	}, nil
}

// Close drops what is staged, takes back what the shared log has, and releases the files. No Write may be running.
func (l *Log) Close() error { return errors.Join(l.leave(), l.disk.close()) }

// Stage sets the hard state, unless it is nil or empty, and appends entries in
// place of any at the same or later indexes. The entries must never change
// again. A Commit that moves alone causes no Write, and goes with the next one.
func (l *Log) Stage(hard *raftpb.HardState, entries []*raftpb.Entry) {
	if hard != nil && !raft.IsEmptyHardState(hard) {
		l.staged = l.staged || hard.GetTerm() != l.state.Term || hard.GetVote() != l.state.Vote
		l.state.Term, l.state.Vote, l.state.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	for _, e := range entries {
		index := e.GetIndex()
		if index <= l.state.Base {
			continue
		}
		if index > l.last+1 {
			panic(fmt.Sprintf("raftlog: entry %d leaves a gap after %d", index, l.last))
		}
		l.cut(index)
		l.tail, l.last = append(l.tail, e), index
		l.tailBytes += weight(e)
	}
}

// Reset drops all entries. The log continues after a snapshot at index.
func (l *Log) Reset(index, term uint64) {
	l.state.Base, l.state.BaseTerm = index, term
	l.tail, l.tailBytes = nil, 0
	l.last, l.untaken, l.staged, l.dropped = index, index+1, true, true
}

// Truncate drops the entries up to and including index, or all if there are fewer.
func (l *Log) Truncate(index uint64) {
	index = min(index, l.last)
	if index <= l.state.Base {
		return
	}
	term, _ := l.Term(index) // in range
	l.state.Base, l.state.BaseTerm = index, term
	l.untaken, l.staged, l.dropped = max(l.untaken, index+1), true, true
	for l.tailStart() <= index {
		l.evict()
	}
}

// Take returns all that is staged, or nil if nothing needs a sync or the
// previous Write is not Done.
func (l *Log) Take() *Write {
	if l.running != nil || !l.staged && !l.sharing.mustFile() {
		return nil
	}
	entries := slices.Clone(l.tail[l.untaken-l.tailStart():])
	l.running = &Write{disk: l.disk, change: change{l.state, l.untaken, entries}, seals: l.seals}
	l.sharing.route(l.running, !l.dropped)
	l.untaken, l.staged, l.dropped = l.last+1, false, false
	return l.running
}

// Run makes the Write durable. After a failure nothing more is written to the files
// that it met: close the Log and open it again.
func (w *Write) Run() error {
	_, err := w.RunTimed(func() time.Duration { return 0 })
	return err
}

// RunTimed is Run, and also tells how long the disk took, even if that was within the Run of another Log's Write.
func (w *Write) RunTimed(now func() time.Duration) (time.Duration, error) {
	if w.Shared() {
		w.shared.run(w, now)
	} else {
		began := now()
		w.err = w.file()
		w.took = now() - began
	}
	w.synced = w.err == nil
	return w.took, w.err
}

// Done ends a Write whose Run has returned.
func (l *Log) Done(w *Write) {
	if w != l.running {
		panic("raftlog: Done of a Write that is not running")
	}
	l.running = nil
	if !w.synced {
		// Its entries are staged again, so that they stay in memory.
		l.untaken, l.staged, l.dropped = max(min(l.untaken, w.first), l.state.Base+1), true, true
		return
	}
	l.sharing.done(w)
	l.Shed(l.last, l.cacheBytes)
}

// FitInto says about how much of the disk the log should take. Files that are made or kept ahead of need stay in proportion to that.
func (l *Log) FitInto(bytes int64) { l.disk.room.Store(max(bytes, 1)) }

// CachedBytes is what the entries in memory take.
func (l *Log) CachedBytes() int { return l.tailBytes }

// Shed drops entries that its own files have from memory, up to index at most, until no more than so many bytes are left there.
func (l *Log) Shed(index uint64, bytes int) {
	unwritten := l.untaken
	if l.running != nil {
		unwritten = min(unwritten, l.running.first)
	}
	if unfiled := &l.sharing.unfiled; unfiled.writes > 0 {
		unwritten = min(unwritten, unfiled.first)
	}
	for l.tailBytes > bytes && l.tailStart() < min(unwritten, index+1) {
		l.evict()
	}
}

func (l *Log) tailStart() uint64 { return l.last + 1 - uint64(len(l.tail)) }

// cut drops the entries from index on.
func (l *Log) cut(index uint64) {
	keep := max(index, l.tailStart()) - l.tailStart()
	for _, e := range l.tail[keep:] {
		l.tailBytes -= weight(e)
	}
	clear(l.tail[keep:])
	l.dropped = l.dropped || index < l.untaken
	l.tail, l.last = l.tail[:keep], index-1
	l.untaken, l.staged = min(l.untaken, index), true
}

// evict drops the oldest entry from memory.
func (l *Log) evict() {
	l.tailBytes -= weight(l.tail[0])
	l.tail[0] = nil
	l.tail = l.tail[1:]
}

func weight(e *raftpb.Entry) int { return len(e.GetData()) + entryOverhead }

func weightOf(entries []*raftpb.Entry) (bytes int64) {
	for _, e := range entries {
		bytes += int64(weight(e))
	}
	return bytes
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}
