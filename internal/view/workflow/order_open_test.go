//go:build open

package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// No run id can carry this route, so a job's run lives in another partition than its place, and can be lost without it.
func TestAnOrderKeyGoesOnAfterARecoveryHasLostItsRun(t *testing.T) {
	c := newCluster(t)
	key, partitions := strings.Repeat("k", api.MaxNameBytes), []int{home, site, third}
	for range 20 {
		c.do(&api.Push{Queue: jobs, OrderKey: key})
	}
	var workers []*worker
	for _, p := range partitions {
		workers = append(workers, c.worker(p, longLease))
	}
	next := func() (*held, int) {
		t.Helper()
		for range 3 {
			c.settle()
			for i, w := range workers {
				if runs := w.claim(1); len(runs) > 0 {
					return runs[0], i
				}
			}
		}
		t.Fatal("the key's jobs wait, though none of its runs is left")
		return nil, 0
	}
	for {
		var recoveries []func()
		for _, p := range partitions {
			recoveries = append(recoveries, c.survivor(p))
		}
		run, i := next()
		if config := c.partitions[partitions[i]].machine.Config(); config.Slot <= api.RouteSlot(namespace, key) &&
			api.RouteSlot(namespace, key) < config.SlotEnd {
			run.finish("")
			continue
		}
		recoveries[i]()
		c.pass(2 * longLease)
		for i, p := range partitions {
			workers[i] = c.worker(p, longLease)
		}
		next()
		return
	}
}
