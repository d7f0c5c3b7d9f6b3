package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

type fetchBudget struct {
	fetches int64
	short   bool
}

func (b *fetchBudget) AddFetches(n int64) int64 { b.fetches += n; return b.fetches }
func (b *fetchBudget) Short() bool              { return b.short }

// rebuildRate gives the MiB a second at which node 3 fetches a snapshot, beside so many others of its node.
func rebuildRate(t *testing.T, others int64, short bool) float64 {
	budget := &fetchBudget{others, short}
	g := newGroup(t, 1, 3, smallLog, func(cfg *replica.Config) { cfg.Fetches, cfg.FlushBytes = budget, 4<<20 })
	g.padding = 64 << 10
	g.leaveBehind(256)
	var first, last time.Duration
	sent := 0
	g.watch(func(_, _ uint32, m *replicapb.Message) bool {
		if n := len(m.GetChunk().GetData()); n > 0 {
			if sent == 0 {
				first = g.Now()
			}
			sent, last = sent+n, g.Now()
		}
		return false
	})
	g.start(3)
	g.await("the snapshot", func() bool { return g.procs[3].loads > 1 })
	g.settle()
	g.Run(replica.TickInterval)
	if sent < 8<<20 || sent > 24<<20 {
		t.Fatalf("%d bytes were sent for 16 MiB of writes", sent)
	}
	if left := budget.AddFetches(0); left != others {
		t.Errorf("%d have a share afterwards, and %d had before", left, others)
	}
	return float64(sent>>20) / (last - first).Seconds()
}

func TestANodesSnapshotsShareOneBudget(t *testing.T) {
	if rate := rebuildRate(t, 7, true); rate < 12 || rate > 20 {
		t.Errorf("one of eight came at %.0f MiB/s, and its share is 16", rate)
	}
	if rate := rebuildRate(t, 7, false); rate < 32 {
		t.Errorf("on a node with cores to spare it came at %.0f MiB/s", rate)
	}
	if rate := rebuildRate(t, 500, true); rate < 3 || rate > 5 {
		t.Errorf("one of hundreds came at %.0f MiB/s, and the least share is 4", rate)
	}
}
