//go:build open

package node_test

import (
	"strings"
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

// The new half's files are what fills the disk of node 3.
func TestANodeWhoseDiskFillsDuringASplitCanBeDrained(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 2 && strings.Contains(op.Path, "fork-") {
				full.Store(true)
			}
			if i == 2 && full.Load() && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	}})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	connect(t, c.Addrs...).put("key", "value")
	c.AddNode()
	if _, err := admin.Split(t.Context(), &api.Split{Partition: 1}); err != nil {
		t.Fatal(err)
	}
	c.Await("the disk to fill", full.Load)

	if _, err := admin.SetDuty(t.Context(), &api.SetDuty{Node: 3, Duty: api.Duty_DUTY_DRAIN}); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); len(c.Node(0).Layout().PartitionsOn(3)) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 45*time.Second {
			left, _ := admin.ListOperations(t.Context(), &api.Empty{})
			t.Fatalf("the drain has not ended after 45 s: %v", left.GetOperations())
		}
	}
}
