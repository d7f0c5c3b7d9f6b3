package node_test

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/peers"
)

// watchDisk shows each operation on a node's disk to see, before it happens.
func watchDisk(see func(errorfs.Op)) func(int, *node.Config) {
	return func(_ int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error { see(op); return nil }))
	}
}

// A node has two seconds to confirm a revocation, which a slow disk must not spend on saving one layout twice.
func TestALayoutThatIsOnTheDiskIsConfirmedWithoutAWrite(t *testing.T) {
	t.Parallel()
	var saves atomic.Uint64
	c := nodetest.Start(t, nodetest.Options{Configure: watchDisk(func(op errorfs.Op) {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "identity") {
			saves.Add(1)
		}
	})})
	version := &nodepb.Version{ClusterId: c.Layout.ClusterId, Version: c.Layout.Version, Addr: c.Addrs[0]}
	for range 20 {
		sure(peers.Client{}.Gossip(c.Addrs[0]).Confirm(t.Context(), version))
	}
	// The founding saves one more.
	if saved, layouts := saves.Load(), c.Node(0).Layout().Version; saved > layouts+1 {
		t.Errorf("%d layouts were saved %d times", layouts, saved)
	}
}

// Each replica takes about twenty syncs, so one after the other they would outlast the time that a founding has.
func TestReplicasAreFoundedSideBySide(t *testing.T) {
	t.Parallel()
	secondBegun := make(chan struct{})
	noteSecond := sync.OnceFunc(func() { close(secondBegun) })
	var first sync.Once
	nodetest.Start(t, nodetest.Options{Partitions: 2, Configure: watchDisk(func(op errorfs.Op) {
		if strings.Contains(op.Path, "partition-2") {
			noteSecond()
		} else if strings.Contains(op.Path, "partition-1") {
			first.Do(func() {
				select {
				case <-secondBegun:
				case <-time.After(30 * time.Second):
					t.Error("the second partition waits for the first")
				}
			})
		}
	})})
}

// The parent's disk fails at the very end of its fork, so it is opened again and repeats that while the new half serves.
func TestARepeatedForkLeavesTheNewHalfRunning(t *testing.T) {
	t.Parallel()
	var forks, opens atomic.Uint64
	serving := make(chan struct{})
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpRemoveAll || !strings.HasSuffix(op.Path, "fork-2") || forks.Add(1) > 1 {
				return nil
			}
			select {
			case <-serving:
			case <-t.Context().Done():
			}
			return errorfs.ErrInjected
		}))
		cfg.Tune = func(cfg *replica.Config) {
			if cfg.Group == 2 {
				opens.Add(1)
			}
		}
	}})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	sure(admin.Split(t.Context(), &api.Split{Partition: 1, At: api.Slots / 2}))
	c.Await("the new half to lead", func() bool {
		return forks.Load() > 0 && slices.ContainsFunc(sure(admin.LocalStatus(t.Context(), &api.Empty{})).Replicas,
			func(r *api.ReplicaStatus) bool { return r.Partition == 2 && r.Leads() })
	})
	before := opens.Load()
	close(serving)
	c.Await("the second fork", func() bool { return forks.Load() > 1 })
	if opens.Load() != before {
		t.Error("the new half was stopped, and opened again")
	}
}
