package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/peers"
)

// Status is this node's own. It comes in time for whoever asks, even if a replica hangs.
func (m *Member) Status(ctx context.Context) *api.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime/2)
	defer cancel()
	status, layout := m.cfg.Describe(), m.Layout()
	status.Node.Id, status.ClusterId, status.LayoutVersion = m.ID, layout.ClusterId, layout.Version
	status.LayoutTimeline, status.Divergence = layout.Timeline, m.Divergence()
	status.SetAside = m.Replicas.SetAside()
	status.SavedLayoutVersion = m.savedVersion.Load()
	status.Error = m.Halted() // so that nobody counts on the node, or takes it to have no copies
	// They are asked side by side, or one that hangs would use up the time of the others.
	replicas := m.Replicas.All()
	status.Replicas = make([]*api.ReplicaStatus, len(replicas))
	var asking sync.WaitGroup
	for i, hosted := range replicas {
		asking.Go(func() { status.Replicas[i] = hosted.Status(ctx) })
	}
	status.Detours = m.listDetours(ctx)
	asking.Wait()
	m.suspectDisk(layout, status)
	status.DiskFailure, status.DiskSpareBytes = m.DiskFailure(), m.Replicas.DiskSpare()
	status.MostReplicas = uint32(m.cfg.Memory.MostReplicas())
	return status
}

// Ask gives any node's status. If the node does not answer, that has only an Error.
func (m *Member) Ask(ctx context.Context, node *api.Node) *api.NodeStatus {
	if node.Id == m.ID {
		status := m.Status(ctx)
		status.Node = node
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	var status *api.NodeStatus
	err := m.detours.Try(ctx, node.Id, func(ctx context.Context, way detour.Way) (err error) {
		if checksLinks(ctx) {
			var call connect.CallInfo
			ctx, call = connect.NewClientContext(ctx)
			call.RequestHeader().Set(api.CheckLinksHeader, "true")
		}
		status, err = m.client(node.Id, way).Cluster(node.Addr).LocalStatus(ctx, &api.Empty{})
		return err
	})
	switch layout := m.Layout(); {
	case connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		return &api.NodeStatus{Node: node, Error: "no answer in time: it is frozen, overloaded or cut off"}
	case err != nil:
		return &api.NodeStatus{Node: node, Error: peers.WithoutCode(err).Error()}
	case status.ClusterId != layout.ClusterId || status.Node.GetId() != node.Id:
		return &api.NodeStatus{Node: node, Error: "the node at this address is empty, or is another"}
	case m.hasDiverged(node.Addr, status.LayoutTimeline, status.LayoutVersion):
		problem := cmp.Or(status.Error, "the cluster has two histories, and this node has the other; "+runbook)
		return &api.NodeStatus{Node: node, Error: problem, Divergence: problem}
	case !layout.Includes(status.LayoutTimeline, status.LayoutVersion):
		m.Gossip.Heard(node.Addr, status.LayoutTimeline, status.LayoutVersion) // nobody tells a node that has been removed
	}
	status.Node = node
	return status
}

// AskAll asks every node of a layout.
func (m *Member) AskAll(ctx context.Context, layout *api.Layout) placement.Statuses {
	return m.survey(ctx, layout.Nodes)
}

// AskSome asks those of a layout's nodes that have these ids.
func (m *Member) AskSome(ctx context.Context, layout *api.Layout, ids []uint32) placement.Statuses {
	unasked := func(node *api.Node) bool { return !slices.Contains(ids, node.Id) }
	return m.survey(ctx, slices.DeleteFunc(slices.Clone(layout.Nodes), unasked))
}

func (m *Member) survey(ctx context.Context, nodes []*api.Node) placement.Statuses {
	statuses := placement.Statuses{}
	for _, status := range peers.Survey(nodes, func(node *api.Node) *api.NodeStatus { return m.Ask(ctx, node) }) {
		statuses[status.Node.Id] = status
	}
	return statuses
}

// AwaitCaughtUp is directory.AwaitCaughtUp for this node's replicas alone.
func (m *Member) AwaitCaughtUp(ctx context.Context) error {
	return directory.AwaitCaughtUp(ctx, m.lookAtOwnPart, nil)
}

// lookAtOwnPart is the status of a cluster that has only this node's replicas, and their leaders. A
// follower cannot tell by itself how far behind it is, since a heartbeat tells it only of entries that it has.
//
// It leaves out a partition that a quarantine holds up. That waits for an operator, and meanwhile a load
// balancer must still send clients to the nodes, for the sake of their other partitions.
func (m *Member) lookAtOwnPart(ctx context.Context) (*api.ClusterStatus, error) {
	layout, own := m.Layout(), m.Status(ctx)
	if err := checkGrown(layout); err != nil {
		return nil, err
	}
	var others []uint32
	for _, r := range own.Replicas {
		if r.Leader == 0 {
			others = append(others, layout.Partition(r.Partition).GetNodes()...)
			others = append(others, layout.Partition(r.Partition).GetLeaving()...)
		} else {
			others = append(others, r.Leader)
		}
	}
	others = slices.DeleteFunc(others, func(id uint32) bool { return id == m.ID })
	status := &api.ClusterStatus{Layout: new(api.Layout), Nodes: []*api.NodeStatus{own}}
	for _, other := range m.AskSome(ctx, layout, others) {
		status.Nodes = append(status.Nodes, other)
	}
	for _, p := range layout.Partitions {
		needed := slices.Contains(p.Nodes, m.ID) || p.IsOn(m.ID) && !doesWithout(status, p.Id, m.ID)
		if needed && !heldUpByQuarantine(status, own, p.Id) {
			status.Layout.Partitions = append(status.Layout.Partitions, &api.Partition{Id: p.Id, Nodes: []uint32{m.ID}})
		}
	}
	return status, nil
}

// doesWithout is true once a partition's leader has no voter on a node.
func doesWithout(status *api.ClusterStatus, partition, node uint32) bool {
	isThere := func(member uint64) bool { return uint32(member) == node } // A member's id ends in its node's.
	return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool {
		return slices.ContainsFunc(n.Replicas, func(r *api.ReplicaStatus) bool {
			return r.Partition == partition && r.Leads() && r.Holding != nil && !slices.ContainsFunc(slices.Concat(r.Holding.Voters, r.Holding.OldVoters), isThere)
		})
	})
}

