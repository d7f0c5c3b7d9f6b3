package replica_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
)

// The clock is a fake one, on which only syncs take time. So this counts how many come one after the other.
func TestAFoundingWaitsForFewSyncs(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		slow := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Hour)
			}
			return nil
		}))
		began := time.Now()
		if err := replica.Found(slow, dir+"/replica", 1, []uint32{1}, format.Oldest); err != nil {
			t.Fatal(err)
		}
		if syncs := int(time.Since(began) / time.Hour); syncs > 10 {
			t.Errorf("it waited for %d syncs in a row", syncs)
		}
	})
}
