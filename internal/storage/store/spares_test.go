package store

import "testing"

func TestReplacedLargeRowsAreNotKeptUntilRecycle(t *testing.T) {
	s := NewMemory()
	defer s.Close()
	for range 100 {
		s.Put([]byte("key"), make([]byte, 2*maxSpareBytes))
	}
	if kept := len(s.spares.retired); kept > 0 {
		t.Errorf("%d copies of the row are kept", kept)
	}
}
