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
