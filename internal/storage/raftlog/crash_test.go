package raftlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// history drives a Log at random, and knows what a crash may leave: the last
// Write that returned, or the one that is running.
type history struct {
	rng              *rand.Rand
	durable, running model
}

// run makes n Writes, and stops at the first error.
func (h *history) run(l *Log, n int) error {
	for m := h.durable; n > 0; {
		for range 1 + h.rng.IntN(2) {
			m.change(l, h.rng.IntN)
		}
		if !l.staged {
			continue
		}
		m.writes++
		h.running = m
		if err := flush(l); err != nil {
			return err
		}
		h.durable = m
		n--
	}
	return nil
}

// recover opens fs, and returns the history that goes on from what it found.
func (h history) recover(t *testing.T, fs vfs.FS) (*Log, *history) {
	t.Helper()
	l, found := open(t, fs, tiny), h.durable
	if l.disk.layout.Writes == h.running.writes {
		found = h.running
	}
	must(t, found.compare(l))
	return l, &history{h.rng, found, found}
}

func (h history) powerCut(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 90, 100}[h.rng.IntN(4)], RNG: h.rng})
}

// beforeEachChange calls f before every operation that changes or syncs fs.
func beforeEachChange(fs vfs.FS, f func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return f()
	}))
}

// Some of the disks that a power cut leaves are run further, and cut again at
// every step of recovery and of the Writes that land on the torn one.
func TestPowerCutAtEveryStep(t *testing.T) {
	var explore func(h history, fs *vfs.MemFS, writes int)
	explore = func(start history, fs *vfs.MemFS, writes int) {
		h := &start
		l, h := h.recover(t, beforeEachChange(fs, func() error {
			if cut := h.powerCut(fs); writes > 3 && h.rng.IntN(8) == 0 {
				explore(*h, cut, 3)
			} else {
				h.recover(t, cut)
			}
			return nil
		}))
		must(t, h.run(l, writes))
	}
	for seed := range uint64(8) {
		explore(history{rng: rand.New(rand.NewPCG(seed, 0))}, vfs.NewCrashableMem(), 60)
	}
}

// An error stands for a killed process too: either way, the next Open reads
// data that was never synced, and must not lose it in a later power cut.
func TestErrorAtEveryStep(t *testing.T) {
	for failAt := 1; ; failAt++ {
		mem, steps := vfs.NewCrashableMem(), 0
		h := &history{rng: rand.New(rand.NewPCG(1, 0))}
		l, err := Open(beforeEachChange(mem, func() error {
			steps++
			if steps == failAt {
				return syscall.ENOSPC
			}
			return nil
		}), testDir, tiny)
		if err == nil {
			if err = h.run(l, 60); err == nil {
				if failAt < 120 || steps > failAt+2 {
					t.Fatalf("no error was reported for step %d of %d", failAt, steps)
				}
				return
			}
			if again := flush(l); !errors.Is(again, syscall.ENOSPC) || steps != failAt {
				t.Fatalf("after failing at step %d, the log went on to step %d and gave %v", failAt, steps, again)
			}
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("a full disk at step %d was reported as %v", failAt, err)
		}
		l, h = h.recover(t, mem)
		h.checkDurable(t, l, mem)
	}
}

// checkDurable cuts the power after each of some small Writes. They reach into
// the next segment, and so lean on all that Open found.
func (h *history) checkDurable(t *testing.T, l *Log, mem *vfs.MemFS) {
	for range tiny.SegmentBytes/blockSize + 2 {
		h.recover(t, mem.CrashClone(vfs.CrashCloneCfg{}))
		h.durable.vote(l)
		must(t, flush(l))
		h.durable.writes++
		h.running = h.durable
	}
}

// After a failed sync Linux marks the pages clean, so a second sync alone would
// succeed and save nothing.
func TestOpenRepeatsWhatMayNotBeSynced(t *testing.T) {
	mem := vfs.NewMem()
	l := open(t, mem, Options{})
	var m model
	for range 2 {
		m.append(l, m.last()+1, 10)
		must(t, flush(l))
	}
	var rewritten, synced, folderSynced bool
	open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		rewritten = rewritten || op.Kind == errorfs.OpFileWriteAt && op.Offset == blockSize
		synced = synced || rewritten && op.Kind == errorfs.OpFileSyncData
		folderSynced = folderSynced || op.Kind == errorfs.OpOpenDir && op.Path == testDir
		return nil
	})), Options{})
	if !synced || !folderSynced {
		t.Fatalf("last Write rewritten and synced: %v; folder synced: %v", synced, folderSynced)
	}
}

// On a real disk I/O is direct, and the folder is tidied while Writes go on.
// Here the loop also stages and reads while they run.
func TestOnARealDisk(t *testing.T) {
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	var m model
	for range 5 {
		l, err := Open(vfs.Default, dir, tiny)
		must(t, err)
		for range 40 {
			m.vote(l)
			w, result := l.Take(), make(chan error)
			go func() { result <- w.Run() }()
			must(t, m.compare(l))
			m.change(l, rng.IntN)
			must(t, m.compare(l))
			must(t, <-result)
			l.Done(w)
			m.writes++
		}
		m.vote(l)
		must(t, flush(l))
		m.writes++
		must(t, l.Close())
	}
}
