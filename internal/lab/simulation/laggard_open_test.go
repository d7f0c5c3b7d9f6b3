//go:build open

package simulation

import (
	"testing"
	"time"
)

// The laggard has no replica of the new half until it has applied the fork, and so cannot report for it.
func TestANewHalfServesAfterAPowerCutBesideALaggard(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		n.makeLaggard(without(n.candidates(), n.leader(1).s.id)[0])
		p := n.layout.Partition(1)
		n.splitAt(p, p.SlotEnd-1)
		child := uint32(3)
		n.require(n.RunUntil(patience, func() bool { return n.layout.Partition(child) != nil && n.leader(child) != nil }), progress, "no split")
		n.Run(time.Second)
		for _, id := range n.serverIDs() {
			n.Node(id).PowerCut()
		}
		n.start(n.serverIDs()...)
		n.require(n.RunUntil(10*time.Second, func() bool { return n.leader(child) != nil }), progress, "a sound majority waits for node %d", n.laggard)
		n.laggard = 0
	})
}
