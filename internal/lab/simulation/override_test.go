package simulation

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

var overrides = flag.Uint64("overrides", 4, "how many seeds, from the first, each test of a silent node's return plays")

// What an operator gives up is written before the load begins, and is in no record. All that follows is under every promise.
func playOverride(t *testing.T, override func(n *nemesis) (comeBack func())) {
	playOverrideAt(t, *first, *overrides, override)
}

func playOverrideAt(t *testing.T, from, seeds uint64, override func(n *nemesis) (comeBack func())) {
	var aided uint64
	for seed := from; seed < from+seeds; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		log := io.Discard
		if *overrides == 1 {
			log = os.Stdout
		}
		s := shape{nodes: 3, partitions: 2, replicas: 3, sizes: []int{3}, flushBytes: 32 << 20, wander: 0.2}
		c := newCluster(newWorld(seed), s, log)
		c.maxMessages = 1_000_000 // about five times what the longest seeds need
		err := c.play(func() {
			c.runWhile(c.unwell)
			n := newNemesis(c)
			comeBack := override(n)
			c.Node(auditorID).Kill() // It has seen what was given up.
			delete(c.clients, auditorID)
			c.backups = backups{}
			c.startLoad()
			comeBack()
			for range 6 {
				n.Run(n.upTo(2 * time.Second))
				n.strike(pick(c, []fault{{"kill", (*nemesis).kill}, {"pause", (*nemesis).pause}, {"cut from its peers", (*nemesis).isolate}}), n.someServer())
			}
			n.Run(longestFault)
			if n.endRivalry() {
				aided++
			}
			c.windDown()
			c.audit()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if aided > (seeds+1)/2 {
		t.Errorf("%d of %d seeds needed a second vouch", aided, seeds)
	}
}

// endRivalry is the operator of docs/recovery.md. A rival counts as silent, so a replica that reboots before the rival is rebuilt
// waits for it, as it would for a dead node. The operator acts only if a replica asks for that, and the vouch must lose nothing.
func (n *nemesis) endRivalry() (acted bool) {
	var rival uint32
	var waiting, stalled []uint32
	for _, p := range n.layout.DataPartitions() {
		for _, id := range p.Nodes {
			h := n.replica(id, p.Id)
			if h == nil || n.leader(p.Id) != nil {
				continue
			}
			s, overridden := h.partition.Status(), n.groups[p.Id].overridden
			if s.Member != overridden && s.Role == replica.RoleUnproven && strings.Contains(s.Waiting, "another history") {
				rival, waiting, stalled = replica.NodeID(overridden), append(waiting, id), append(stalled, p.Id)
			}
		}
	}
	if rival == 0 {
		return false
	}
	n.note("the operator stops node %d, which has another history", rival)
	n.keepDown(rival)
	slices.Sort(waiting)
	n.vouchFor(slices.Compact(waiting)...)
	n.awaitCommits(stalled...)
	n.revive(rival)
	return true
}

func (n *nemesis) vouchFor(nodes ...uint32) {
	n.vouched = true
	for _, id := range nodes {
		n.override(func() { n.onReplicas(id, (*partition.Partition).Vouch) })
	}
}

// putUnrecorded writes to partition 1.
func (t *task) putUnrecorded() {
	t.do(command(&api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: within(t.c.routes[0], "given-up")}}}))
}

// An old disk and a lagging one go on after a vouch. The silent node has more entries, and in some seeds a later term.
func TestANodeThatWasSilentAtAVouchBreaksNoPromise(t *testing.T) {
	playOverride(t, vouchForAnOldDisk(false))
}

// The same, but what is given up began with a vouch too, while the clocks were two minutes ahead.
func TestANodeThatKnowsOnlyAnEarlierVouchBreaksNoPromise(t *testing.T) {
	playOverride(t, vouchForAnOldDisk(true))
}

// At this seed a node loses power before the rival has been rebuilt, and so the group needs the operator again.
func TestARebootBesideARivalBreaksNoPromise(t *testing.T) {
	playOverrideAt(t, 5, 1, vouchForAnOldDisk(true))
}

