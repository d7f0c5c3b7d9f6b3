package backup_test

import (
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/objects"
)

// namesake is a store on any of several servers.
type namesake struct{ objects.Folder }

func (namesake) String() string { return "s3://backups/prod" }

func TestTwoArchivesOfOneAddressHaveAHoldEach(t *testing.T) {
	t.Parallel()
	s := startInMemory(t, oneSmallNode)
	holdOf := func(store objects.Store) uint64 {
		var hold atomic.Uint64
		sh := s.shipJob(s.storeJob(store, func(c call) error {
			if keep := new(api.KeepLogs); c.method == "KeepLogs" && keep.UnmarshalVT(c.body) == nil {
				hold.Store(keep.Archive)
			}
			return nil
		}))
		sh.catchUp()
		s.Await("a hold", func() bool { return hold.Load() != 0 })
		s.check(sh.stop())
		return hold.Load()
	}
	near, far := namesake{objects.Folder(t.TempDir())}, namesake{objects.Folder(t.TempDir())}
	if first, other, again := holdOf(near), holdOf(far), holdOf(near); other == first || again != first {
		t.Errorf("an archive has the hold %x, its namesake %x, and its next shipper %x", first, other, again)
	}
}
