package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	// agreeTimeout is how long the replicas have to come to one index. One may still be rebuilding after a fault.
	agreeTimeout = 90 * time.Second
	// compareEvery is how often they are asked meanwhile.
	compareEvery = 20 * time.Millisecond
)

// readReplicas checks that the replicas of each partition have the same state. The rest of the audit
// asks only leaders, so it would not notice a follower that has gone wrong.
func (a *Audit) readReplicas(ctx context.Context, src Source) error {
	c := comparison{}
	for began := time.Now(); ; wait.For(ctx, compareEvery) {
		// The node is chosen anew each time, since the last may have been removed from the cluster meanwhile.
		status, err := apiconnect.NewClusterClient(src.Driver.At()).Status(ctx, &api.Empty{})
		late := time.Since(began) > agreeTimeout || ctx.Err() != nil
		if err != nil && late {
			return fmt.Errorf("ask for the replicas' digests: %w", err)
		}
		if err == nil && a.compareReplicas(c, status, late) {
			a.compareRows(ctx, src, status.Layout)
			break
		}
	}
	// A replica that its peers have caught out is rebuilt from them, and agrees again. Only its log still tells.
	if src.CheckLogs != nil {
		if err := src.CheckLogs(); err != nil {
			a.breach(replicasAgree, "%v", err)
		}
	}
	return nil
}

// comparison has what the replicas of each partition have said so far. A cluster is never quite still,
// since it expires leases and old rows, so they may pass through an index at different looks.
type comparison map[uint32]*digests

type digests struct {
	// least is the highest index that any had applied at the first look. An earlier one would leave out some of the run.
	least   uint64
	byIndex map[uint64]map[uint32]uint64 // and then by node
	settled bool
}

// compareReplicas takes in one look at the cluster, and tells whether every partition is settled: its replicas
// have all shown their digests at one index, or two have differed, or it is too late.
func (a *Audit) compareReplicas(c comparison, status *api.ClusterStatus, late bool) (settled bool) {
	replicas := map[uint32]map[uint32]*api.ReplicaStatus{} // by partition, and then by node
	for _, p := range status.Layout.Partitions {
		replicas[p.Id] = map[uint32]*api.ReplicaStatus{}
	}
	for _, n := range status.Nodes {
		for _, r := range n.Replicas {
			if replicas[r.Partition] != nil && (r.Role == "leader" || r.Role == "follower") {
				replicas[r.Partition][n.Node.Id] = r
			}
		}
	}
	settled = true
	for _, p := range status.Layout.Partitions {
		d := c[p.Id]
		if d == nil {
			d = &digests{byIndex: map[uint64]map[uint32]uint64{}}
			for _, r := range replicas[p.Id] {
				d.least = max(d.least, r.AppliedIndex)
			}
			c[p.Id] = d
		}
		for node, r := range replicas[p.Id] {
			d.settled = d.settled || a.compareDigest(d, p, node, r)
		}
		if late && !d.settled {
			a.breach(replicasAgree, "the replicas of partition %d, on nodes %v, did not come to one index: %v", p.Id, p.Nodes, replicas[p.Id])
			d.settled = true
		}
		settled = settled && d.settled
	}
	return settled
}

func (a *Audit) compareDigest(d *digests, p *api.Partition, node uint32, r *api.ReplicaStatus) (settled bool) {
	if d.byIndex[r.AppliedIndex] == nil {
		d.byIndex[r.AppliedIndex] = map[uint32]uint64{}
	}
	shown := d.byIndex[r.AppliedIndex]
	for other, digest := range shown {
		if digest != r.Digest {
			a.breach(replicasAgree, "at index %d of partition %d, node %d has the digest %016x, and node %d has %016x",
				r.AppliedIndex, p.Id, node, r.Digest, other, digest)
			return true
		}
	}
	shown[node] = r.Digest
	missing := func(host uint32) bool { _, ok := shown[host]; return !ok }
	return r.AppliedIndex >= d.least && !slices.ContainsFunc(p.Nodes, missing)
}
