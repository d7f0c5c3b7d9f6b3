package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A member that was silent at a vouch applies its own history again when it starts, and shares the digests of that.
// With one of these numbers of writes, the new history has a comparison at the same index.
func TestStatesOfTwoHistoriesAreNotCompared(t *testing.T) {
	met := false
	for lost := 1; lost <= 6; lost++ {
		g := newGroup(t, 1, 3)
		shared := map[uint32]map[uint64]bool{1: {}, 2: {}, 3: {}}
		g.watch(func(from, _ uint32, m *replicapb.Message) bool {
			if m.Digest != nil {
				shared[from][m.Digest.Index] = true
			}
			return false
		})
		g.write(1)
		g.settle()
		g.powerCut(3)
		backup, before := g.Node(2).CopyDisk(), len(g.history)
		g.write(lost)
		g.Run(6 * time.Second)
		g.write(1)
		g.Run(time.Second)
		g.kill(1, 2)
		g.Run(time.Second)
		g.givenUp = map[uint32]uint64{1: 1<<32 | 1}
		g.Node(2).SwapDisk(backup)
		g.powerCut(2)
		g.history, g.acked = g.history[:before], before
		g.start(2, 3)
		g.Run(5 * time.Second)
		clear(shared[2])
		g.vouch(2, 3)
		g.write(1)
		g.Run(6 * time.Second)

		clear(shared[1])
		g.start(1)
		var report string
		g.RunUntil(10*time.Second, func() bool {
			report = g.status(1).Mismatch + g.status(2).Mismatch + g.status(3).Mismatch
			return report != ""
		})
		if report != "" {
			t.Fatalf("with %d lost writes: %s", lost, report)
		}
		for index := range shared[1] {
			met = met || shared[2][index]
		}
		g.kill(g.running()...)
	}
	if !met {
		t.Error("the two histories never had a comparison at the same index")
	}
}
