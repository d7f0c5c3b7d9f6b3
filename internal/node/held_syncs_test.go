package node_test

import (
	"context"
	"fmt"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// It is not parallel, since it measures the stacks of the whole process.
func TestSyncsWhosePositionsAreBeingCheckedKeepToTheClientsBudget(t *testing.T) {
	const budget, members, streams = 64 << 20, 2000, 64
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = budget }})
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	do := func(ctx context.Context, effect *api.Effect) error {
		_, err := d.Do(ctx, &api.Command{Effects: []*api.Effect{effect}})
		return err
	}
	var holding []*api.Position
	for i := range streams {
		holding = append(holding, &api.Position{Stream: fmt.Sprint("s", i), Offset: 1})
		if err := do(t.Context(), &api.Effect{Kind: &api.Effect_Append{Append: &api.Append{Stream: holding[i].Stream, Records: [][]byte{{1}}}}}); err != nil {
			t.Fatal(err)
		}
	}
	stacks := func() int64 {
		sample := []metrics.Sample{{Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	before := stacks()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var syncing sync.WaitGroup
	for i := range members {
		syncing.Go(func() { // To refuse some is fine.
			sync := &api.SyncGroup{Group: fmt.Sprint("g", i), Member: "m", Holding: slices.Clone(holding)}
			_ = do(ctx, &api.Effect{Kind: &api.Effect_SyncGroup{SyncGroup: sync}})
		})
	}
	go func() {
		defer cancel()
		syncing.Wait()
	}()
	var grown int64
	for ; ctx.Err() == nil && grown <= 4*budget; time.Sleep(10 * time.Millisecond) {
		grown = max(grown, stacks()-before)
	}
	cancel()
	syncing.Wait()
	if grown > 2*budget {
		t.Errorf("%d syncs of under 1 KiB each take %d MiB in stacks alone, with a budget of %d MiB for all clients", members, grown>>20, budget>>20)
	}
}