// checkGrown fails while any group is on too few nodes to spare one, since the next node to stop may be one of those.
// It does not if too few nodes are left for groups to grow. That too waits for an operator.
func checkGrown(layout *api.Layout) error {
	hosts := 0
	for _, n := range layout.Nodes {
		if n.Duty == api.Duty_DUTY_HOST && !n.Lost {
			hosts++
		}
	}
	if hosts < int(layout.Replicas) {
		return nil
	}
	for _, p := range layout.Partitions {
		if err := directory.CheckGrown(layout, p); err != nil {
			return err
		}
		if len(p.Hosts())-len(p.Arriving) < min(3, len(p.Nodes)) {
			return fmt.Errorf("partition %d is still growing", p.Id)
		}
	}
	return nil
}

// heldUpByQuarantine tells whether this node's replica of a partition knows no leader, and it or another is quarantined.
func heldUpByQuarantine(status *api.ClusterStatus, own *api.NodeStatus, partition uint32) bool {
	led := func(r *api.ReplicaStatus) bool { return r.Partition == partition && r.Leader != 0 }
	quarantined := func(r *api.ReplicaStatus) bool { return r.Partition == partition && r.Quarantine != nil }
	return !slices.ContainsFunc(own.Replicas, led) &&
		slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return slices.ContainsFunc(n.Replicas, quarantined) })
}

// controlFrom runs the controller whenever a replica of the directory leads, until that is closed.
func (m *Member) controlFrom(partition uint32, hosted *hosting.Hosted) {
	if partition != directory.ID {
		return
	}
	control := func(ctx context.Context) { directory.Control(ctx, controlled{m}, m.writer, m.cfg.Logger) }
	m.running.Go(func() { hosted.WhileLeading(m.life, control) })
}

// controlled is the member as a directory.Cluster.
type controlled struct{ *Member }

func (c controlled) HandOver(ctx context.Context, leader uint32, to *api.HandOver) error {
	return c.detours.Try(ctx, leader, func(ctx context.Context, way detour.Way) error {
		_, err := c.client(leader, way).Cluster(c.Layout().Addr(leader)).HandOver(ctx, to)
		return err
	})
}
