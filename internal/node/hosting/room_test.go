package hosting

import (
	"testing"

	"keelson.dev/keelson/internal/node/folder"
)

func TestOnlyASnapshotThatCannotFitIsDeclined(t *testing.T) {
	// The ballast may hold 64 MiB besides.
	most := diskLimits(folder.Space{Total: 600 << 20, Free: 338 << 20}, 2, 88<<20, 88<<20).Snapshot
	if most != (338+64)<<20 {
		t.Errorf("a snapshot may have %d MiB", most>>20)
	}
}
