package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// A process is killed just before a sync. The next one finds the write in the page cache and acts on it, and then the power goes.
// In most seeds a later sync comes first, so this plays more of them.
func TestAPowerCutAfterAKillBreaksNoPromise(t *testing.T) {
	playStorySeeds(t, 3**stories, 3, func(n *nemesis) {
		for range 12 {
			if n.Chance(0.3) {
				n.split()
			}
			n.Run(n.upTo(time.Second))
			id := n.someServer()
			p, inLog, spared := n.Node(id).Process(), n.Chance(0.5), n.Rand.IntN(12)
			p.CrashAt(false, func(op errorfs.Op) bool {
				if isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData; isSync && isLogSync(op) == inLog {
					spared--
				}
				return spared < 0
			})
			n.RunUntil(2*time.Second, p.Dead)
			n.note("node %d is killed before a sync", id)
			n.Node(id).Kill()
			n.start(id)
			n.Run(n.upTo(time.Second))
			n.checkDurable(id)
			if n.Chance(0.5) {
				n.start(id)
				continue
			}
			for _, id := range n.serverIDs() {
				n.Node(id).PowerCut()
			}
			n.start(n.serverIDs()...)
		}
	}, func(node *virtual.Node) { node.KeepsCache = true })
}

// checkDurable cuts a node's power, and demands that its logs still have all that its witnesses said.
func (n *nemesis) checkDurable(id uint32) {
	promised := map[uint32]uint64{}
	for _, h := range n.servers[id].hosted {
		promised[h.Group] = h.Load().Index
	}
	n.Node(id).PowerCut()
	n.start(id)
	for _, p := range n.layout.DataPartitions() {
		if h := n.replica(id, p.Id); h != nil && h.partition.Status().Member != 0 {
			last := h.partition.Status().LastIndex
			n.require(last >= promised[p.Id], durability, "node %d had synced entry %d of partition %d, and has %d", id, promised[p.Id], p.Id, last)
		}
	}
}

// One read fails on any node. On the frail one, a file cannot be read any more, or none can for a while.
func TestReadsThatFailBreakNoPromise(t *testing.T) {
	failed := 0
	playStory(t, 3, func(n *nemesis) {
		frail := n.Node(n.frail[0])
		var bad []string
		var until time.Duration
		frail.Unreadable = func(path string) bool {
			fails := n.Now() < until || slices.Contains(bad, path)
			if fails {
				failed++
			}
			return fails
		}
		for range 10 {
			n.Run(n.upTo(3 * time.Second))
			id := frail.ID
			switch files := frail.Files(dataDir); {
			case n.Chance(0.4):
				id = n.failOneRead(without(n.serverIDs(), id))
			case n.Chance(0.3):
				until = n.Now() + n.upTo(2*time.Second)
				n.note("node %d can read nothing until %v", id, until)
			default:
				// A name that is used again is written again, which mends a sector. So only those in a member's folder stay bad.
				files = slices.DeleteFunc(files, func(path string) bool { return !strings.Contains(path, "/member-") || strings.HasSuffix(path, ".log") })
				if len(files) > 0 {
					bad = append(bad, pick(n.cluster, files))
					n.note("node %d cannot read %s", id, bad[len(bad)-1])
				}
			}
			if n.Chance(0.7) { // A start reads the most.
				n.Node(id).Kill()
				n.start(id)
			}
		}
		n.Run(max(until-n.Now(), 0))
	})
	if failed == 0 {
		t.Error("no read failed")
	}
}

// failOneRead strikes no file twice, which would be damage.
func (n *nemesis) failOneRead(among []uint32) uint32 {
	node, spared := n.Node(pick(n.cluster, among)), n.Rand.IntN(pick(n.cluster, []int{10, 100}))
	if node.Unreadable == nil {
		node.Unreadable = func(path string) bool {
			if spared--; spared == -1 {
				n.note("node %d fails to read %s", node.ID, path)
			}
			return spared == -1
		}
	}
	return node.ID
}
