package node_test

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// A replica by itself would keep its changes until they come to 32 MiB, and 8 MiB of its log.
func TestWritesThatAreSpreadOverManyPartitionsKeepToOneBudget(t *testing.T) {
	const partitions, rounds, writers, each = 128, 12, 16, 8
	c := connect(t, nodetest.Start(t, nodetest.Options{Partitions: partitions}).Addrs...)
	before, value := liveBytes(), make([]byte, api.MaxValueBytes)
	for round := range rounds {
		var writing errgroup.Group
		writing.SetLimit(writers)
		for i := range writers * each {
			writing.Go(func() error {
				put := &api.Put{Key: fmt.Sprint(round, "/", i), Value: value}
				_, err := c.Do(t.Context(), &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Put{Put: put}}}})
				return err
			})
		}
		check(t, writing.Wait())
		if grown := liveBytes() - before; grown > 1<<30 {
			t.Fatalf("after %d puts, the node holds %d MiB more", (round+1)*writers*each, grown>>20)
		}
	}
}
