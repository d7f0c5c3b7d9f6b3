package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// grow makes n Writes of one entry each. They share their data.
func grow(t failer, l *Log, n, size int) {
	data := make([]byte, size)
	for range n {
		l.Stage(nil, []*raftpb.Entry{{Index: new(l.last + 1), Term: new(uint64(1)), Data: data}})
		must(t, flush(l))
	}
}

func diskUse(t failer, l *Log) (bytes int64, newestFile uint64) {
	segments, err := l.disk.segments()
	must(t, err)
	for _, s := range segments {
		bytes, newestFile = bytes+s.Size, max(newestFile, s.File)
	}
	return bytes, newestFile
}

func TestCommitAloneGoesWithTheNextWrite(t *testing.T) {
	fs := vfs.NewMem()
	l := open(t, fs, Options{})
	l.Stage(&raftpb.HardState{Term: new(uint64(1))}, nil)
	grow(t, l, 1, 10)
	l.Stage(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}, nil)
	if l.Take() != nil {
		t.Fatal("moving Commit caused a Write")
	}
	grow(t, l, 1, 10)
	if hard := open(t, fs, Options{}).HardState(); hard.GetCommit() != 1 {
		t.Fatalf("recovered %v", hard)
	}
}

func TestWriteIsOneWriteAndOneSync(t *testing.T) {
	steps := 0
	l := open(t, beforeEachChange(vfs.NewMem(), func() error { steps++; return nil }), Options{})
	grow(t, l, 1, 10)
	steps = 0
	grow(t, l, 10, 10)
	if steps != 20 {
		t.Fatalf("10 Writes took %d operations", steps)
	}
}

func TestLargestEntries(t *testing.T) {
	fs := vfs.NewMem()
	l, m := open(t, fs, Options{}), model{writes: 1}
	m.append(l, 1, 8<<20, 0, 8<<20, 8<<20)
	must(t, flush(l))
	must(t, m.compare(l))
	must(t, m.compare(open(t, fs, Options{})))
}

func TestShortLogStaysSmallAndRecycles(t *testing.T) {
	l := open(t, vfs.NewMem(), Options{})
	for range 200 {
		grow(t, l, 10, 10)
		l.Truncate(l.last)
	}
	if bytes, newestFile := diskUse(t, l); bytes > 4*minSegmentBytes || newestFile > 3 {
		t.Fatalf("the log takes %d bytes, and has made %d files", bytes, newestFile)
	}
}

func TestTruncateFreesTheDisk(t *testing.T) {
	l := open(t, vfs.NewMem(), tiny)
	grow(t, l, 400, 10)
	if got := l.BytesAfter(200); got != 200*blockSize {
		t.Fatalf("200 small Writes are said to take %d bytes", got)
	}
	l.Truncate(400)
	must(t, flush(l))
	if bytes, _ := diskUse(t, l); bytes > (2+maxUnusedSegments)*tiny.SegmentBytes {
		t.Fatalf("an empty log takes %d bytes", bytes)
	}
}

func TestLongLogIsHeldAndReadInBoundedParts(t *testing.T) {
	const entrySize, entries = 1 << 20, 2 * maxVerifyBytes >> 20
	opts, reads := Options{SegmentBytes: 4 << 20}, 0
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads++
		}
		return nil
	}))
	l := open(t, fs, opts)
	grow(t, l, entries, entrySize)
	if len(l.tail)*entrySize > defaultCacheBytes {
		t.Fatalf("%d entries are still in memory", len(l.tail))
	}
	if _, err := l.Entries(entries-2, entries+1, math.MaxUint64); err != nil || reads > 0 {
		t.Fatalf("the newest entries took %d reads and gave %v", reads, err)
	}
	l = open(t, fs, opts)
	if reads > maxVerifyBytes/entrySize+3+2*int(opts.SegmentBytes)/windowBytes { // The head and the spare are read piece by piece.
		t.Fatalf("Open made %d reads", reads)
	}
	got, err := l.Entries(1, entries+1, math.MaxUint64)
	if err != nil || len(got) != maxReadBytes/entrySize {
		t.Fatalf("one call read %d entries and gave %v", len(got), err)
	}
}

func BenchmarkWrite(b *testing.B) {
	l, err := Open(vfs.Default, b.TempDir(), Options{})
	must(b, err)
	defer l.Close()
	for b.Loop() {
		grow(b, l, 1, 5000)
		if l.last%1000 == 0 {
			l.Truncate(l.last - 500)
		}
	}
}
