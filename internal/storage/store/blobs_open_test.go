//go:build open

package store

import "testing"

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
