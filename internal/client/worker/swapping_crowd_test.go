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

func TestACrowdOfStepsThatLookUpOneKeyEnds(t *testing.T) {
	t.Parallel()
	swapInACrowd(t, 20, time.Millisecond)
}

// swapInACrowd has each run add to one key by a swap, and tells how long that took. All must end, and each must count once.
func swapInACrowd(t *testing.T, runs int, syncTime time.Duration) time.Duration {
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
	took := time.Since(began)
	if count := s.count(key); count != runs {
		t.Fatalf("%d runs have ended, and the key is at %d", runs, count)
	}
	return took
}
