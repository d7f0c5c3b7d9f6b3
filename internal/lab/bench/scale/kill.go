package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/wire/trust"
)

const (
	// Every partition gets a write each writeEvery, from leadTime before the kill.
	writeEvery = 100 * time.Millisecond
	leadTime   = time.Second
)

// killLeaders strikes while every partition is being written to. Then it reads back all that was acknowledged.
func (r *run) killLeaders(ctx context.Context) error {
	status, err := apiconnect.NewClusterClient(trust.Client{}.At(driver.ParseAddrs(r.cluster.seeds())[0])).Status(ctx, &api.Empty{})
	if err != nil {
		return err
	}
	victims := chooseLeaders(status, r.Kill)
	if len(victims) < r.Kill {
		return fmt.Errorf("only %d leaders can be killed without a group losing two nodes, not %d", len(victims), r.Kill)
	}
	var (
		struck   atomic.Bool
		appended sync.Map // route -> int
	)
	written := make(chan error, 1)
	go func() {
		written <- r.eachPartition(func(route string) error {
			records, err := r.writeThrough(ctx, route, &struck)
			appended.Store(route, records)
			return err
		})
	}()
	err = sleep(ctx, leadTime)
	began := time.Now()
	for _, id := range victims {
		err = errors.Join(err, syscall.Kill(r.cluster.pids[id-1], syscall.SIGKILL))
	}
	for _, id := range victims {
		for err == nil && syscall.Kill(r.cluster.pids[id-1], 0) == nil {
			err = sleep(ctx, time.Millisecond)
		}
	}
	struck.Store(true)
	if err := errors.Join(err, <-written); err != nil {
		return err
	}
	r.Recovery = time.Since(began)
	err = r.eachPartition(func(route string) error {
		records, _ := appended.Load(route)
		return r.verify(ctx, route, records.(int), "second")
	})
	if err == nil {
		r.say("%d leaders were killed. Every partition had taken a new write %.2f s later, and nothing was lost.", len(victims), r.Recovery.Seconds())
	}
	return err
}

// writeThrough appends until a write that began after the strike is acknowledged, and returns the stream's length.
func (r *run) writeThrough(ctx context.Context, route string, struck *atomic.Bool) (records int, err error) {
	for records = 1; err == nil; err = sleep(ctx, writeEvery) {
		last := struck.Load()
		_, err = streams.Append(ctx, r.client, nameIn(route), []int{records})
		records++
		if last || err != nil {
			break
		}
	}
	return records, err
}

// chooseLeaders gives up to n nodes that lead a data partition, of which no two share a group.
func chooseLeaders(status *api.ClusterStatus, n int) (nodes []int) {
	hit := map[uint32]bool{}
	for _, node := range status.Nodes {
		leads := slices.ContainsFunc(node.Replicas, func(r *api.ReplicaStatus) bool { return r.Role == "leader" && r.Partition != 0 })
		shares := slices.ContainsFunc(node.Replicas, func(r *api.ReplicaStatus) bool { return hit[r.Partition] })
		if leads && !shares && len(nodes) < n {
			nodes = append(nodes, int(node.Node.GetId()))
			for _, r := range node.Replicas {
				hit[r.Partition] = true
			}
		}
	}
	return nodes
}
