package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRunsThatPassThroughTheCachePushOutNoSmallRow(t *testing.T) {
	const budget, small = 1 << 20, 500
	s, err := Open(vfs.NewMem(), dir, Options{RowCache: NewRowCache(budget), ReadAtRandom: []byte{runsTable}})
	succeed(t, err)
	defer s.Close()
	truck := func(n int) []byte { return append([]byte{runsTable + 1}, numbered(n)...) }
	readTrucks := func() {
		for n := range small {
			s.Get(truck(n))
		}
	}
	for n := range small {
		s.Put(truck(n), []byte("free"))
	}
	mustFlush(t, s)
	readTrucks()
	readTrucks()
	for n := range 8 * budget / 1000 {
		s.Put(runKey(n), make([]byte, 1000))
		s.Keep(runKey(n))
	}
	mustFlush(t, s)
	before := s.ReadTime()
	if readTrucks(); s.ReadTime() != before {
		t.Error("the loop has read the files")
	}
}
