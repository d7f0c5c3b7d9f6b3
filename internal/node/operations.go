package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/hosting"
)

const (
	// changeTime bounds a change of the layout whose caller named no deadline.
	changeTime = 30 * time.Second
	// statusesAtOnce is enough for an answer in 8 s when all of 1,000 nodes are silent.
	statusesAtOnce = 256
)

// change edits the layout in the directory, and takes up the result at once.
func (n *Node) change(ctx context.Context, edit func(*api.Layout) *api.Error) (*api.Layout, error) {
	m := n.member.Load()
	if m == nil {
		return nil, errEmpty
	}
	patience := changeTime
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)*4/5) // so that the caller still hears why
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	layout, err := m.change(ctx, edit)
	if refusal := driver.Refusal(err); refusal.GetCode() == api.Code_CODE_UNAVAILABLE {
		explained := api.Errorf(refusal.Code, "this needs a majority of the directory's replicas, on nodes %v, "+
			"and node %d cannot reach one: see `keelson cluster status`", m.layout.Load().Partition(directory.ID).Nodes, m.id)
		explained.OutcomeUnknown = refusal.OutcomeUnknown
		return nil, explained
	}
	return layout, err
}

func (s clusterService) Configure(ctx context.Context, change *api.Configure) (*api.Settings, error) {
	layout, err := s.change(ctx, func(layout *api.Layout) *api.Error {
		settings := layout.Settings
		setIfGiven(&settings.WatchWindowMs, change.WatchWindowMs)
		setIfGiven(&settings.IdempotencyRetentionMs, change.IdempotencyRetentionMs)
		setIfGiven(&settings.RunRetentionMs, change.RunRetentionMs)
		setIfGiven(&settings.StreamRetentionMs, change.StreamRetentionMs)
		setIfGiven(&settings.ReplaceAfterMs, change.ReplaceAfterMs)
		setIfGiven(&settings.BalanceAfterMs, change.BalanceAfterMs)
		setIfGiven(&settings.SplitAfterMs, change.SplitAfterMs)
		setIfGiven(&settings.SplitCommandsPerS, change.SplitCommandsPerS)
		setIfGiven(&settings.SplitBytes, change.SplitBytes)
		return settings.Check()
	})
	return layout.GetSettings(), err
}

func setIfGiven(setting, given *int64) {
	if given != nil {
		*setting = *given
	}
}

func (s clusterService) SetDuty(ctx context.Context, wish *api.SetDuty) (*api.Layout, error) {
	return s.change(ctx, func(layout *api.Layout) *api.Error { return placement.SetDuty(layout, wish) })
}

func (s clusterService) SetReplicas(ctx context.Context, wish *api.SetReplicas) (*api.Layout, error) {
	return s.change(ctx, func(layout *api.Layout) *api.Error { return placement.SetReplicas(layout, wish.Replicas) })
}

func (s clusterService) Split(ctx context.Context, wish *api.Split) (*api.Layout, error) {
	known := s.Layout()
	statuses := s.askEach(ctx, known, known.Partition(wish.Partition).GetNodes())
	return s.change(ctx, func(layout *api.Layout) *api.Error { return placement.Split(layout, statuses, wish) })
}

func (s clusterService) Upgrade(ctx context.Context, wish *api.Upgrade) (*api.Layout, error) {
	known := s.Layout()
	statuses := s.askEach(ctx, known, nodeIDs(known))
	return s.change(ctx, func(layout *api.Layout) *api.Error { return placement.Upgrade(layout, statuses, wish.Format) })
}

func (s clusterService) ListOperations(ctx context.Context, _ *api.Empty) (*api.Operations, error) {
	layout := s.Layout()
	if layout == nil {
		return nil, errEmpty
	}
	statuses := s.askEach(ctx, layout, placement.Concerned(layout))
	return &api.Operations{LayoutVersion: layout.Version, Operations: placement.Operations(layout, statuses)}, nil
}

func (s clusterService) Status(ctx context.Context, _ *api.Empty) (*api.ClusterStatus, error) {
	layout := s.Layout()
	if layout == nil {
		return nil, errEmpty
	}
	ids := nodeIDs(layout)
	statuses := s.askEach(ctx, layout, ids)
	status := &api.ClusterStatus{Layout: layout, Operations: placement.Operations(layout, statuses)}
	for _, id := range ids {
		status.Nodes = append(status.Nodes, statuses[id])
	}
	return status, nil
}

func nodeIDs(layout *api.Layout) (ids []uint32) {
	for _, node := range layout.GetNodes() {
		ids = append(ids, node.Id)
	}
	return ids
}

func (s clusterService) askEach(ctx context.Context, layout *api.Layout, ids []uint32) placement.Statuses {
	statuses := placement.Statuses{}
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(statusesAtOnce)
	for _, node := range layout.GetNodes() {
		if slices.Contains(ids, node.Id) {
			all.Go(func() error {
				status := s.ask(ctx, layout.ClusterId, node)
				mu.Lock()
				defer mu.Unlock()
				statuses[node.Id] = status
				return nil
			})
		}
	}
	_ = all.Wait() // silence is in the statuses
	return statuses
}

func (s clusterService) ask(ctx context.Context, cluster string, node *api.Node) *api.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	ask := s.clusterClient(node.Addr).LocalStatus
	m := s.member.Load()
	if m != nil && m.id == node.Id {
		ask = s.LocalStatus
	}
	status, err := ask(ctx, &api.Empty{})
	switch {
	case connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		return &api.NodeStatus{Node: node, Error: "no answer in time: it is frozen, overloaded or cut off"}
	case err != nil:
		return &api.NodeStatus{Node: node, Error: withoutCode(err).Error()}
	case status.ClusterId != cluster || status.Node.GetId() != node.Id:
		return &api.NodeStatus{Node: node, Error: "the node at this address is empty, or is another"}
	case m != nil && status.LayoutVersion > m.layout.Load().Version:
		m.gossip.Heard(node.Addr, status.LayoutVersion) // nobody tells a node that has been removed
	}
	status.Node = node
	return status
}

// control runs the controller whenever this replica of the directory leads, until it is closed.
func (m *member) control(hosted *hosting.Hosted) {
	hosted.WhileLeading(m.node.ctx, func(ctx context.Context) {
		directory.Control(ctx, controlled{m}, m.trusted, m.node.logger)
	})
}

// controlled is the member as a directory.Cluster.
type controlled struct{ m *member }

func (c controlled) Layout() *api.Layout          { return c.m.layout.Load() }
func (c controlled) SetLayout(layout *api.Layout) { c.m.setLayout(layout) }

func (c controlled) Ask(ctx context.Context, node *api.Node) *api.NodeStatus {
	return clusterService{c.m.node}.ask(ctx, c.Layout().ClusterId, node)
}

func (c controlled) HandOver(ctx context.Context, leader uint32, to *api.HandOver) error {
	_, err := c.m.node.clusterClient(c.Layout().Addr(leader)).HandOver(ctx, to)
	return err
}
