package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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
// yet on disk. So whatever lies between base and tail is on disk, and no Write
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
}

// Write is a set of changes on its way to the disk.
type Write struct {
	disk    *disk
	state   state
	first   uint64 // entries replace everything from this index on
	entries []*raftpb.Entry
	synced  bool
}

// Open recovers the log in dir, or starts an empty one. A last write that a
// crash tore is dropped, and all that Open returns is durable. Anything else
// that is amiss in the manifest, the files' sizes or the newest 64 MiB is
// ErrDamaged; older entries are checked when they are read.
func Open(fs vfs.FS, dir string, opts Options) (*Log, error) {
	d, err := openDisk(folder{fs, dir}, cmp.Or(opts.SegmentBytes, defaultSegmentBytes))
	if err != nil {
		return nil, fmt.Errorf("open raft log %s: %w", dir, err)
	}
	return &Log{
		disk:       d,
		state:      d.layout.State,
		last:       d.layout.Last,
		cacheBytes: cmp.Or(opts.CacheBytes, defaultCacheBytes),
		untaken:    d.layout.Last + 1,
	}, nil
}

// Close drops what is staged and releases the files. No Write may be running.
func (l *Log) Close() error { return l.disk.close() }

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
	l.last, l.untaken, l.staged = index, index+1, true
}

// Truncate drops the entries up to and including index, or all if there are fewer.
func (l *Log) Truncate(index uint64) {
	index = min(index, l.last)
	if index <= l.state.Base {
		return
	}
	term, _ := l.Term(index) // in range
	l.state.Base, l.state.BaseTerm = index, term
	l.untaken, l.staged = max(l.untaken, index+1), true
	for l.tailStart() <= index {
		l.evict()
	}
}

// Take returns all that is staged, or nil if nothing needs a sync or the
// previous Write is not Done.
func (l *Log) Take() *Write {
	if !l.staged || l.running != nil {
		return nil
	}
	entries := slices.Clone(l.tail[l.untaken-l.tailStart():])
	l.running = &Write{disk: l.disk, state: l.state, first: l.untaken, entries: entries}
	l.untaken, l.staged = l.last+1, false
	return l.running
}

// Run makes the Write durable. Once one has failed, every later one fails too,
// without touching the disk: close the Log and open it again.
func (w *Write) Run() error {
	if err := w.disk.append(w); err != nil {
		return fmt.Errorf("write raft log %s: %w", w.disk.dir, err)
	}
	w.synced = true
	return nil
}

// Done ends a Write whose Run has returned.
func (l *Log) Done(w *Write) {
	if w != l.running {
		panic("raftlog: Done of a Write that is not running")
	}
	l.running = nil
	if !w.synced {
		// Its entries are staged again, so that they stay in memory.
		l.untaken, l.staged = max(min(l.untaken, w.first), l.state.Base+1), true
		return
	}
	for l.tailBytes > l.cacheBytes && l.tailStart() < l.untaken {
		l.evict()
	}
}

// CachedBytes is what the entries in memory take.
func (l *Log) CachedBytes() int { return l.tailBytes }

// Shed drops written entries from memory, up to index at most, until no more than so many bytes are left there.
func (l *Log) Shed(index uint64, bytes int) {
	unwritten := l.untaken
	if l.running != nil {
		unwritten = min(unwritten, l.running.first)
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

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}
