package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/process"
)

// awaitAtRest waits until the layout asks for nothing more, and every group is whole.
func awaitAtRest(ctx context.Context, c *cluster.Cluster) error {
	return await(ctx, func() error {
		if err := c.AwaitHealthy(ctx); err != nil {
			return err
		}
		return checkOperations(ctx, c)
	})
}

func checkOperations(ctx context.Context, c *cluster.Cluster) error {
	if left := placement.Operations(c.NewestLayout(ctx), nil); len(left) > 0 {
		return fmt.Errorf("operations have not finished: %v", left)
	}
	return nil
}

// checkMembers fails while a node is on its way in or out.
func checkMembers(ctx context.Context, c *cluster.Cluster) error {
	layout := c.NewestLayout(ctx)
	return process.Each(c.All(), func(n *cluster.Node) error {
		if listed := layout.NodeAt(n.Addr); (listed == nil) != n.Outside() || listed.GetLost() {
			return fmt.Errorf("%s is in the layout as {%v}, and whether it has ended is %t", n.Name, listed, n.Outside())
		}
		return nil
	})
}

// awaitTidy waits until every change of shape has ended, and has left nothing behind.
func awaitTidy(ctx context.Context, c *cluster.Cluster) error {
	return await(ctx, func() error {
		if err := errors.Join(awaitAtRest(ctx, c), checkMembers(ctx, c)); err != nil {
			return err
		}
		layout := c.NewestLayout(ctx)
		return errors.Join(
			process.Each(layout.Partitions, func(p *api.Partition) error { return checkGroup(ctx, c, p, layout.Replicas) }),
			process.Each(c.Members(), func(n *cluster.Node) error { return checkFolder(n, layout) }))
	})
}

func checkGroup(ctx context.Context, c *cluster.Cluster, p *api.Partition, replicas uint32) error {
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

// checkFolder wants one member of each group that the node hosts, and no more.
func checkFolder(n *cluster.Node, layout *api.Layout) error {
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

// happenings are told by the nodes' logs, since a wish or a fault does not show what came of it.
var happenings = map[string]*regexp.Regexp{
	"a partition was split":               regexp.MustCompile(`gives slots`),
	"a split was wished for by load":      regexp.MustCompile(`is to be split`),
	"a split was put off":                 regexp.MustCompile(`is put off`),
	"a replica forked in doubt":           regexp.MustCompile(`forking.*proven=false`),
	"a replica passed a fork by snapshot": regexp.MustCompile(`passes a fork`),
	"a move began for a drain":            regexp.MustCompile(`moves .*being emptied`),
	"a move began for a dead node":        regexp.MustCompile(`moves .*is lost`),
	"a move began for balance":            regexp.MustCompile(`moves .*(it weighs|its zone)`),
	"a move began for more replicas":      regexp.MustCompile(`moves .*too few replicas`),
	"a move began for fewer replicas":     regexp.MustCompile(`moves .*it has too many replicas`),
	"a move ended":                        regexp.MustCompile(`has arrived`),
	"a lead was moved for balance":        regexp.MustCompile(`the lead of .* goes`),
	"a node was removed":                  regexp.MustCompile(`node \d+ is removed`),
	"a snapshot was installed":            regexp.MustCompile(`installed a snapshot`),
}

// tellHits counts what has really happened, and the faults that met each moment of it.
func tellHits(out io.Writer, c *cluster.Cluster, ops []history.Op) {
	founders := len(c.Nodes)
	hits := map[string]int{"a node joined": int(c.NewestLayout(context.Background()).LastNode) - founders}
	for _, n := range c.All() {
		log, _ := os.ReadFile(n.Log) // a spare may have none
		for name, pattern := range happenings {
			hits[name] += len(pattern.FindAll(log, -1))
		}
	}
	for _, op := range ops {
		if op.Kind == history.Fault && op.Outcome == history.Done && op.Expect != "" {
			hits["a fault struck "+op.Expect]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(hits)) {
		fmt.Fprintf(out, "hit %5d  %s\n", hits[name], name)
	}
}
