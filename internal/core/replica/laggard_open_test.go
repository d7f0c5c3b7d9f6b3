//go:build open

package replica_test

import (
	"testing"
	"time"
)

// Only the laggard can be elected, and Raft does not let it stand before it has applied the tables.
func TestAGroupServesAfterAPowerCutThatLeavesTheBestLogWithUnappliedTables(t *testing.T) {
	g := newGroup(t, 1, 3, repeatable)
	g.write(1)
	g.settle()
	g.procs[3].holdReads, g.padding = true, 64<<10
	g.write(64)
	g.place(1, 4, 3)
	g.await("the move", func() bool { return g.status(1).Placed == g.told[1].Version })
	g.write(1)
	g.Net.Isolate(4)
	g.Node(1).StallDisk(patience)
	g.procs[1].Do(g.procs[1].propose)
	g.Run(100 * time.Millisecond)
	g.powerCut(g.running()...)
	g.Node(1).StallDisk(0)
	g.Net.Heal()
	g.start(1, 3, 4)
	g.procs[3].holdReads = true
	g.awaitLeader(1, 4)
}
