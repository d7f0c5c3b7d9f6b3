//go:build open

package worker_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/lab/cluster/delay"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestStepsThatLookUpOneKeyShareCommits(t *testing.T) {
	const runs, syncTime = 100, 30 * time.Millisecond
	s := site{Cluster: nodetest.Start(t, nodetest.Options{Partitions: 2, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.FS = delay.Network{Sync: syncTime}.FS(cfg.FS)
	}})}.in(t, "default")
	key, ids := s.name("site", 1), make([]string, runs)
	var starts sync.WaitGroup
	for i := range ids {
		ids[i] = s.name(fmt.Sprint("run", i), 0)
		starts.Go(func() { s.start(ids[i], "") })
	}
	starts.Wait()
	began := time.Now()
	s.serve(keelson.WorkerOptions{}, func(run *keelson.Run, _ string) (string, error) { return "", swap(run, "add", key, 1) })
	for _, id := range ids {
		s.await(id)
	}
	if took := time.Since(began); took >= runs*syncTime {
		t.Errorf("%d steps took %v, which is a sync or more for each", runs, took)
	}
}
