//go:build open

package store

import (
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestDeletingSomeSmallScatteredValuesNeedsLittleRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newSmallDisk(math.MaxInt32)
		s, turns := scatter(t, fs)
		defer s.Close()
		for i, key := range slices.Sorted(maps.Keys(contents(s))) {
			if i%3 == 0 {
				s.Delete([]byte(key))
			}
		}
		mustFlush(t, s)
		used := fs.size.Load() - fs.free()
		fs.size.Store(used * 5 / 4)
		s.KeepFree(used)
		s.SetCramped(true)
		turns.giveBack()
		if idle(s, 10*time.Minute); fs.free() < used*2/5 {
			t.Errorf("a third of %d bytes is deleted, and %d are free", used, fs.free())
		}
	})
}
