package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRowsThatAreReadAheadComeFromMemoryAndAreNeverStale(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{Repeatable: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const index, due, later = 2, 10, 20
	old, fresh := bytes.Repeat([]byte{1}, 2*maxReadRow), bytes.Repeat([]byte{2}, 2*maxReadRow)
	for n := range later {
		s.Put(slices.Concat([]byte{index, byte(n)}, numbered(n)), nil)
		if n > 0 { // The first is on the index and does not exist.
			s.Put(numbered(n), old)
		}
	}
	mustFlush(t, s)
	s.ReadAhead(func() Upcoming { return Upcoming{From: []byte{index, 0}, To: []byte{index, due}, Prefix: 2} })
	mustFlush(t, s)
	s.ReadAhead(nil)
	// These are written before any read, which would also tell later flushes that the cache has rows of the table.
	s.Put(numbered(1), fresh)
	s.Delete(numbered(2))
	mustFlush(t, s)

	if _, ok := s.Get(numbered(0)); ok {
		t.Error("a row that does not exist was found")
	}
	for n := 3; n < due; n++ {
		if got, _ := s.Get(numbered(n)); !bytes.Equal(got, old) || s.tables[1].files.points != nil {
			t.Fatalf("row %d has %d bytes, or was read from disk", n, len(got))
		}
	}
	if s.Get(numbered(due)); s.tables[1].files.points == nil {
		t.Error("a row beyond the range was read ahead")
	}
	if got, _ := s.Get(numbered(1)); !bytes.Equal(got, fresh) {
		t.Error("a row that was replaced has its old value")
	}
	if _, ok := s.Get(numbered(2)); ok {
		t.Error("a row that was deleted was found")
	}
}
