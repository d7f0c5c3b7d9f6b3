package node_test

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// It is not parallel, since it measures the memory of the whole process.
func TestPopsOverHTTPLeaveNothingBehindOnceTheyAreAnswered(t *testing.T) {
	const budget, partitions, pops, callers = 64 << 20, 16, 3000, 16
	cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions, Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = budget }})
	inUse := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc + stats.StackInuse)
	}
	// The first is the control.
	for _, queues := range []int64{1, pops} {
		client := cluster.Client.HTTP(callers)
		service := apiconnect.NewQueuesClient(client, trust.URL(cluster.Addrs[0]))
		if _, err := service.Describe(t.Context(), &api.DescribeQueue{Queue: "q"}); err != nil {
			t.Fatal(err)
		}
		before, goroutines := inUse(), runtime.NumGoroutine()
		var sent atomic.Int64
		var calling sync.WaitGroup
		for range callers {
			calling.Go(func() {
				for i := sent.Add(1); i <= pops; i = sent.Add(1) { // To refuse some is fine.
					_, _ = service.Pop(t.Context(), &api.PopRequest{Queue: fmt.Sprint("shipper-", i%queues), WaitMs: 1})
				}
			})
		}
		calling.Wait()
		client.CloseIdleConnections()
		// The counts that were begun last end within a second. Those that nobody ends would stay for 30 s.
		var grown int64
		var left int
		for giveUp := time.Now().Add(5 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			grown, left = inUse()-before, runtime.NumGoroutine()-goroutines
			if grown <= budget && left <= pops || time.Now().After(giveUp) {
				break
			}
		}
		t.Logf("%d pops of %d queues have left %d MiB and %d goroutines", pops, queues, grown>>20, left)
		if grown > 2*budget || left > pops {
			t.Errorf("all pops have been answered and their client has gone, and the budget for all clients is %d MiB", budget>>20)
		}
	}
}
