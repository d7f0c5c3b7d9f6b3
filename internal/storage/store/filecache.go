package store

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxCachedFiles bounds the memory of their readers, where a process may open any number.
	maxCachedFiles = 1 << 15
	// filesPerShard keeps a shard large enough for all files of a compaction. Each has a goroutine.
	filesPerShard = 2048
	// filesPerScan is the share of the bound that allows one more scan of a whole survey. That pins a file of each level.
	filesPerScan = 128
)

// FileCache bounds the files that stores keep open, all together.
//
// Pebble's own cache cannot do that alone. A file that it evicts stays open for as long as an iterator uses it, and
// a store keeps its iterators from one flush to the next. So this also counts the files that are open for reading, and
// while those are too many, a read closes its iterator. Those that are still too many go without a descriptor.
type FileCache struct {
	readers     *pebble.FileCache
	open        atomic.Int64
	descriptors *descriptors
	// maxPinned is the count of open files from which no iterator is kept.
	maxPinned int64
	// shelved counts those of the open files that directories keep.
	shelved atomic.Int64
	// scans holds a token for each ScanTurn that has not ended.
	scans chan struct{}

	mu     sync.Mutex
	closed bool
}

// NewFileCache gives a third of the files to Pebble's cache, and the rest to iterators.
func NewFileCache(files int64) *FileCache {
	cached := min(max(files/3, 1), maxCachedFiles)
	return &FileCache{
		readers: pebble.NewFileCache(int(max(cached/filesPerShard, 1)), int(cached)), maxPinned: 2 * cached,
		scans: make(chan struct{}, max(files/filesPerScan, 1)), descriptors: newDescriptors(files),
	}
}

// ScanTurn waits until there is room to open a survey and read all of it. Such a scan cannot give its files back while
// the cache is crowded. A nil cache has room for all.
func (c *FileCache) ScanTurn(ctx context.Context) (end func(), _ error) {
	if c == nil {
		return func() {}, nil
	}
	select {
	case c.scans <- struct{}{}:
		return func() { <-c.scans }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Close lets the cache end with the last store that uses it. No store may be opened with it afterwards.
func (c *FileCache) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.readers.Unref()
}

// hold takes a reference to Pebble's cache, unless it is too late for that.
func (c *FileCache) hold() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.readers.Ref()
	}
	return !c.closed
}

// crowded is never true of a nil cache.
func (c *FileCache) crowded() bool { return c != nil && c.open.Load() > c.maxPinned }

// keepShelved tells whether a directory may keep its file open, and then counts it. A nil cache has room for all.
func (c *FileCache) keepShelved() bool {
	if c != nil && c.shelved.Add(1) > c.maxPinned/4 {
		c.dropShelved()
		return false
	}
	return true
}

func (c *FileCache) dropShelved() {
	if c != nil {
		c.shelved.Add(-1)
	}
}

// counting has the cache count the files that are opened through fs.
func (c *FileCache) counting(fs vfs.FS) vfs.FS {
	if c == nil {
		return fs
	}
	return countingFS{rationedFS{fs, c.descriptors}, &c.open}
}

type countingFS struct {
	vfs.FS
	open *atomic.Int64
}

func (fs countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	fs.open.Add(1)
	return &countedFile{File: f, open: fs.open}, nil
}

type countedFile struct {
	vfs.File
	open   *atomic.Int64
	closed atomic.Bool
}

func (f *countedFile) Close() error {
	if !f.closed.Swap(true) {
		f.open.Add(-1)
	}
	return f.File.Close()
}
