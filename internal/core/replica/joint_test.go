package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// jointStory brings a group to a joint table, in which the voters of old and new both count.
type jointStory struct {
	name     string
	old, new []uint32
	// gone are old voters that count as lost already.
	gone []uint32
}

// begin returns once the leader has applied the joint table.
func (s jointStory) begin(t *testing.T, seed uint64) (*group, map[uint32]*virtual.Disk) {
	g, backups := newGroup(t, seed, len(s.old)), map[uint32]*virtual.Disk{}
	g.write(5)
	for _, id := range s.old {
		backups[id] = g.Node(id).CopyDisk()
	}
	g.write(5)
	for _, id := range s.gone {
		g.Node(id).SwapDisk(nil)
		if slices.Contains(s.new, id) {
			g.start(id)
		}
	}
	g.place(s.new...)
	g.await("a joint table", func() bool {
		leader := g.leading(g.running()...)
		return leader != 0 && !slices.Equal(g.voters(leader), s.old)
	})
	return g, backups
}

// keepsMajorities tells whether most of the old voters and most of the new are left without one more node.
func (s jointStory) keepsMajorities(lost uint32) bool {
	left := func(ids []uint32, gone ...uint32) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return slices.Contains(gone, id) })) > len(ids)
	}
	return left(s.old, append(s.gone, lost)...) && left(s.new, lost)
}

var jointStories = []jointStory{
	{"a follower moves", []uint32{1, 2, 3}, []uint32{1, 2, 4}, nil},
	{"the leader moves", []uint32{1, 2, 3}, []uint32{2, 3, 4}, nil},
	{"one to three", []uint32{1}, []uint32{1, 2, 3}, nil},
	{"three to one", []uint32{1, 2, 3}, []uint32{3}, nil},
	{"three to five", []uint32{1, 2, 3}, []uint32{1, 2, 3, 4, 5}, nil},
	{"a dead node is replaced", []uint32{1, 2, 3}, []uint32{1, 2, 4}, []uint32{3}},
	{"a wiped member is replaced", []uint32{1, 2, 3}, []uint32{1, 2, 3}, []uint32{3}},
	{"a wiped member of five is replaced", []uint32{1, 2, 3, 4, 5}, []uint32{1, 2, 3, 4, 5}, []uint32{3}},
}

// A loss may stop a joint table only if it leaves the old voters or the new without a majority. A restart never may.
func TestEachNodeFailsInAJointTable(t *testing.T) {
	for _, story := range jointStories {
		for id := range slices.Max(slices.Concat(story.old, story.new)) {
			id++
			faults := map[string]func(*group, *virtual.Disk){
				"is killed": func(g *group, _ *virtual.Disk) { g.kill(id) },
				"reboots":   func(g *group, _ *virtual.Disk) { g.powerCut(id) },
			}
			if story.keepsMajorities(id) {
				faults["is wiped"] = func(g *group, _ *virtual.Disk) { g.Node(id).SwapDisk(nil) }
				faults["is restored"] = func(g *group, backup *virtual.Disk) { g.Node(id).SwapDisk(backup); g.powerCut(id) }
				faults["stays away"] = func(g *group, _ *virtual.Disk) { g.powerCut(id); g.write(5) }
			}
			for name, fault := range faults {
				t.Run(fmt.Sprintf("%s/node %d %s", story.name, id, name), func(t *testing.T) {
					g, backups := story.begin(t, uint64(id))
					stop := g.load(50 * time.Millisecond)
					fault(g, backups[id])
					g.start(slices.Concat(story.old, story.new)...)
					g.write(5)
					stop()
					g.arrive()
					g.settle()
				})
			}
		}
	}
}

// Node 3 is dead for good, so node 2 cannot prove its disk after a reboot, and without node 2 the old voters have no majority.
func TestJointTableThatWaitsForADeadNodeGoesOnOnceVouchedFor(t *testing.T) {
	g, _ := jointStory{old: []uint32{1, 2, 3}, new: []uint32{1, 2, 4}, gone: []uint32{3}}.begin(t, 1)
	g.powerCut(2)
	g.start(2)
	g.noProgress()
	g.requireWaiting(2, "nodes [3]")
	g.procs[2].Do(g.procs[2].r.Vouch)
	g.arrive()
	g.settle()
}
