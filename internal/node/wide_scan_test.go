package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// With the default budget, which is four times this, it takes four times the partitions and keys.
func TestAScanOverHTTPIsAnsweredHoweverManyPartitionsHaveLargeValues(t *testing.T) {
	t.Parallel()
	const budget, partitions, keys = 96 << 20, 16, 64
	cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions, Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = budget }})
	service := apiconnect.NewKeysClient(cluster.Client.At(cluster.Addrs[0]))
	for i := range keys {
		if _, err := service.Put(t.Context(), &api.Put{Key: fmt.Sprint("document/", i), Value: make([]byte, 1_000_000)}); err != nil {
			t.Fatal(err)
		}
	}
	var err error
	for try := range 3 { // Nobody else uses the node.
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		var page *api.ScanResult
		page, err = service.Scan(ctx, &api.Scan{Prefix: "document/"})
		cancel()
		if err == nil && len(page.Keys) > 0 && page.Keys[0].Key == "document/0" {
			return
		}
		t.Logf("try %d: %d keys, %v", try+1, len(page.GetKeys()), err)
	}
	t.Error("an idle node never gives the first page")
}

// One page needs more than the pool of the smallest node, and each partition offers one.
func TestTheSmallestNodeListsAndPollsLargeValues(t *testing.T) {
	t.Parallel()
	const keys = 40
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 8, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.ClientBytes = 48 << 20
	}})
	service := apiconnect.NewKeysClient(cluster.Client.At(cluster.Addrs[0]))
	start, err := service.Poll(t.Context(), &api.WatchRequest{Prefix: true})
	if err != nil {
		t.Fatal(err)
	}
	for i := range keys {
		if _, err := service.Put(t.Context(), &api.Put{Key: fmt.Sprint(i), Value: make([]byte, 1_000_000)}); err != nil {
			t.Fatal(err)
		}
	}
	for range 3 {
		if page, err := service.Scan(t.Context(), &api.Scan{}); err != nil || len(page.Keys) == 0 || page.Keys[0].Key != "0" {
			t.Fatalf("a scan gave %d keys: %v", len(page.GetKeys()), err)
		}
		if page, err := service.Poll(t.Context(), &api.WatchRequest{Prefix: true, Cursor: start.Cursor}); err != nil || len(page.Changes) == 0 {
			t.Fatalf("a poll gave %d changes: %v", len(page.GetChanges()), err)
		}
	}
}
