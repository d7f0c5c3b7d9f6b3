package node_test

import (
	"context"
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

// scrubbed gives the status of partition 1 on a cluster's first node.
func scrubbed(ctx context.Context, c *nodetest.Cluster) *api.ReplicaStatus {
	status, _ := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0])).LocalStatus(ctx, &api.Empty{})
	for _, r := range status.GetReplicas() {
		if r.Partition == 1 {
			return r
		}
	}
	return nil
}

// awaitScrub returns once a scrub that began after this call has passed, or has found damage.
func awaitScrub(ctx context.Context, c *nodetest.Cluster) (damage string) {
	began := time.Now()
	c.Await("a scrub", func() bool {
		since := time.Since(began).Milliseconds()
		r := scrubbed(ctx, c)
		damage = r.GetDamage()
		return damage != "" || r != nil && r.ScrubAgeMs != nil && *r.ScrubAgeMs < since
	})
	return damage
}

func TestAReadErrorThatPassesIsNotDamageForGood(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	c := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.ScrubEvery = 200 * time.Millisecond
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "log/manifest") {
				return syscall.EIO
			}
			return nil
		}))
	}})
	connect(t, c.Addrs...).put("key", "value")
	failing.Store(true)
	c.Await("the damage", func() bool { return scrubbed(t.Context(), c).GetDamage() != "" })
	failing.Store(false)
	c.Await("the damage to be taken back", func() bool { return scrubbed(t.Context(), c).GetDamage() == "" })
	if damage := awaitScrub(t.Context(), c); damage != "" {
		t.Fatal(damage)
	}
}

// rotsInFirstFounder has a bad sector in node 1's replica of partition 1, until that is rebuilt.
func rotsInFirstFounder(rotten *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isFounders := strings.Contains(op.Path, "partition-1/member-0000000100000001")
		if rotten.Load() && op.Kind == errorfs.OpOpen && isFounders && strings.HasSuffix(op.Path, "log/manifest") {
			return syscall.EIO
		}
		return nil
	}))
}

func TestADamagedReplicaKeepsItsVoteUntilANewCopyFits(t *testing.T) {
	t.Parallel()
	var (
		rotten atomic.Bool
		taken  [3]atomic.Uint64
	)
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.ScrubEvery, cfg.FS = 200*time.Millisecond, smallDisk{rotsInFirstFounder(&rotten), &taken[i]}
	}})
	connect(t, c.Addrs...).put("key", "value")
	awaitScrub(t.Context(), c)
	founder := scrubbed(t.Context(), c).MemberId
	taken[0].Store(smallDiskBytes - 1<<20)
	c.Await("the disk to be seen full", func() bool {
		return sure(admin(c.Addrs[0]).LocalStatus(t.Context(), &api.Empty{})).GetDiskSpareBytes() < 0
	})
	rotten.Store(true)
	waits := func(r *api.ReplicaStatus) bool {
		return r.GetRole() == "follower" && strings.Contains(r.Damage, "more bytes for a new copy")
	}
	c.Await("the damage", func() bool {
		r := scrubbed(t.Context(), c)
		return waits(r) || r.GetMemberId() != founder
	})
	for range 30 {
		if time.Sleep(100 * time.Millisecond); len(sure(filepath.Glob(c.Dir(0)+"/partition-1/member-00000001*"))) == 0 {
			t.Fatal("it has given up its vote")
		}
	}
	taken[0].Store(0)
	c.Await("the rebuild", func() bool {
		r := scrubbed(t.Context(), c)
		return r.TakesPart() && r.MemberId != founder
	})
}
