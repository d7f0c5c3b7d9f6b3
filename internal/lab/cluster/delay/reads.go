package delay

import (
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowReader delays the reads that the page cache cannot answer. Each waits on its own goroutine, so
// those that are made side by side wait side by side.
type slowReader struct {
	vfs.File
	delay time.Duration
}

func (f slowReader) ReadAt(b []byte, offset int64) (int, error) {
	cached := cachedBytes(f.Fd(), offset, int64(len(b)))
	n, err := f.File.ReadAt(b, offset)
	f.waitIf(int64(n) > cached)
	return n, err
}

func (f slowReader) Read(b []byte) (int, error) {
	offset, _ := syscall.Seek(int(f.Fd()), 0, io.SeekCurrent) // without one, nothing counts as cached
	cached := cachedBytes(f.Fd(), offset, int64(len(b)))
	n, err := f.File.Read(b)
	f.waitIf(int64(n) > cached)
	return n, err
}

// Prefetch waits in place of the read that follows it, which would otherwise find its pages too soon.
func (f slowReader) Prefetch(offset, length int64) error {
	f.waitIf(length > cachedBytes(f.Fd(), offset, length))
	return f.File.Prefetch(offset, length)
}

func (f slowReader) waitIf(reachedDisk bool) {
	if reachedDisk {
		readLateness.sleep(f.delay)
	}
}
