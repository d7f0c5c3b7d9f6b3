package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/directory"
)

// configureTime bounds a change of the settings whose caller named no deadline.
const configureTime = 30 * time.Second

// clusterService is the node as the Cluster service.
type clusterService struct{ *Node }

func (n *Node) clusterClient(addr string) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(n.client, "http://"+addr)
}

func (s clusterService) GetLayout(context.Context, *api.Empty) (*api.Layout, error) {
	if layout := s.Layout(); layout != nil {
		return layout, nil
	}
	return nil, errEmpty
}

func (s clusterService) LocalStatus(ctx context.Context, _ *api.Empty) (*api.NodeStatus, error) {
	status := &api.NodeStatus{Node: &api.Node{Addr: s.Addr()}}
	m := s.member.Load()
	if m == nil {
		return status, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTime/2)
	defer cancel()
	status.Node.Id, status.ClusterId = m.id, m.layout.Load().ClusterId
	for _, id := range slices.Sorted(maps.Keys(m.replicas)) {
		status.Replicas = append(status.Replicas, m.replicas[id].Status(ctx))
	}
	return status, nil
}

func (s clusterService) Status(ctx context.Context, _ *api.Empty) (*api.ClusterStatus, error) {
	m := s.member.Load()
	if m == nil {
		return nil, errEmpty
	}
	layout := m.layout.Load()
	statuses := make([]*api.NodeStatus, len(layout.Nodes))
	var all errgroup.Group
	all.SetLimit(askingAtOnce)
	for i, node := range layout.Nodes {
		ask := s.clusterClient(node.Addr).LocalStatus
		if node.Id == m.id {
			ask = s.LocalStatus
		}
		all.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, askTime)
			defer cancel()
			status, err := ask(ctx, &api.Empty{})
			switch {
			case err != nil:
				status = &api.NodeStatus{Node: node, Error: err.Error()}
			case status.ClusterId != layout.ClusterId:
				status = &api.NodeStatus{Node: node, Error: "the node at this address is empty, or belongs to another cluster"}
			}
			statuses[i] = status
			return nil
		})
	}
	return &api.ClusterStatus{Layout: layout, Nodes: statuses}, all.Wait()
}

func (s clusterService) Configure(ctx context.Context, change *api.Configure) (*api.Settings, error) {
	m := s.member.Load()
	if m == nil {
		return nil, errEmpty
	}
	ctx, cancel := context.WithTimeout(ctx, configureTime)
	defer cancel()
	layout, err := directory.Change(ctx, m.trusted, func(layout *api.Layout) *api.Error {
		settings := layout.Settings
		setIfGiven(&settings.WatchWindowMs, change.WatchWindowMs)
		setIfGiven(&settings.IdempotencyRetentionMs, change.IdempotencyRetentionMs)
		setIfGiven(&settings.RunRetentionMs, change.RunRetentionMs)
		setIfGiven(&settings.StreamRetentionMs, change.StreamRetentionMs)
		return settings.Check()
	})
	if err != nil {
		return nil, err
	}
	m.setLayout(layout)
	return layout.Settings, nil
}

func setIfGiven(setting, given *int64) {
	if given != nil {
		*setting = *given
	}
}

func (s clusterService) Vouch(ctx context.Context, vouch *api.Vouch) (*api.Empty, error) {
	m := s.member.Load()
	if m == nil {
		return nil, errEmpty
	}
	hosted := m.replicas[vouch.Partition]
	if hosted == nil {
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "node %d has no replica of partition %d", m.id, vouch.Partition)
	}
	return &api.Empty{}, hosted.Vouch(ctx)
}
