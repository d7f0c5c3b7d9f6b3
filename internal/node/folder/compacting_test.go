package folder

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type halfFullFS struct{ vfs.FS }

func (halfFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: 400 << 20}, nil
}

func TestADiskIsNearlyFullIfItsNextCompactionWouldFillIt(t *testing.T) {
	for bytes, want := range map[int64]bool{300 << 20: false, 380 << 20: true} {
		room := NewRoom(Folder{FS: halfFullFS{vfs.NewMem()}}, func() (int64, int64) { return 1, 0 }, func() int64 { return bytes }, slog.New(slog.DiscardHandler))
		if space := room.Space(); space.IsShort() != want {
			t.Errorf("%+v has %d bytes to spare", space, space.Spare())
		}
	}
}

// fillingFS has so many bytes free of a gigabyte.
type fillingFS struct {
	vfs.FS
	free *uint64
}

func (fs fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: *fs.free}, nil
}

func TestTheBallastGoesJustBeforeTheDiskIsFull(t *testing.T) {
	var free uint64
	room := NewRoom(Folder{FS: fillingFS{vfs.NewMem(), &free}}, func() (int64, int64) { return 1, 30 << 20 }, func() int64 { return 0 }, slog.New(slog.DiscardHandler))
	for _, next := range []uint64{1 << 29, 24 << 20, 4 << 20} {
		free = next
		room.Look()
		room.Look()
		if space := room.Space(); (space.Ballast > 0) != (free > 8<<20) {
			t.Errorf("with %d MiB free, the space is %+v", free>>20, space)
		}
	}
}
