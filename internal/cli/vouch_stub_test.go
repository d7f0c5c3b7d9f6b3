package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
)

// cutInASplit is a cluster that lost its power before any replica had forked. Each vouch gives one more partition a leader.
type cutInASplit struct {
	apiconnect.UnimplementedClusterHandler
	parent  uint32 // of partition 2
	vouches atomic.Uint32
}

func (c *cutInASplit) GetLayout(context.Context, *api.Empty) (*api.Layout, error) {
	layout := &api.Layout{ClusterId: "c", Partitions: []*api.Partition{{Id: 1}}}
	if c.vouches.Load() > 0 { // Until then the new half is only in the directory's log.
		layout.Partitions = append(layout.Partitions, &api.Partition{Id: 2, Parent: c.parent, OtherHalf: c.parent})
	}
	return layout, nil
}

func (c *cutInASplit) standstill(partition uint32) *api.Standstill {
	if partition > 2 {
		return nil
	}
	return &api.Standstill{Silent: []uint32{3}, Groups: []*api.WaitingGroup{{Partition: partition, Waiting: []uint32{1, 2}, Silent: []uint32{3}}}}
}

func (c *cutInASplit) Status(ctx context.Context, empty *api.Empty) (*api.ClusterStatus, error) {
	led, node := c.vouches.Load(), &api.NodeStatus{Node: &api.Node{Id: 1}}
	for i := range led {
		node.Replicas = append(node.Replicas, &api.ReplicaStatus{Partition: i + 1, Role: "leader"})
	}
	layout, err := c.GetLayout(ctx, empty)
	return &api.ClusterStatus{Layout: layout, Nodes: []*api.NodeStatus{node}, Standstill: c.standstill(led + 1)}, err
}

func (c *cutInASplit) VouchAll(context.Context, *api.VouchAll) (*api.Standstill, error) {
	return c.standstill(c.vouches.Add(1)), nil
}

func TestAVouchForAllCoversAHalfThatForksAfterIt(t *testing.T) {
	t.Parallel()
	// A partition that is no half of one that was vouched for is not what the operator has agreed to. It is named instead.
	for parent, want := range map[uint32]uint32{1: 2, 0: 1} {
		cluster, mux := &cutInASplit{parent: parent}, http.NewServeMux()
		mux.Handle(apiconnect.NewClusterHandler(cluster))
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		err := runCluster(t.Context(), "vouch", "--all", "--without", "3", "--force", "--addr", server.Listener.Addr().String())
		named := err != nil && strings.Contains(err.Error(), "partitions [2] have no leader")
		if got := cluster.vouches.Load(); got != want || want == 2 && err != nil || want == 1 && !named {
			t.Errorf("with the parent %d there were %d vouches, and the command gives %v", parent, got, err)
		}
		if named {
			if said := asMessage(err); !said.OutcomeUnknown || !strings.Contains(said.Message, "has made a change") || strings.Contains(said.Message, "not applied") {
				t.Errorf("a vouch for some of the groups says: %v", said)
			}
		}
	}
}

// patientNode notes how long its caller will wait.
type patientNode struct {
	apiconnect.UnimplementedClusterHandler
	granted atomic.Int64
}

func (n *patientNode) Vouch(ctx context.Context, _ *api.Vouch) (*api.Empty, error) {
	deadline, _ := ctx.Deadline()
	n.granted.Store(int64(time.Until(deadline)))
	return new(api.Empty), nil
}

func (n *patientNode) Refuse(ctx context.Context, _ *api.Refuse) (*api.Quarantine, error) {
	_, err := n.Vouch(ctx, nil)
	return new(api.Quarantine), err
}

// A node waits up to 30 s for replicas that are still opening, or for others to save a refusal.
func TestAVouchOrARefusalOutwaitsItsNode(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{{"vouch"}, {"refuse", "1", "7"}} {
		node, mux := new(patientNode), http.NewServeMux()
		mux.Handle(apiconnect.NewClusterHandler(node))
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		err := runCluster(t.Context(), append(args, "--force", "--addr", server.Listener.Addr().String())...)
		if granted := time.Duration(node.granted.Load()); err != nil || granted <= 30*time.Second {
			t.Errorf("for %s the node gets %v, and the command gives %v", args[0], granted, err)
		}
	}
}
