package simulation

import (
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
)

// makeLaggard leaves a follower of the first partition with megabytes of log that it cannot apply, until n.laggard is cleared.
func (n *nemesis) makeLaggard(id uint32) {
	n.laggard = id
	written := 0
	n.clients[firstUserID].work(func(t *task) {
		for ; written < 12; written++ {
			put := &api.Put{Key: largeKey(n.routes[0]), Value: make([]byte, api.MaxValueBytes/2)}
			t.do(command(&api.Effect{Kind: &api.Effect_Put{Put: put}}))
		}
	})
	n.require(n.RunUntil(patience, func() bool { return written == 12 }), progress, "large values cannot be written")
	n.awaitCommits(1, 1)
}

// restartBesideLaggard cuts the power of all. The others must serve while the laggard still has its log to apply.
func (n *nemesis) restartBesideLaggard() {
	for _, id := range n.serverIDs() {
		n.Node(id).PowerCut()
		n.Node(id).StallDisk(0)
	}
	n.Net.Heal()
	n.start(n.serverIDs()...)
	n.require(n.RunUntil(10*time.Second, func() bool { return n.leader(1) != nil }), progress, "a sound majority waits for node %d", n.laggard)
	n.awaitCommits(1)
	s := n.replica(n.laggard, 1).partition.Status()
	n.require(s.Applied < s.Commit && !s.Serving, progress, "node %d has caught up, which spoils the story", n.laggard)
	n.laggard = 0
}

func TestAMajorityServesAfterAPowerCutBesideALaggard(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		n.makeLaggard(without(n.candidates(), n.leader(1).s.id)[0])
		n.restartBesideLaggard()
	})
}

// The others are in doubt, and help to elect no shorter log. So the laggard must win, and hand over.
func TestAMajorityServesAfterAPowerCutThatLeavesALaggardTheBestLog(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		leader := n.leader(1).s.id
		followers := without(n.candidates(), leader)
		n.makeLaggard(followers[0])
		n.Net.Isolate(followers[1])
		n.Node(leader).StallDisk(patience)
		last := n.replica(leader, 1).partition.Status().LastIndex
		n.RunUntil(time.Second, func() bool { return n.replica(n.laggard, 1).partition.Status().LastIndex > last })
		n.Run(50 * time.Millisecond)
		n.restartBesideLaggard()
	})
}

// One node's disk is from before a move, which the node that has left has slept through. The laggard has logged that move and not
// applied it, and has missed the latest writes. Only the newcomer has those, and it is down.
func TestAMoveThatOnlyALaggardsLogShowsBreaksNoPromise(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		order := n.candidates()
		old, laggard, leaver, newcomer := order[0], order[1], order[2], order[3]
		n.place(n.layout.Partition(1), []uint32{old, laggard, leaver})
		n.awaitWishes()
		backup := n.Node(old).CopyDisk()
		n.makeLaggard(laggard)

		n.directoryBack = n.Now() + patience // so that the move is not declared over
		n.keepDown(leaver)
		n.place(n.layout.Partition(1), []uint32{old, laggard, newcomer})
		n.runWhile(func() string {
			if slices.ContainsFunc([]uint32{old, newcomer}, func(node uint32) bool {
				h := n.replica(node, 1)
				return h == nil || h.partition.Status().Placed < n.layout.Partition(1).Placed
			}) {
				return "the move"
			}
			return ""
		})
		n.awaitCommits(1, 1)
		n.Run(time.Second)
		n.keepDown(laggard)
		n.awaitCommits(1, 1, 1)
		n.keepDown(newcomer)
		n.Node(old).SwapDisk(backup)
		n.Node(old).PowerCut()
		n.start(old)
		n.revive(leaver)
		n.revive(laggard)
		n.Run(2 * time.Second)
		n.laggard = 0
		n.Run(longestFault)
		n.require(n.leader(1) == nil, oldDisks, "partition 1 goes on without its latest writes")
		n.revive(newcomer)
		n.directoryBack = 0
	})
}

func TestAStalledNodesLeadsAreShared(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		stalled := n.leader(1).s.id
		n.runWhile(func() string {
			if h := n.leader(2); h == nil || h.s.id != stalled {
				h.touch(func(p *partition.Partition) { p.HandOverTo(stalled) })
				return "one node to lead both partitions"
			}
			return ""
		})
		n.awaitCommits(1, 2)
		n.Node(stalled).StallDisk(patience)
		n.runWhile(func() string {
			if a, b := n.leader(1), n.leader(2); a == nil || b == nil || a.s.id == stalled || b.s.id == stalled {
				return "the hand-overs"
			}
			return ""
		})
		n.require(n.leader(1).s != n.leader(2).s, progress, "node %d has got both leads", n.leader(1).s.id)
		n.Node(stalled).StallDisk(0)
	})
}
