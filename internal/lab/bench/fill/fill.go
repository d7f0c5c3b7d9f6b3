// Package fill gives a cluster a workload's cloned sleepers and ended runs, far faster than they could be run.
//
// A few of each, the patterns, really run. Then the nodes are stopped, and each row that has a pattern's name in its key is
// written again under other names. So the rows are those of today's views. journal/design/cold-instruments.md says how the result differs
// from a cluster that has run them all.
package fill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/lab/bench/figures"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// stageTimeout bounds each wait for the nodes.
const stageTimeout = 10 * time.Minute

// Cluster fills the default namespace of a new cluster, and returns once that is healthy again. With cloned sleepers it also
// creates the trucks, since those must lack the room that the sleepers hold. It tells say what it does.
func Cluster(ctx context.Context, c *cluster.Cluster, s *workload.Schedule, say func(format string, args ...any)) (*figures.Fill, error) {
	say("Running %d bookings and %d other runs, as patterns.", workload.Patterns(s.Clones()), workload.Patterns(s.Ended))
	if err := prepare(ctx, c, s); err != nil {
		return nil, err
	}
	say("Cloning them into %d sleeping bookings and %d ended runs.", s.Clones(), s.Ended)
	began, partitions := time.Now(), c.Layout.DataPartitions()
	states, bytes := make([]replicaStates, len(partitions)), make([]uint64, len(partitions))
	err := parallel.Count(len(partitions), len(partitions), func(i int) (err error) {
		if states[i], err = findStates(c, partitions[i].Id); err == nil {
			bytes[i], err = clone(ctx, states[i].newest, s, partitions[i])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	filled := &figures.Fill{Runs: s.Clones() + s.Ended, Seconds: time.Since(began).Seconds()}
	for _, n := range bytes {
		filled.Bytes += n
	}
	if err := parallel.Each(states, replicaStates.spread); err != nil {
		return nil, err
	}
	if s.NodeMemoryMB > 0 { // A start is timed as after a reboot.
		if err := parallel.Each(c.Nodes, (*cluster.Node).EvictFiles); err != nil {
			return nil, err
		}
	}
	began = time.Now()
	if err := restart(ctx, c); err != nil {
		return nil, fmt.Errorf("start the filled nodes: %w", err)
	}
	filled.ServingAfter = time.Since(began).Seconds()
	say("%v", filled)
	return filled, nil
}

// prepare leaves the nodes down, with the patterns in the store of at least one replica of each partition.
func prepare(ctx context.Context, c *cluster.Cluster, s *workload.Schedule) error {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	if err := runPatternsAt(ctx, c.Credentials, strings.Join(c.Addrs(), ","), s); err != nil {
		return err
	}
	if err := flush(ctx, c); err != nil {
		return fmt.Errorf("have the nodes flush: %w", err)
	}
	return parallel.Each(c.Nodes, (*cluster.Node).Kill)
}

func runPatternsAt(ctx context.Context, credentials cluster.Credentials, addrs string, s *workload.Schedule) error {
	client, err := keelson.Connect(ctx, credentials.Options(addrs, api.DefaultNamespace))
	if err != nil {
		return err
	}
	return errors.Join(runPatterns(ctx, client, s), client.Close())
}

// flush begins a backup, since a replica's copy for that is made by a flush.
func flush(ctx context.Context, c *cluster.Cluster) error {
	reach, err := c.Credentials.Client()
	if err != nil {
		return err
	}
	manifest, err := apiconnect.NewBackupsClient(reach.At(c.Nodes[0].Addr)).Cut(ctx, &api.Empty{})
	if err != nil {
		return err
	}
	return parallel.Each(manifest.Copies, func(cut *api.Copy) error {
		return wait.Until(ctx, func() (err error) {
			for _, n := range c.Hosts(cut.Partition) {
				if _, err = apiconnect.NewBackupsClient(reach.At(n.Addr)).ListCopy(ctx, cut); err == nil {
					break
				}
			}
			return err
		})
	})
}

func restart(ctx context.Context, c *cluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	if err := parallel.Each(c.Nodes, func(n *cluster.Node) error { return n.Start(ctx) }); err != nil {
		return err
	}
	return c.AwaitHealthy(ctx)
}
