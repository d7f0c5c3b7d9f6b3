//go:build open

package store

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeletingHalfOfTheLargeValuesGivesRoomBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, vfs.NewMem(), dir)
		defer s.Close()
		value, random := make([]byte, 50_000), rand.NewChaCha8([32]byte{})
		for i := range byte(200) {
			_, _ = random.Read(value) // never fails
			if s.Put([]byte{1, i}, value); i%20 == 19 {
				mustFlush(t, s)
			}
		}
		for i := range byte(100) {
			s.Delete([]byte{1, 2 * i})
		}
		mustFlush(t, s)
		time.Sleep(time.Hour)
		if s.disk.measure(); s.Bytes() > uint64(150*len(value)) {
			t.Errorf("an hour after the deletes, 100 values of %d bytes take %d", len(value), s.Bytes())
		}
	})
}

// An iterator keeps a block of each blob file that it has lately read, and stays open until a flush ends. So the first case is a control.
func TestLargeValuesThatWereReadLeaveTheMemory(t *testing.T) {
	const values, valueBytes = 5, 1 << 20
	for _, then := range []string{"a flush", "nothing"} {
		t.Run("then "+then, func(t *testing.T) {
			s, _ := counted(t, 256<<10)
			for i := range values {
				s.Put(numbered(i), incompressible(valueBytes))
				mustFlush(t, s)
			}
			liveHeap() // It takes two cycles to empty the pools.
			before := liveHeap()
			for i := range values {
				s.Get(numbered(i))
			}
			if then == "a flush" {
				s.Put(numbered(values), nil)
				mustFlush(t, s)
			}
			liveHeap()
			if held := liveHeap() - before; held > 2*valueBytes {
				t.Errorf("a store with a block cache of 256 KiB holds %d KiB more for what it has read", held>>10)
			}
		})
	}
}
