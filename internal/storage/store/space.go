package store

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Compactions, rewrites of segments and purges can wait, and logs and flushes cannot. So the first kind leaves room for the second,
// and to lack it is no failure of the store.

var errNoRoom = errors.New("the disk has no room for work that can wait")

// space is the free room on a store's disk. Without a file system, or if that does not tell, there is always enough.
type space struct {
	fs       vfs.FS
	dir      string
	keepFree atomic.Int64
}

// KeepFree says how much room to leave on the disk. Work that frees more than it takes may borrow half of that.
func (s *Store) KeepFree(bytes int64) { s.disk.space.keepFree.Store(bytes) }

func (s *space) free() int64 {
	if s.fs != nil {
		if usage, err := s.fs.GetDiskUsage(s.dir); err == nil && usage.TotalBytes > 0 {
			return int64(usage.AvailBytes)
		}
	}
	return math.MaxInt64
}

// floor is what must stay free during work that gives its room back, and began with so much. On the fullest disk it gets half.
func (s *space) floor(free int64) int64 {
	return min(s.keepFree.Load(), free) / 2
}

// canSpare tells whether there is room for so many more bytes for good.
func (s *space) canSpare(bytes uint64) bool {
	return s.free()-int64(bytes) >= s.keepFree.Load()
}

// canLend tells whether there is room for them for a moment.
func (s *space) canLend(bytes uint64) bool {
	free := s.free()
	return free-int64(bytes) >= s.floor(free)
}

// hasRoomToSift tells whether the living bytes of a file may be copied. While another store has the same file, as the other
// half of a split does, that frees nothing.
func (s *space) hasRoomToSift(alive uint64, isShared func() bool) bool {
	return s.canSpare(alive) || s.canLend(alive) && !isShared()
}

func (s *space) awaitLoan(ctx context.Context, bytes uint64) {
	for ctx.Err() == nil && !s.canLend(bytes) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

func (d *disk) failUnlessPutOff(err error) {
	if !errors.Is(err, errNoRoom) {
		d.guard.fail(err)
	}
}

// noteFreed follows work that has replaced files in order to give their room back.
func (d *disk) noteFreed() {
	d.measure()
	d.freed.Store(!d.repeatable)
}

// DropFreedFiles closes the iterators that keep such files on the disk. The end of a flush does so too, but an idle store makes none.
// No flush may be running.
func (s *Store) DropFreedFiles() {
	if freed := &s.disk.freed; freed.Load() && freed.Swap(false) {
		s.closeIterators()
	}
}
