package backup_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The disk is full once the node has saved its identity, and has begun to make replicas of the copies.
func TestARestoreThatFailsAfterTheIdentityIsSavedCanBeRepeated(t *testing.T) {
	dir := start(t, nodetest.Options{}).putParcels().take()
	var full atomic.Bool
	full.Store(true)
	s := start(t, nodetest.Options{Empty: true, Configure: func(_ int, cfg *node.Config) {
		cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "partition-") && !strings.Contains(op.Path, "restoring-") {
				return syscall.ENOSPC
			}
			return nil
		}))
	}})
	if _, err := s.job(dir).Restore(t.Context(), s.Addrs, 0); err == nil || !strings.Contains(err.Error(), "run the restore again") {
		t.Fatalf("the first restore ends with %v", err)
	}
	full.Store(false)
	s.Await("a restore to succeed", func() bool {
		_, err := s.job(dir).Restore(t.Context(), s.Addrs, 0)
		if err != nil && !strings.Contains(err.Error(), "try again") && s.Node(0).Layout() == nil {
			t.Fatal(err)
		}
		return err == nil
	})
	s.requireParcels()
}
