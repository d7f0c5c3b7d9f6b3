package simulation

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

var stories = flag.Uint64("stories", 2, "how many seeds, from the first, each test that calls playStory plays")

// playStory has every promise checked across faults that random seeds seldom line up. Each partition is on all the nodes.
func playStory(t *testing.T, nodes int, story func(n *nemesis), prepare ...func(*virtual.Node)) {
	playStorySeeds(t, *stories, nodes, story, prepare...)
}

func playStorySeeds(t *testing.T, count uint64, nodes int, story func(n *nemesis), prepare ...func(*virtual.Node)) {
	for seed := *first; seed < *first+count; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		log := io.Discard
		if *stories == 1 {
			log = os.Stdout
		}
		s := shape{nodes: nodes, partitions: 2, replicas: nodes, sizes: []int{nodes}, flushBytes: 128 << 10, wander: 0.2}
		s.keepLogBytes = []int64{1, 640 << 20}[seed%2]
		w := newWorld(seed)
		for _, id := range idsFrom(1, maxServers) {
			for _, f := range prepare {
				f(w.Node(id))
			}
		}
		c := newCluster(w, s, log)
		err := c.play(func() {
			c.runWhile(c.unwell)
			c.startLoad()
			n := newNemesis(c)
			n.runController()
			n.Run(n.upTo(2 * time.Second))
			story(n)
			n.Run(max(n.undoneBy-n.Now(), 0))
			n.awaitWishes()
			c.windDown()
			c.audit()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// keepDown ends a node's process until revive.
func (n *nemesis) keepDown(id uint32) {
	n.down[id] = true
	n.Node(id).Kill()
}

func (n *nemesis) revive(id uint32) {
	delete(n.down, id)
	n.start(id)
}

// awaitCommits returns once each of the partitions has answered from a later index than any so far.
func (n *nemesis) awaitCommits(partitions ...uint32) {
	for _, id := range partitions {
		before := n.groups[id].committed
		n.runWhile(func() string {
			if n.groups[id].committed == before {
				return fmt.Sprint("a commit in partition ", id)
			}
			return ""
		})
	}
}

// splitInUse splits a partition that has two routes, and leaves one in each half.
func (n *nemesis) splitInUse() (parent, child uint32) {
	routes := n.routes[2*(len(n.groups)-n.partitions):]
	at := max(api.RouteSlot(namespace, routes[0]), api.RouteSlot(namespace, routes[1]))
	p := n.layout.Owner(at)
	return p.Id, n.splitAt(p, at)
}

func (n *nemesis) awaitFork(id, parent uint32) {
	forking := n.RunUntil(patience, func() bool { return n.replica(id, parent).partition.Forking() })
	n.require(forking, progress, "node %d has not forked partition %d", id, parent)
}

// One node dies. Another is killed as it founds the new half, or is away and may pass the fork by snapshot.
func TestKillsAtAForkLeaveBothHalvesToAMajority(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		order := n.candidates()
		killed, dead := order[0], order[1]
		n.maxMessages = 650_000 // about five times what a seed needs
		parent, child := n.splitInUse()
		n.awaitFork(killed, parent)
		n.Run(n.upTo(time.Millisecond))
		n.Node(killed).Kill()
		n.keepDown(dead)
		n.start(killed)
		n.awaitCommits(parent, child)
		n.revive(dead)

		n.runWhile(n.unwell)
		n.keepDown(killed)
		n.Run(11 * time.Second) // until no log is kept for it
		parent, child = n.splitInUse()
		n.awaitCommits(child)
		n.Run(2 * time.Second)
		n.keepDown(dead)
		n.revive(killed)
		n.awaitCommits(parent, child)
		n.revive(dead)
	})
}

func TestAMemberThatIsFoundedTwiceBreaksNoPromise(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		order := n.candidates()
		parent, child := n.splitInUse()
		n.foundTwice(parent, child, order[0], order[1], order[2])
	})
}

// If the parent logs anything just after the fork, the old disk is noticed there, and the child is not put to the test.
// So here the disk is a follower's, and no client is heard until the fork.
func TestAFollowerThatFoundsAMemberTwiceBreaksNoPromise(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		n.Net.Drop = func(from, _ uint32, _ any) bool { return from > maxServers }
		parent, child := n.splitInUse()
		n.require(n.RunUntil(patience, func() bool { return n.leader(parent) != nil }), progress, "partition %d has no leader", parent)
		order := n.candidates()
		old := without(order, n.leader(parent).s.id)[0]
		others := without(order, old)
		n.foundTwice(parent, child, old, others[0], others[1])
	})
}

