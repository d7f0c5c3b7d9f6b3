package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
