//go:build open

package hosting

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/storage/witness"
)

// A kill from outside leaves the same record as an entry that kills, so the node cannot tell them apart by that alone.
func TestTwoKillsWithinASoundEntryBeginNoQuarantine(t *testing.T) {
	h, progress := new(Hosted), new(witness.Progress)
	h.cfg.Progress, h.cfg.Replica.FS = progress, vfs.NewMem()
	h.layout.Store(new(api.Layout))
	progress.NoteBoot(0)
	for kills := 1; kills <= 2; kills++ {
		progress.Begin(1, 7)
		if q, err := h.findQuarantine(); q != nil || err != nil {
			t.Fatalf("after %d kills, the quarantine is %v, with the error %v", kills, q, err)
		}
	}
}