func vouchForAnOldDisk(twice bool) func(*nemesis) func() {
	return func(n *nemesis) func() {
		order := n.Rand.Perm(3)
		silent, old, lagging := uint32(order[0]+1), uint32(order[1]+1), uint32(order[2]+1)
		backup := n.Node(old).CopyDisk()
		n.Node(lagging).Kill()
		if twice {
			for _, id := range []uint32{silent, old} {
				n.Node(id).PowerCut()
				n.Node(id).Skew = 2 * time.Minute
				n.start(id)
				n.Run(time.Second)
			}
			for _, id := range []uint32{silent, old} {
				n.onReplicas(id, (*partition.Partition).Vouch)
			}
			n.Run(5 * time.Second)
			n.Node(silent).Skew, n.Node(old).Skew = 0, 0
		}
		for range 1 + n.Rand.IntN(4) {
			n.asAuditor(func(t *task) {
				for range 100 {
					t.putUnrecorded()
				}
			})
			n.Node(silent).Kill()
			n.Node(old).Kill()
			n.start(silent, old)
		}
		n.asAuditor((*task).putUnrecorded)
		for id := range n.groups {
			n.groups[id] = newGroup()
			n.groups[id].overridden = n.replica(silent, id).partition.Status().Member
		}
		pick(n.cluster, []func(){n.Node(silent).Kill, n.Node(silent).PowerCut})()
		n.Node(old).SwapDisk(backup)
		n.Node(old).PowerCut()
		n.Node(lagging).PowerCut()
		n.start(old, lagging)
		n.down[silent] = true
		for _, id := range []uint32{old, lagging} {
			n.Run(n.upTo(3 * time.Second))
			n.vouchFor(id)
		}
		return func() {
			n.clients[firstUserID].spawn((*task).keepReleasing)
			n.runWhile(func() string {
				for _, p := range n.layout.DataPartitions() {
					if n.groups[p.Id].committed == 0 {
						return fmt.Sprint("a commit in partition ", p.Id)
					}
				}
				return ""
			})
			n.Run(n.upTo(time.Second))
			delete(n.down, silent)
			n.start(silent)
			n.checkUncounted()
		}
	}
}

// checkUncounted keeps watching that no leader of partition 1 takes the overridden member for one that has its entries.
func (c *cluster) checkUncounted() {
	c.After(replica.TickInterval, c.checkUncounted)
	if leader := c.leader(1); leader != nil {
		for _, m := range leader.partition.Status().Members {
			c.require(m.ID != c.groups[1].overridden || m.Match == 0, durability, "node %d counts node %d as having entry %d", leader.s.id, m.Node, m.Match)
		}
	}
}

// The leader applies an entry that ends the other two nodes, and is frozen while an operator has that refused.
// It wakes before they have a leader, and hears of the refusal late.
func TestANodeThatWasSilentAtARefusalBreaksNoPromise(t *testing.T) {
	playOverride(t, func(n *nemesis) func() {
		leader := n.leader(1)
		silent, others := leader.s.id, without(n.serverIDs(), leader.s.id)
		n.onWrite = func(uint32) {
			for _, id := range others {
				n.Node(id).Kill()
			}
		}
		n.asAuditor((*task).putUnrecorded)
		status, process := leader.partition.Status(), n.Node(silent).Process()
		n.groups[1].overridden, n.deaf[silent] = status.Member, true
		item := &api.EntryItem{
			Term: status.Term, Index: n.groups[1].committed, Kind: api.EntryItem_KIND_COMMAND, Number: 1, Serial: 1, Silent: []uint32{silent},
		}
		process.Pause()
		n.publish(func(l *api.Layout) { l.Partition(1).Refused = []*api.EntryItem{item} }, "entry %d is refused", item.Index)
		for _, id := range others {
			n.require(saveLayout(n.Node(id).Disk(), n.layout) == nil, protocol, "save node %d's layout", id)
		}
		if n.Chance(0.5) {
			n.Node(others[0]).PowerCut()
		}
		n.start(others...)
		return func() {
			process.Resume()
			n.Run(n.Draw(virtual.Span{Min: time.Second, Max: 4 * time.Second}))
			delete(n.deaf, silent)
		}
	})
}

