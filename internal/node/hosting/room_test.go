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

// Six nodes with 18 partitions of three copies have nine replicas each, and some have the directory's too.
func TestLogsLeaveASmallDiskToTheState(t *testing.T) {
	const disk, replicas, wanted = 8 << 30, 10, 640 << 20
	for _, busy := range []int{1, 3, replicas} {
		logs, all := make([]int64, replicas), int64(0)
		for state := int64(0); state <= 6<<30; state += 16 << 20 {
			for i := range busy { // Each keeps all that it may.
				space := folder.Space{Total: disk, Free: disk - state - all}
				kept := min(wanted, diskLimits(space, replicas, all, logs[i]).KeepLog)
				all, logs[i] = all+kept-logs[i], kept
			}
			space := folder.Space{Total: disk, Free: disk - state - all}
			if state > 1<<30 && all > disk/4 || space.IsShort() || logs[0] < 32<<20 {
				t.Fatalf("with %d MiB of state, %d busy logs have %d MiB, and the first %d", state>>20, busy, all>>20, logs[0]>>20)
			}
		}
	}
}
