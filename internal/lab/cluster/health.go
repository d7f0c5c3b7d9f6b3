package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// HealTimeout is how long a cluster may take to recover by itself, once its faults have ended.
const HealTimeout = 90 * time.Second

// AwaitHealthy waits until every partition has one leader, and all its other replicas follow as
// voters, under one and the same layout. So it also waits for moves to end.
func (c *Cluster) AwaitHealthy(ctx context.Context) error {
	return c.await(ctx, func() error {
		layout := c.knownLayout()
		replicas := c.allReplicas(ctx, layout.Partitions)
		err := parallel.Each(layout.Partitions, func(p *api.Partition) error { return checkHealth(p, replicas[p.Id]) })
		if err != nil {
			c.NewestLayout(ctx) // all of a partition's hosts may have changed
		}
		if err == nil && c.knownLayout() != layout {
			return errors.New("the layout is still changing")
		}
		return err
	})
}

func checkHealth(p *api.Partition, replicas map[*Node]*api.ReplicaStatus) error {
	roles, problems := map[string]int{}, ""
	for n, r := range replicas {
		roles[r.Role]++
		if r.Problem != "" {
			problems += fmt.Sprintf("; %s: %s", n.Name, r.Problem)
		}
	}
	if len(p.Leaving)+len(p.Arriving) > 0 {
		problems += fmt.Sprintf("; nodes %v are leaving, and %v arriving", p.Leaving, p.Arriving)
	}
	if roles["leader"] != 1 || roles["follower"] != len(p.Nodes)-1 || problems != "" {
		return fmt.Errorf("the %d replicas of partition %d are %v%s", len(p.Nodes), p.Id, roles, problems)
	}
	return nil
}

// AwaitCaughtUp is `keelson cluster wait`.
func (c *Cluster) AwaitCaughtUp(ctx context.Context) error {
	return directory.AwaitCaughtUp(ctx, func(ctx context.Context) (*api.ClusterStatus, error) {
		up := slices.DeleteFunc(c.Members(), func(n *Node) bool { return !n.Up() })
		if len(up) == 0 {
			return nil, errors.New("no node is up")
		}
		return up[rand.N(len(up))].Admin.Status(ctx, &api.Empty{})
	}, nil)
}

// AwaitCaughtUp waits until each of the node's replicas is a voter that has applied what its peers
// had committed at the look before.
func (n *Node) AwaitCaughtUp(ctx context.Context) error {
	c := n.cluster
	behind, committed := slices.Clone(c.knownLayout().Partitions), map[uint32]uint64{}
	return c.await(ctx, func() error {
		all := c.allReplicas(ctx, behind)
		behind = slices.DeleteFunc(behind, func(p *api.Partition) bool {
			before, looked := committed[p.Id]
			committed[p.Id] = 0
			for _, r := range all[p.Id] {
				committed[p.Id] = max(committed[p.Id], r.CommitIndex)
			}
			own := all[p.Id][n]
			return !slices.Contains(c.Hosts(p.Id), n) || looked && own != nil && own.Problem == "" && own.AppliedIndex >= before
		})
		if len(behind) > 0 {
			return fmt.Errorf("%s has not caught up with partition %d", n.Name, behind[0].Id)
		}
		return nil
	})
}

// AwaitAtRest waits until the layout asks for nothing more, and every group is whole.
func (c *Cluster) AwaitAtRest(ctx context.Context) error {
	return wait.Until(ctx, func() error {
		if err := c.AwaitHealthy(ctx); err != nil {
			return err
		}
		return c.checkOperations(ctx)
	})
}

func (c *Cluster) checkOperations(ctx context.Context) error {
	if left := placement.Operations(c.NewestLayout(ctx), nil); len(left) > 0 {
		return fmt.Errorf("operations have not finished: %v", left)
	}
	return nil
}

// CheckMembers fails while a node is on its way in or out.
func (c *Cluster) CheckMembers(ctx context.Context) error {
	layout := c.NewestLayout(ctx)
	return parallel.Each(c.All(), func(n *Node) error {
		if listed := layout.NodeAt(n.Addr); (listed == nil) != n.Outside() || listed.GetLost() {
			return fmt.Errorf("%s is in the layout as {%v}, and whether it has ended is %t", n.Name, listed, n.Outside())
		}
		return nil
	})
}

// AwaitTidy waits until every change of shape has ended, and has left nothing behind.
func (c *Cluster) AwaitTidy(ctx context.Context) error {
	return wait.Until(ctx, func() error {
		if err := errors.Join(c.AwaitAtRest(ctx), c.CheckMembers(ctx)); err != nil {
			return err
		}
		layout := c.NewestLayout(ctx)
		return errors.Join(
			parallel.Each(layout.Partitions, func(p *api.Partition) error { return c.checkGroup(ctx, p, layout.Replicas) }),
			parallel.Each(c.Members(), func(n *Node) error { return n.CheckFolder(layout) }))
	})
}

func (c *Cluster) checkGroup(ctx context.Context, p *api.Partition, replicas uint32) error {
	found := c.Replicas(ctx, p.Id)
	if len(found) != int(replicas) {
		return fmt.Errorf("partition {%v} is on %d nodes, and should be on %d", p, len(found), replicas)
	}
	for n, r := range found {
		if r.Slot != p.Slot || r.SlotEnd != p.SlotEnd || r.Sweeping || r.Placed != p.Placed {
			return fmt.Errorf("the layout has {%v}, and %s has {%v}", p, n.Name, r)
		}
	}
	return nil
}

// CheckFolder wants one member of each group that the node hosts, and no more.
func (n *Node) CheckFolder(layout *api.Layout) error {
	var want, have []string
	for _, p := range layout.Partitions {
		if slices.Contains(p.Nodes, n.ID()) {
			want = append(want, fmt.Sprint("partition-", p.Id), fmt.Sprintf("partition-%d/member", p.Id))
		}
	}
	for _, pattern := range []string{"partition-*", "deleted-*", "*/member-*", "*/damaged-*", "*/incoming", "*/scratch/*"} {
		paths, _ := filepath.Glob(filepath.Join(n.Dir, pattern)) // it is well-formed
		for _, path := range paths {
			name := strings.TrimPrefix(path, n.Dir+"/")
			if pattern == "*/member-*" {
				name = filepath.Dir(name) + "/member"
			}
			have = append(have, name)
		}
	}
	slices.Sort(want)
	if !slices.Equal(want, slices.Sorted(slices.Values(have))) {
		return fmt.Errorf("%s holds %v, and should hold %v", n.Name, have, want)
	}
	return nil
}
