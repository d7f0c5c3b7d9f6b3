//go:build open

package replica_test

import (
	"testing"
	"time"
)

// Nodes 1 and 2 go on after a vouch. Then node 2 gets an older disk, and goes on with node 3 after another, with clocks that have been set back.
func TestWritesAfterASecondVouchAreKeptThoughTheClocksWereSetBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	backup := g.Node(2).CopyDisk()
	g.powerCut(1, 2, 3)
	g.start(1, 2)
	g.Run(5 * time.Second)
	g.vouch(1, 2)
	g.write(5)

	g.givenUp = map[uint32]uint64{1: g.status(1).Member}
	g.kill(1, 2)
	g.Node(2).SwapDisk(backup)
	g.powerCut(2)
	g.history, g.acked = g.history[:5], 5
	g.Node(2).Skew, g.Node(3).Skew = -time.Hour, -time.Hour
	g.start(2, 3)
	g.Run(5 * time.Second)
	g.vouch(2, 3)
	g.write(5)

	g.start(1)
	g.Run(10 * time.Second)
	g.write(1)
	g.settle()
}
