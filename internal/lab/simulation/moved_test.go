package simulation

import (
	"slices"
	"testing"
	"time"
)

// One node's disk is from before a move. All that it knows of answer its roll call: one has missed the latest writes, and one
// has left but still has its folder. Only the newcomer has those writes, and it is down.
func TestAnOldDiskFromBeforeAMoveBreaksNoPromise(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		id, order := n.layout.DataPartitions()[0].Id, n.candidates()
		old, lagging, leaver, newcomer := order[0], order[1], order[2], order[3]
		n.place(n.layout.Partition(id), []uint32{old, lagging, leaver})
		n.awaitWishes()
		backup := n.Node(old).CopyDisk()

		n.directoryBack = n.Now() + patience // so that the move is not declared over
		nodes := []uint32{old, lagging, newcomer}
		n.place(n.layout.Partition(id), nodes)
		n.runWhile(func() string {
			if slices.ContainsFunc(nodes, func(node uint32) bool {
				h := n.replica(node, id)
				return h == nil || h.partition.Status().Placed < n.layout.Partition(id).Placed
			}) {
				return "the move"
			}
			return ""
		})
		n.keepDown(lagging)
		n.Run(time.Second)
		n.awaitCommits(id)
		n.keepDown(newcomer)
		n.Node(old).SwapDisk(backup)
		n.Node(old).PowerCut()
		n.start(old)
		n.revive(lagging)
		n.Run(longestFault)
		n.revive(newcomer)
		n.directoryBack = 0
	})
}
