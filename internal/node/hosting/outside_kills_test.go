package hosting

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/storage/witness"
)

func TestTwoKillsWithinASoundEntryBeginNoQuarantine(t *testing.T) {
	h, progress := new(Hosted), new(witness.Progress)
	h.cfg.Progress, h.cfg.Replica.FS = progress, vfs.NewMem()
	h.cfg.WasKilled, h.cfg.KilledFromOutside = true, true
	h.layout.Store(new(api.Layout))
	progress.NoteBoot(0)
	for kills := 1; kills <= deathsOnAppliedEntry; kills++ {
		progress.Begin(1, 7)
		if q, err := h.findQuarantine(); (q != nil) != (kills == deathsOnAppliedEntry) || err != nil {
			t.Fatalf("after %d kills, the quarantine is %v, with the error %v", kills, q, err)
		}
	}
}
