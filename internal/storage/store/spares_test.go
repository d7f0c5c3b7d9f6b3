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

func TestSparesKeepToTheStoresShare(t *testing.T) {
	t.Parallel()
	s := memory(t)
	for size := range maxSpareBytes {
		s.Put([]byte("key"), make([]byte, size))
	}
	s.Recycle()
	kept := 0
	for steps, free := range s.spares.free {
		kept += len(free) * steps * spareStep
	}
	if kept > s.share()/sparesShare {
		t.Errorf("%d bytes are kept, with a share of %d", kept, s.share())
	}
}
