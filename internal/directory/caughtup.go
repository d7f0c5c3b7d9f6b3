package directory

import (
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
)

// lookGap separates two looks at the cluster, and so is about how far a replica that has caught up may trail.
const lookGap = 100 * time.Millisecond

// AwaitCaughtUp returns once any one node could stop and no partition would have to wait for
// another: all have a leader, and all their replicas vote and have applied what was committed at the
// look before. Otherwise its error says what was still amiss when ctx ended. tell, if not nil, hears
// what is amiss after each look.
func AwaitCaughtUp(ctx context.Context, look func(context.Context) (*api.ClusterStatus, error), tell func(amiss error)) error {
	var before *api.ClusterStatus
	amiss := ctx.Err()
	for {
		now, err := look(ctx)
		if err == nil {
			err = checkCaughtUp(before, now)
		}
		if err == nil {
			return nil
		}
		before = now
		if amiss == nil || ctx.Err() == nil { // That the time is up explains less than the look before.
			amiss = err
		}
		if tell != nil {
			tell(amiss)
		}
		select {
		case <-time.After(lookGap):
		case <-ctx.Done():
			return amiss
		}
	}
}

// replicasOf sorts the replicas by partition and node. A node that is stopping counts as gone.
func replicasOf(status *api.ClusterStatus) map[uint32]map[uint32]*api.ReplicaStatus {
	all := map[uint32]map[uint32]*api.ReplicaStatus{}
	for _, node := range status.GetNodes() {
		for _, r := range node.Replicas {
			if all[r.Partition] == nil {
				all[r.Partition] = map[uint32]*api.ReplicaStatus{}
			}
			if !node.Stopping {
				all[r.Partition][node.Node.GetId()] = r
			}
		}
	}
	return all
}

func leaderOf(replicas map[uint32]*api.ReplicaStatus) (leader *api.ReplicaStatus) {
	for _, r := range replicas {
		if r.Leads() && r.Term > leader.GetTerm() {
			leader = r
		}
	}
	return leader
}

// CheckGrown fails while a group has too few replicas to spare one, as after a recovery. Three are the fewest that can.
// A cluster of one node is let off, since nobody expects that to serve while it is stopped.
func CheckGrown(layout *api.Layout, p *api.Partition) error {
	if len(p.Nodes) < min(3, int(layout.Replicas)) && len(layout.Nodes) > 1 {
		return fmt.Errorf("partition %d has only %d of its %d replicas", p.Id, len(p.Nodes), layout.Replicas)
	}
	return nil
}

// CheckLinked fails if two nodes of a group have no direct link. Raft takes no detours, so they cannot make a majority together.
func CheckLinked(status *api.ClusterStatus) error {
	for _, n := range status.Nodes {
		for _, d := range n.Detours {
			for _, p := range status.Layout.PartitionsOn(n.Node.GetId()) {
				if p.IsOn(d.To) {
					return fmt.Errorf("node %d has no link to node %d, and both have a replica of partition %d", n.Node.GetId(), d.To, p.Id)
				}
			}
		}
	}
	return nil
}

func checkCaughtUp(before, now *api.ClusterStatus) error {
	earlier, later := replicasOf(before), replicasOf(now)
	for _, p := range now.Layout.Partitions {
		if err := CheckGrown(now.Layout, p); err != nil {
			return err
		}
		for _, node := range p.Nodes {
			switch r := later[p.Id][node]; {
			case r == nil:
				return fmt.Errorf("node %d, which has a replica of partition %d, is down or stopping", node, p.Id)
			case r.Problem != "" || !r.TakesPart():
				return fmt.Errorf("the replica of partition %d on node %d is a %s: %s", p.Id, node, r.Role, r.Problem)
			case r.AppliedIndex < leaderOf(earlier[p.Id]).GetCommitIndex():
				return fmt.Errorf("the replica of partition %d on node %d is still catching up", p.Id, node)
			case r.Format < now.Layout.Format:
				return fmt.Errorf("the replica of partition %d on node %d has yet to go on to format %d", p.Id, node, now.Layout.Format)
			}
		}
	}
	for _, p := range now.Layout.Partitions {
		if leaderOf(earlier[p.Id]) == nil || leaderOf(later[p.Id]) == nil {
			return fmt.Errorf("partition %d has not had a leader for two looks in a row", p.Id)
		}
	}
	return nil
}
