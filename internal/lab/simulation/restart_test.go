package simulation

import (
	"testing"
	"time"
)

// The benchmark's rolling restart waits long for each node, since real time measures the machine too. Here the time is virtual.
func TestARestartedNodeSoonServesAgain(t *testing.T) {
	const soon = 3 * time.Second
	playStory(t, 3, func(n *nemesis) {
		for _, id := range n.candidates() {
			n.handOver(id)
			n.Run(100 * time.Millisecond)
			n.keepDown(id)
			n.Run(500 * time.Millisecond)
			began, committed := n.Now(), map[uint32]uint64{1: n.groups[1].committed, 2: n.groups[2].committed}
			n.revive(id)
			n.runWhile(func() string {
				for p, index := range committed {
					if h := n.replica(id, p); h == nil || h.partition.Applied() < index {
						return "the node to catch up"
					}
				}
				return n.unwell()
			})
			n.require(n.Now()-began <= soon, progress, "node %d took %v to catch up, and had %v", id, n.Now()-began, soon)
		}
	})
}
