package node_test

import (
	"context"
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

// scrubbed gives the status of partition 1 on a cluster's only node.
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
