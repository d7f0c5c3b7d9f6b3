package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A follower falls off its leaders' logs, and has no room for their snapshots. Then another node dies, and the disk grows.
func TestAFollowerWithoutRoomForASnapshotBreaksNoPromise(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		id, dropsLog := n.frail[0], n.keepLogBytes == 1
		last := n.replica(id, 1).partition.Status().LastIndex
		n.keepDown(id)
		n.runWhile(func() string {
			if leader := n.leader(1); dropsLog && (leader == nil || leader.partition.Status().FirstIndex <= last+1) {
				return "the log to be dropped"
			}
			return ""
		})
		n.cramped = id
		n.revive(id)
		n.runWhile(func() string {
			if h := n.replica(id, 1); dropsLog && (h == nil || !strings.Contains(h.partition.Status().Waiting, "too full")) {
				return "a snapshot to be turned down"
			}
			return ""
		})
		n.Run(n.upTo(2 * time.Second))
		other := pick(n.cluster, without(n.serverIDs(), id))
		n.keepDown(other)
		n.Run(n.upTo(2 * time.Second))
		n.cramped = 0
		n.awaitCommits(1, 2)
		n.revive(other)
	})
}

// The damaged folder takes the room of its replacement, and the node may crash while it deletes that.
func TestARebuildWithoutRoomForTwoCopiesBreaksNoPromise(t *testing.T) {
	playStory(t, 3, func(n *nemesis) {
		id := n.frail[0]
		n.Run(n.upTo(3 * time.Second))
		n.keepDown(id)
		for _, file := range n.Node(id).Files(dataDir) {
			if strings.HasSuffix(file, "/log/manifest") {
				n.require(n.Node(id).FlipBit(file, 0) == nil, protocol, "damage %s", file)
			}
		}
		n.cramped = id
		n.revive(id)
		if p := n.Node(id).Process(); n.Chance(0.7) {
			spared := n.Rand.IntN(30)
			n.crashAt(id, func(op errorfs.Op) bool {
				if strings.Contains(op.Path, "damaged-") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					spared--
				}
				return spared < 0
			})
			n.RunUntil(longestFault, p.Dead)
		}
		n.runWhile(n.unwell)
	})
}
