package simulation

import (
	"io"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

// A leader is frozen, and the others readmit a node on another machine. That goes back to its first folder, and hears only the old leader wake.
func TestAWokenLeaderLetsNoLeftBehindFolderServe(t *testing.T) {
	playStory(t, 5, func(n *nemesis) {
		deposed := n.leader(1).s
		moved := without(n.candidates(), deposed.id)[0]
		deposed.Pause()
		n.Net.Isolate(deposed.id)
		goBack := n.Node(moved).Relocate()
		n.start(moved)
		n.awaitServing(moved)
		n.awaitCommits(1, 1)
		goBack()
		n.Net.Heal()
		n.Net.Isolate(deposed.id, moved)
		n.start(moved)
		n.Run(time.Second)
		deposed.Resume()
		serves := n.RunUntil(3*time.Second, func() bool { return n.replica(moved, 1).partition.Serving() })
		n.require(!serves, oldDisks, "node %d serves from the folder that it had left behind", moved)
		n.Net.Heal()
	})
}

func TestOnlyALeaderAnswersStaleReadsInAFormatWithoutProof(t *testing.T) {
	const seed = 1
	cryptotest.SetGlobalRandom(t, seed)
	c := newCluster(newWorld(seed), shape{nodes: 3, partitions: 1, replicas: 3, olderFormat: format.Oldest}, io.Discard)
	err := c.play(func() {
		c.runWhile(c.unwell)
		q := &api.Query{Namespace: namespace, Consistency: api.Consistency_CONSISTENCY_STALE, Kind: get("key")}
		q.Address()
		c.asAuditor(func(t *task) {
			for _, node := range c.layout.Partition(1).Nodes {
				var answer *api.Answer
				for answer == nil {
					t.link.attemptAt(node, 1, &api.Call{Slot: q.Slot, Query: api.Encode(q), Stale: true}, 0, func(a *api.Answer) {
						answer = a
						t.wake()
					})
					t.block()
				}
				c.require(answer.Behind != c.replica(node, 1).leading, oldDisks, "node %d answers %v", node, answer)
			}
		})
	})
	if err != nil {
		t.Error(err)
	}
}