// foundTwice puts a disk back to the moment of the fork, when its parent has acknowledged nothing since. Its child has, with one other node, which then dies.
func (n *nemesis) foundTwice(parent, child, old, knowing, ignorant uint32) {
	n.awaitFork(old, parent)
	backup := n.Node(old).CopyDisk()
	n.Net.Drop = func(from, to uint32, message any) bool {
		e, ok := message.(virtual.Envelope)
		return ok && e.Group == parent && (from == old || to == old)
	}
	n.runWhile(func() string { return n.ailing(n.layout.Partition(child)) })
	n.Run(n.upTo(time.Second))
	n.keepDown(ignorant)
	n.awaitCommits(child, child)
	n.keepDown(knowing)
	n.Node(old).SwapDisk(backup)
	n.Net.Drop = nil
	n.start(old)
	n.revive(ignorant)
	n.Run(5 * time.Second)
	n.revive(knowing)
}

// The newest writes are on two nodes. All lose power, and one of the two comes back with another history. The other is late.
func TestANodeWithAnotherHistoryCountsAsEmpty(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		playStory(t, nodes, func(n *nemesis) {
			order := n.candidates()
			stray, knowing, ignorant := order[0], order[1], order[nodes/2+1:]
			old := order[2 : nodes/2+1] // Of five, one more has those writes, and forgets them.
			backup := n.Node(order[2]).CopyDisk()
			for _, id := range ignorant {
				n.keepDown(id)
			}
			n.awaitCommits(1, 2, 1, 2)
			for _, id := range old {
				n.Node(id).SwapDisk(backup)
			}
			for _, id := range order {
				n.Node(id).PowerCut()
			}
			n.Node(stray).SwapDisk(nil)
			n.down[stray], n.stray = true, stray
			for _, id := range order[2:] {
				n.revive(id)
			}
			n.Run(5 * time.Second)
			n.start(knowing)
			n.awaitCommits(1, 2)

			n.cutPower(knowing)
			n.awaitCommits(1, 2)
			n.revive(stray)
			n.Run(n.upTo(3 * time.Second)) // The word of its other history lapses late.
			n.stray = 0
		})
	}
}

// One node of five is dead, and the others reboot in turn. One of them comes back with an old disk, or on another machine.
func TestRebootsBesideADeadNodeStopNoGroupOfFive(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		order := n.candidates()
		dead, frail := order[0], order[1]
		backup := n.Node(frail).CopyDisk()
		n.keepDown(dead)
		for range 5 {
			id := pick(n.cluster, order[1:])
			switch n.Run(n.upTo(time.Second)); {
			case id != frail:
				n.Node(id).PowerCut()
			case n.Chance(0.5):
				n.Node(id).SwapDisk(backup)
			default:
				goBack := n.Node(id).Relocate()
				n.start(id)
				n.awaitServing(id)
				goBack()
			}
			n.start(id)
			n.awaitServing(id)
			n.awaitCommits(1, 2)
		}
		n.revive(dead)
	})
}

// awaitServing also waits until no member that the node has replaced is left.
func (n *nemesis) awaitServing(id uint32) {
	n.runWhile(func() string {
		for _, p := range n.layout.DataPartitions() {
			if h := n.replica(id, p.Id); h == nil || !h.partition.Serving() || len(h.partition.Status().Members) != len(p.Nodes) {
				return fmt.Sprintf("node %d to serve partition %d", id, p.Id)
			}
		}
		return ""
	})
}

// A leader is frozen, and three others write. One of them forgets that and two die. Then the old leader wakes.
func TestADeposedLeaderReadmitsNobody(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		n.maxMessages = 750_000 // about five times what a seed needs
		deposed := n.leader(1).s
		order := without(n.candidates(), deposed.id)
		old, ignorant, knowing := order[0], order[1], order[2:]
		backup := n.Node(old).CopyDisk()
		logged := n.replica(deposed.id, 1).partition.Status().LastIndex
		deposed.Pause()
		n.Net.Isolate(deposed.id)
		n.keepDown(ignorant)
		n.Run(2 * time.Second)
		n.awaitCommits(1, 1)
		for _, id := range knowing {
			n.keepDown(id)
		}
		n.Node(old).SwapDisk(backup)
		n.Node(old).PowerCut()
		n.start(old)
		n.revive(ignorant)
		n.Run(3 * time.Second)
		n.Net.Heal()
		deposed.Resume()
		n.Run(5 * time.Second)
		// Once two histories meet, the storm of messages between them would hide the loss.
		commit := n.replica(deposed.id, 1).partition.Status().Commit
		n.require(commit <= logged, oldDisks, "the deposed leader has committed entries %d to %d, in place of acknowledged writes", logged+1, commit)
		for _, id := range knowing {
			n.revive(id)
		}
	})
}
