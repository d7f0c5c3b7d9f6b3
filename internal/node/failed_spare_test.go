//go:build open

package node_test

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Nodes 4 and 5 have no replica yet. The disk of node 4 fails, and then node 3 dies.
func TestADeadNodeIsReplacedThoughTheDiskOfOneSpareHasFailed(t *testing.T) {
	t.Parallel()
	var failed atomic.Bool
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 3 && failed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.EIO
			}
			return nil
		}))
	}})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	if _, err := admin.Configure(t.Context(), &api.Configure{ReplaceAfterMs: new(int64(2000)), BalanceAfterMs: new(int64)}); err != nil {
		t.Fatal(err)
	}
	connect(t, c.Addrs...).put("key", "value")
	c.AddNode()
	c.AddNode()
	failed.Store(true)
	defer failed.Store(false)
	c.Stop(2)

	whole := func(p *api.Partition) bool {
		return slices.Equal(slices.Sorted(slices.Values(p.Nodes)), []uint32{1, 2, 5}) && len(p.Arriving) == 0
	}
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(c.Node(0).Layout().Partitions, func(p *api.Partition) bool { return !whole(p) }) {
			return
		}
		if time.Since(began) > 45*time.Second {
			status, _ := admin.Status(t.Context(), &api.Empty{})
			t.Fatalf("45 s later, groups still have only two replicas, and node 4 reports the disk failure %q: %v",
				status.GetNodes()[3].DiskFailure, status.GetOperations())
		}
	}
}