// All lose power under load, and the others go on without one node. Their disks are current, so the leaps must cost nothing but time and an operator's release.
func TestAVouchThatLosesNothingBreaksNoPromise(t *testing.T) {
	for seed := *first; seed < *first+*overrides; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		s := shape{nodes: 3, partitions: 2, replicas: 3, sizes: []int{3}, flushBytes: 128 << 10, wander: 0.2}
		c := newCluster(newWorld(seed), s, io.Discard)
		err := c.play(func() {
			c.runWhile(c.unwell)
			c.startLoad()
			c.clients[firstUserID].spawn((*task).keepReleasing)
			n := newNemesis(c)
			for range 2 {
				n.Run(n.upTo(3 * time.Second))
				silent := n.someServer()
				others := without(n.serverIDs(), silent)
				for _, id := range n.serverIDs() {
					n.Node(id).PowerCut()
				}
				n.start(others...)
				n.Run(time.Second)
				n.vouchFor(others...)
				n.Run(n.upTo(6 * time.Second))
				n.start(silent)
				c.runWhile(c.unwell)
			}
			c.windDown()
			c.audit()
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// The disks are from before a split, whose new half has since moved to another node. Only one of its replicas has lost anything.
func TestAVouchThatGivesUpASplitLeavesItsNewHalfAlone(t *testing.T) {
	playOverride(t, func(n *nemesis) func() {
		order := n.candidates()
		silent, old := order[0], order[1:]
		backups := []*virtual.Disk{n.Node(old[0]).CopyDisk(), n.Node(old[1]).CopyDisk()}
		_, child := n.splitInUse()
		n.runController()
		n.runWhile(func() string {
			if p := n.layout.Partition(child); p == nil || p.OtherHalf != 0 {
				return "the split"
			}
			return ""
		})
		n.join()
		n.place(n.layout.Partition(child), append(without(n.serverIDs(), order...), old[0], silent))
		n.awaitWishes()
		for _, p := range n.layout.DataPartitions() {
			if p.Id != child {
				n.groups[p.Id] = newGroup()
				n.groups[p.Id].overridden = n.replica(silent, p.Id).partition.Status().Member
			}
		}
		n.keepDown(silent)
		for i, id := range old {
			n.Node(id).SwapDisk(backups[i])
			n.Node(id).PowerCut()
		}
		// A real node starts no empty replica of the new half while the old half still has its slots.
		n.Net.Drop = func(from, to uint32, message any) bool {
			e, ok := message.(virtual.Envelope)
			return ok && e.Group == child && (from == old[0] || to == old[0])
		}
		n.start(old...)
		n.Run(3 * time.Second)
		n.vouchFor(old...)
		return func() {
			n.clients[firstUserID].spawn((*task).keepReleasing)
			n.awaitCommits(1, 2)
			n.Run(time.Second)
			n.require(n.replica(old[0], child).partition.Holding() == nil, protocol, "node %d has founded partition %d again", old[0], child)
			n.Net.Drop = nil
			n.Run(n.upTo(3 * time.Second))
			n.revive(silent)
			n.awaitCommits(child)
		}
	})
}

// The disks are from before a move. The node that has joined in it is silent at the vouch, and no table that is left has it as a member.
func TestANodeThatJoinedInAMoveWhichAVouchGaveUpBreaksNoPromise(t *testing.T) {
	playOverride(t, func(n *nemesis) func() {
		order := n.candidates()
		old := order[1:]
		backups := []*virtual.Disk{n.Node(old[0]).CopyDisk(), n.Node(old[1]).CopyDisk()}
		n.runController()
		n.join()
		silent := without(n.serverIDs(), order...)[0]
		for _, p := range n.layout.DataPartitions() {
			n.place(p, []uint32{old[0], old[1], silent})
		}
		n.awaitWishes()
		n.asAuditor((*task).putUnrecorded)
		for _, p := range n.layout.DataPartitions() {
			n.groups[p.Id] = newGroup()
		}
		n.down[silent] = true
		n.Node(silent).PowerCut()
		for i, id := range old {
			n.Node(id).SwapDisk(backups[i])
			n.Node(id).PowerCut()
		}
		n.start(old...)
		n.Run(3 * time.Second)
		n.vouchFor(old...)
		return func() {
			n.clients[firstUserID].spawn((*task).keepReleasing)
			n.awaitCommits(1, 2)
			n.Run(n.upTo(time.Second))
			n.revive(silent)
			n.runWhile(n.unwell)
		}
	})
}
