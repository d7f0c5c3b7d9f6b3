package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// newGroupWithLaggard has a follower that has logged and acknowledged 4 MiB, and applies none of that while its reads are held.
func newGroupWithLaggard(t *testing.T) (g *group, laggard uint32) {
	g = newGroup(t, 1, 3, repeatable)
	g.write(1)
	g.settle()
	laggard = g.others(g.awaitLeader(g.ids...))[0]
	g.procs[laggard].holdReads, g.padding = true, 64<<10
	g.write(64)
	g.Run(time.Second)
	g.padding = 200
	if s := g.status(laggard); s.Commit < s.Applied+64 {
		t.Fatalf("the follower does not lag: %+v", s)
	}
	return g, laggard
}

// writeAfterAnOutage starts all nodes again. The laggard is as slow as before.
func writeAfterAnOutage(g *group, laggard uint32) {
	g.t.Helper()
	g.start(g.ids...)
	g.procs[laggard].holdReads = true
	if !g.RunUntil(patience, func() bool { return g.leading(g.others(laggard)...) != 0 }) {
		g.t.Fatalf("two sound replicas have had no leader for %v, while the third applies its log", patience)
	}
	g.write(1)
}

func requireNoReadsOfTheLog(g *group, id uint32) {
	g.t.Helper()
	g.Run(5 * time.Second) // A first campaign may read it.
	reads := 0
	g.procs[id].OnDisk(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") {
			reads++
		}
		return nil
	})
	if g.Run(20 * time.Second); reads > 0 {
		g.t.Fatalf("a follower that has applied nothing has read from its log %d times in 20 s", reads)
	}
}

func TestAGroupServesAfterAKillOfAllWhileAFollowerAppliesItsLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	g.kill(g.ids...)
	writeAfterAnOutage(g, laggard)
}

func TestALaggardWithALeaderDoesNotRereadItsLog(t *testing.T) {
	requireNoReadsOfTheLog(newGroupWithLaggard(t))
}
