//go:build open

package node_test

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAClientsWaitsDoNotKeepOutItsWrites(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Partitions: 1, Configure: func(_ int, cfg *node.Config) { cfg.ClientBytes = 24 << 20 }})
	user := connect(t, c.Addrs...)
	defer user.follow(12_000)()
	for began := time.Now(); time.Since(began) < 20*time.Second; {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		client{user.Driver, t, ctx}.put("key", "value")
		cancel()
	}
}
