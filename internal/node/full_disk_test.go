//go:build open

package node_test

import (
	"io/fs"
	"path/filepath"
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

// bytesIn adds up the files in a folder, or only those of replicas.
func bytesIn(dir string, onlyReplicas bool) (sum int64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() && (!onlyReplicas || strings.Contains(path, "partition-")) {
			sum += info.Size()
		}
		return nil
	})
	return sum
}

// As on a real disk that is full, files can be made, renamed and deleted, but none can grow until others have made room.
func TestADrainFreesTheRoomOnAFullDisk(t *testing.T) {
	t.Parallel()
	var capacity atomic.Int64
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		if dir := cfg.Dir; i == 2 {
			cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if most := capacity.Load(); most != 0 && op.Kind == errorfs.OpFileWrite && bytesIn(dir, false) >= most {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
	}})
	connect(t, c.Addrs...).put("key", "value")
	c.AddNode()
	c.Stop(2)
	capacity.Store(bytesIn(c.Dir(2), false) - 2048) // Half of a block is lost to rounding.
	c.Restart(2)

	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	if _, err := admin.SetDuty(t.Context(), &api.SetDuty{Node: 3, Duty: api.Duty_DUTY_DRAIN}); err != nil {
		t.Fatal(err)
	}
	c.Await("the drain", func() bool { return len(c.Node(2).Layout().PartitionsOn(3)) == 0 })
	for began := time.Now(); bytesIn(c.Dir(2), true) > 0; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("20 s after it was drained, the node still holds %d bytes of replicas, and its disk is still full", bytesIn(c.Dir(2), true))
		}
	}
}
