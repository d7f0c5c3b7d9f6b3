package simulation

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

// A group of one moves to three other nodes, and its voter loses its power and its links just as one of them has got a vote.
func TestAGroupThatLeavesItsOnlyVoterBreaksNoPromise(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		id := n.layout.DataPartitions()[0].Id
		for range 6 {
			nodes := n.candidates()
			lone := nodes[0]
			n.place(n.layout.Partition(id), nodes[:1])
			n.awaitWishes()
			n.place(n.layout.Partition(id), nodes[1:4])
			votes := func(node uint32) bool {
				h := n.replica(node, id)
				return h != nil && slices.ContainsFunc(h.partition.Status().Members, func(m replica.Member) bool { return m.Node == node && !m.Learner })
			}
			grown := n.RunUntil(patience, func() bool { return slices.ContainsFunc(nodes[1:], votes) })
			n.require(grown, progress, "partition %d has not got a second voter", id)
			n.Run(n.upTo(2 * time.Millisecond))
			n.isolate(lone)
			n.cutPower(lone)
			n.Run(n.undoneBy - n.Now())
			n.awaitWishes()
		}
	})
}
