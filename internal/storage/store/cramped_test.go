package store

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnANearlyFullDiskAFewDeletedRowsSoonGiveTheirRoomBack(t *testing.T) {
	t.Parallel()
	for _, crampedFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const count, size = 300, 1000
			s, err := Open(vfs.NewMem(), dir, Options{MinSegmentBytes: 1})
			succeed(t, err)
			defer s.Close()
			want := rows{}
			for n := range count {
				want[string(recordKey("a", n))] = string(noise(n, size))
				s.Append(recordKey("a", n), noise(n, size), 1)
			}
			mustFlush(t, s)
			s.SetCramped(crampedFirst)
			for n := range count / 3 {
				s.Delete(recordKey("a", n))
				delete(want, string(recordKey("a", n)))
			}
			mustFlush(t, s)
			if !crampedFirst {
				if time.Sleep(5 * defaultTidyAfter); s.disk.historyBytes.Load() < count*size {
					t.Error("with room on the disk, a file that is mostly alive was rewritten")
				}
				s.SetCramped(true)
			}
			time.Sleep(2 * crampedTidyAfter)
			if kept := s.disk.historyBytes.Load(); kept > count*size*3/4 || !maps.Equal(contents(s), want) {
				t.Errorf("%d records take %d bytes, and %d can be read", len(want), kept, len(contents(s)))
			}
		})
	}
}
