package raftlog

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// readMeter notes the largest read.
type readMeter struct {
	vfs.FS
	largest int
}

type meteredFile struct {
	vfs.File
	meter *readMeter
}

func (m *readMeter) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(name, opts...)
	return meteredFile{file, m}, err
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.meter.largest = max(f.meter.largest, len(p))
	return f.File.ReadAt(p, offset)
}

// All of a node's replicas open at once.
func TestOpeningAndScrubbingHoldNoWholeSegment(t *testing.T) {
	t.Parallel()
	fs := &readMeter{FS: vfs.NewMem()}
	log, err := Open(fs, "/log", Options{})
	must(t, err)
	const entries = 100
	for i := range uint64(entries) {
		log.Stage(nil, []*raftpb.Entry{{Index: new(i + 1), Term: new(uint64(1)), Data: make([]byte, 100_000)}})
		must(t, flush(log))
	}
	must(t, log.Close())
	log, err = Open(fs, "/log", Options{})
	must(t, err)
	for _, part := range log.Parts() {
		must(t, part.Check(fs))
	}
	must(t, log.Close())
	if log.last != entries || fs.largest > 512<<10 {
		t.Fatalf("it found %d entries, and read %d bytes at once", log.last, fs.largest)
	}
}

func TestSegmentsThatAFullDiskCutShortDoNotPileUp(t *testing.T) {
	t.Parallel()
	full := false
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	for range 5 {
		full = false
		log := open(t, fs, Options{})
		log.Stage(nil, []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1))}})
		if full = true; flush(log) == nil {
			t.Fatal("the write succeeded")
		}
	}
	if segments, err := (folder{fs, "log"}).segments(); err != nil || len(segments) > 1 {
		t.Fatalf("there are %v: %v", segments, err)
	}
}
