package hosting

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/witness"
)

func TestAnEntryThatWasAppliedBeforeTakesMoreDeathsToQuarantine(t *testing.T) {
	for index, want := range map[uint64]int{7: deathsOnAppliedEntry, 8: deathsBeforeQuarantine} {
		h, progress := new(Hosted), new(witness.Progress)
		h.cfg.Progress, h.cfg.Replica.FS = progress, vfs.NewMem()
		h.layout.Store(new(api.Layout))
		progress.Begin(1, 7)
		progress.End()
		for deaths := 1; deaths <= want; deaths++ {
			progress.Begin(1, index)
			if q, err := h.findQuarantine(); err != nil || (q != nil) != (deaths == want) {
				t.Errorf("after %d deaths on entry %d, the quarantine is %v, with the error %v", deaths, index, q, err)
			}
		}
	}
}
