package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
)

// The real planner splits two partitions, the upper one first. One node hears of none, one or both of them getting ready, and of
// no later layout. The others are lost, and the real recovery has only that node's layout to go by. The node has every write.
func TestARecoveryJustAfterASplitBreaksNoPromise(t *testing.T) {
	for heard := range 3 {
		playStory(t, 3, func(n *nemesis) {
			order := n.candidates()
			heir, first, second := order[0], order[1], order[2]
			var planner placement.Planner
			plan := func(d time.Duration) {
				const every = 250 * time.Millisecond
				for end := n.Now() + d; n.Now() < end; n.Run(every) {
					n.onReplicas(heir, func(p *partition.Partition) { p.HandOver() }) // so that its layout holds up no fork
					if next := planner.Decide(n.layout, n.statuses(), every).Layout; next != nil {
						n.adopt(next)
					}
				}
			}
			for i, routes := range [][]string{n.routes[2:], n.routes[:2]} {
				n.deaf[heir] = i >= heard
				at := max(api.RouteSlot(namespace, routes[0]), api.RouteSlot(namespace, routes[1]))
				n.publish(func(l *api.Layout) { l.Owner(at).SplitAt = at }, "a split at slot %d is wished for", at)
				for deadline := n.Now() + patience; !n.layout.Owner(at).Splitting; plan(1) {
					n.require(n.Now() < deadline, progress, "no partition gets ready to split at slot %d", at)
				}
				n.RunUntil(patience, func() bool { return n.deaf[heir] || n.servers[heir].link.layout == n.layout })
			}
			n.deaf[heir] = true
			plan(5 * time.Second)
			n.require(len(n.groups) >= 2+heard, progress, "there are only %d partitions", len(n.groups))

			n.directoryBack = n.Now() + patience
			all := slices.Sorted(maps.Keys(n.groups))
			n.awaitCommits(all...)
			n.keepDown(first)
			n.Run(time.Second)
			n.awaitCommits(all...)
			n.keepDown(second)
			n.override(func() { n.recoverFrom(heir, first, second) })
			n.clients[firstUserID].spawn((*task).keepReleasing)
		})
	}
}

// adopt publishes a layout that package placement has made.
func (c *cluster) adopt(next *api.Layout) {
	c.layout, c.layouts = next, append(c.layouts, next)
	c.note("layout %d: %v", next.Version, next.DataPartitions())
	for _, p := range next.DataPartitions() {
		if c.groups[p.Id] == nil {
			c.groups[p.Id] = newGroup()
		}
	}
}

// statuses has what splits and recoveries go by. The directory is taken to be on the first three nodes, and led if all are up.
func (c *cluster) statuses() placement.Statuses {
	statuses := placement.Statuses{}
	for _, node := range c.layout.Nodes {
		status, s := &api.NodeStatus{Node: node}, c.servers[node.Id]
		if statuses[node.Id] = status; s == nil {
			status.Error = "silent"
			continue
		}
		status.SavedLayoutVersion = c.savedLayout(s.FS).Version
		own := &api.ReplicaStatus{Partition: directory.ID, Role: "follower", MemberId: uint64(node.Id), Holding: &api.Holding{LastIndex: 1, Voters: []uint64{1, 2, 3}}}
		if node.Id == 1 && len(c.servers) == len(c.layout.Nodes) {
			own.Role = "leader"
		}
		status.Replicas = append(status.Replicas, own)
		for _, h := range s.hosted {
			if h.partition != nil {
				status.Replicas = append(status.Replicas, h.status())
			}
		}
	}
	return statuses
}

func (h *hosted) status() *api.ReplicaStatus {
	s := h.partition.Status()
	r := &api.ReplicaStatus{Partition: h.Group, Role: string(s.Role), MemberId: s.Member, Term: s.Term, Problem: s.Waiting, Placed: s.Placed, Leader: s.Leader}
	r.Slot, r.SlotEnd = h.partition.Slots()
	if held := h.partition.Holding(); held != nil {
		r.Holding = &api.Holding{
			Recoveries: held.Recoveries, LastTerm: held.LastTerm, LastIndex: held.LastIndex,
			Table: held.Table, TableRecoveries: held.TableRecoveries, TableEra: held.TableEra,
			Voters: held.Voters, OldVoters: held.OldVoters, Lost: held.Lost,
		}
	}
	return r
}

// recoverFrom repeats `cluster recover` at the heir until that succeeds, and then gives each partition two more nodes.
func (n *nemesis) recoverFrom(heir uint32, lost ...uint32) {
	s := n.servers[heir]
	var next *api.Layout
	n.runWhile(func() string {
		next = proto.CloneOf(s.link.layout)
		if _, refusal := placement.Recover(next, n.statuses(), &api.Recover{GiveUp: lost, Confirm: true}); refusal != nil {
			return fmt.Sprint("a recovery: ", refusal)
		}
		return ""
	})
	n.adopt(next)
	s.link.layout = next
	s.Do(s.setLayout)
	delete(n.deaf, heir)
	// In the order of their ids, since a new half may have yet to come from its parent.
	for _, id := range slices.Sorted(maps.Keys(n.groups)) {
		n.runWhile(func() string {
			over := false
			n.replica(heir, id).touch(func(p *partition.Partition) { over = p.Refound(next.Partition(id).GetRecoveries(), false) })
			if !over {
				return fmt.Sprint("the heir of partition ", id)
			}
			return ""
		})
	}
	for _, id := range lost {
		n.Node(id).SwapDisk(nil)
		n.Node(id).PowerCut()
	}
	n.join()
	n.join()
	n.directoryBack = 0
	for _, p := range next.DataPartitions() {
		n.place(n.layout.Partition(p.Id), n.candidates())
	}
}
