package keelson

import (
	"context"
	"errors"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/driver"
)

// Settings apply to the whole cluster.
type Settings struct {
	// WatchWindow is how far back a watch can resume.
	WatchWindow time.Duration
	// IdempotencyRetention is how long a key given to [Direct.Once] is remembered.
	IdempotencyRetention time.Duration
	// RunRetention is how long a workflow's run is kept after it has ended.
	RunRetention time.Duration
	// StreamRetention is for streams without one of their own. A negative one means for ever.
	StreamRetention time.Duration
}

// Status is the cluster as its nodes describe it.
type Status struct {
	ClusterID string
	// Partitions does not count the directory.
	Partitions int
	Nodes      []NodeStatus
	Settings   Settings
}

// NodeStatus is one node.
type NodeStatus struct {
	ID   int
	Addr string
	// Problem is why the node could not be asked, or "".
	Problem  string
	Replicas []ReplicaStatus
}

// ReplicaStatus is one node's copy of one partition.
type ReplicaStatus struct {
	// Partition counts from 1. The directory is 0.
	Partition int
	// Role is "leader", "follower", "candidate", "learner" or "stopped".
	Role          string
	Term, Applied uint64
	// Problem is why the replica takes no part in its group, or "".
	Problem string
}

// Status asks every node how it is.
func (c *Client) Status(ctx context.Context) (Status, error) {
	raw, err := administer(ctx, c, apiconnect.ClusterClient.Status, &api.Empty{})
	if err != nil {
		return Status{}, err
	}
	status := Status{ClusterID: raw.Layout.GetClusterId(), Partitions: len(raw.Layout.DataPartitions()), Settings: settingsOf(raw.Layout.GetSettings())}
	for _, n := range raw.Nodes {
		node := NodeStatus{ID: int(n.Node.GetId()), Addr: n.Node.GetAddr(), Problem: n.Error}
		for _, r := range n.Replicas {
			node.Replicas = append(node.Replicas, ReplicaStatus{int(r.Partition), r.Role, r.Term, r.AppliedIndex, r.Problem})
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status, nil
}

// Configure changes the settings that are not zero, and returns them all.
func (c *Client) Configure(ctx context.Context, change Settings) (Settings, error) {
	given := func(d time.Duration) *int64 {
		if d == 0 {
			return nil
		}
		return new(max(millis(d), 0))
	}
	settings, err := administer(ctx, c, apiconnect.ClusterClient.Configure, &api.Configure{
		WatchWindowMs: given(change.WatchWindow), IdempotencyRetentionMs: given(change.IdempotencyRetention),
		RunRetentionMs: given(change.RunRetention), StreamRetentionMs: given(change.StreamRetention),
	})
	if err != nil {
		return Settings{}, err
	}
	return settingsOf(settings), nil
}

func settingsOf(raw *api.Settings) Settings {
	const ms = time.Millisecond
	settings := Settings{time.Duration(raw.GetWatchWindowMs()) * ms, time.Duration(raw.GetIdempotencyRetentionMs()) * ms,
		time.Duration(raw.GetRunRetentionMs()) * ms, time.Duration(raw.GetStreamRetentionMs()) * ms}
	if settings.StreamRetention == 0 {
		settings.StreamRetention = -1
	}
	return settings
}

// adminPatience bounds one call of the Cluster service, since its node may have frozen.
const adminPatience = 10 * time.Second

// administer calls the Cluster service on whichever node the Client is connected to, until one
// answers. The calls are harmless twice.
func administer[Request, Response any](
	ctx context.Context, c *Client, call func(apiconnect.ClusterClient, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	var pause driver.Backoff
	for doubt := false; ; {
		attempt, cancel := context.WithTimeout(ctx, adminPatience)
		response, err := call(apiconnect.NewClusterClient(c.driver.At()), attempt, request)
		if cancel(); err == nil {
			return response, nil
		}
		refusal := driver.WireRefusal(err)
		if doubt = doubt || refusal == nil || refusal.OutcomeUnknown; refusal != nil && !refusal.Code.Retryable() {
			refusal.OutcomeUnknown = doubt
			return response, publicError(refusal)
		}
		if stop := errors.Join(pause.Wait(ctx), c.driver.Err()); stop != nil {
			return response, publicError(errors.Join(&api.Error{Code: api.Code_CODE_UNAVAILABLE, Message: err.Error(), OutcomeUnknown: true}, stop))
		}
	}
}
