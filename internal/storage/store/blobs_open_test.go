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
