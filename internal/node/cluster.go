package node

import (
	"context"
	"sync"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/node/hosting"
)

// clusterService is the node as the Cluster service.
type clusterService struct{ *Node }

func (n *Node) clusterClient(addr string) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(n.peers.At(addr))
}

var build = sync.OnceValue(func() *api.Build {
	version, commit := format.Build()
	return &api.Build{Version: version, Commit: commit, NewestFormat: format.Newest}
})

func (s clusterService) GetLayout(context.Context, *api.Empty) (*api.Layout, error) {
	if layout := s.Layout(); layout != nil {
		return layout, nil
	}
	return nil, errEmpty
}

func (s clusterService) LocalStatus(ctx context.Context, _ *api.Empty) (*api.NodeStatus, error) {
	status := &api.NodeStatus{Node: &api.Node{Addr: s.Addr(), Zone: s.cfg.Zone}, Stopping: s.stopping.Load(), Build: build()}
	m := s.member.Load()
	if m == nil {
		return status, nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTime/2)
	defer cancel()
	layout := m.layout.Load()
	status.Node.Id, status.ClusterId, status.LayoutVersion = m.id, layout.ClusterId, layout.Version
	for _, hosted := range m.replicas.all() {
		status.Replicas = append(status.Replicas, hosted.Status(ctx))
	}
	return status, nil
}

func (s clusterService) Vouch(ctx context.Context, vouch *api.Vouch) (*api.Empty, error) {
	hosted, err := s.hosted(vouch.Partition)
	if err != nil {
		return nil, err
	}
	return &api.Empty{}, hosted.Vouch(ctx)
}

func (s clusterService) HandOver(ctx context.Context, h *api.HandOver) (*api.Empty, error) {
	hosted, err := s.hosted(h.Partition)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	return &api.Empty{}, hosted.HandOverTo(ctx, h.ToNode)
}

func (s clusterService) hosted(partition uint32) (*hosting.Hosted, error) {
	m := s.member.Load()
	if m == nil {
		return nil, errEmpty
	}
	hosted := m.replicas.get(partition)
	if hosted == nil {
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "node %d has no replica of partition %d", m.id, partition)
	}
	return hosted, nil
}
