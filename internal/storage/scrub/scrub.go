// Package scrub has what a search for damaged files needs, whatever is in them: the unit of the
// search, and a file system that reads slowly and past the page cache. journal/design/scrubbing.md has the design.
package scrub

import (
	"context"
	"io"
	"sync"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// All of a node's scrubs together read its data in passTime, which leaves room within a day, but at a pace between these.
	minBytesPerSecond, maxBytesPerSecond = 8 << 20, 128 << 20
	passTime                             = 18 * time.Hour
	// windowBytes is the least that is read at once, and leastBytes the least that a read counts as.
	windowBytes = 128 << 10
	leastBytes  = 32 << 10
	// blockSize is what direct I/O needs offsets, lengths and memory to be multiples of.
	blockSize = 4096
)

// Part is a file, or a piece of one, that can be checked by itself. Nothing holds on to the file meanwhile, so it may
// be deleted or reused during the check. An error therefore means something only if the part is still needed afterwards.
type Part struct {
	Name string
	// Check reads the part through fs. Any goroutine may call it, even after the file's owner has been closed.
	Check func(fs vfs.FS) error
	// Needed belongs to the goroutine that uses the file's owner, which must be open.
	Needed func() bool
}

// Pace is shared by all that scrub one disk. Its zero value is ready.
type Pace struct {
	// Stored gives the size of all that is scrubbed. It may be nil.
	Stored func() int64

	mu   sync.Mutex
	next time.Time
	// turns has the memory for the window of each check that may begin, which is nil at first.
	turns chan []byte
}

// checksAtOnce bounds the memory and the files that scrubs hold while they wait for the pace.
const checksAtOnce = 8

// Check waits for a turn, and then checks a part through FS.
func (p *Pace) Check(ctx context.Context, fs vfs.FS, part Part) error {
	p.mu.Lock()
	if p.turns == nil {
		p.turns = make(chan []byte, checksAtOnce)
		for range checksAtOnce {
			p.turns <- nil
		}
	}
	p.mu.Unlock()
	select {
	case window := <-p.turns:
		paced := p.FS(ctx, fs).(*pacedFS)
		paced.window = window
		defer func() { p.turns <- paced.window }()
		return part.Check(paced)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Pace) bytesPerSecond() time.Duration {
	if p.Stored == nil {
		return minBytesPerSecond
	}
	return min(max(time.Duration(p.Stored())/(passTime/time.Second), minBytesPerSecond), maxBytesPerSecond)
}

// wait returns when it is the turn of a read of that size. Time that was not used is not made up for.
func (p *Pace) wait(ctx context.Context, bytes int) error {
	p.mu.Lock()
	delay := max(time.Until(p.next), 0)
	p.next = time.Now().Add(delay + time.Duration(max(bytes, leastBytes))*time.Second/p.bytesPerSecond())
	p.mu.Unlock()
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// FS gives a file system for one goroutine, whose files' ReadAt keeps the pace and fails once ctx has ended.
// It reads from the disk itself. The page cache would hide damage, and would lose pages that requests need.
func (p *Pace) FS(ctx context.Context, fs vfs.FS) vfs.FS {
	return &pacedFS{FS: fs, wait: func(bytes int) error { return p.wait(ctx, bytes) }}
}

type pacedFS struct {
	vfs.FS
	wait func(bytes int) error
	// window is what was last read, from an offset of owner. All files share its memory.
	window []byte
	owner  *pacedFile
	offset int64
}

type pacedFile struct {
	vfs.File
	fs *pacedFS
}

func (fs *pacedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	bypassCache(file)
	return &pacedFile{file, fs}, nil
}

func (f *pacedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	fs := f.fs
	for n < len(p) {
		if fs.owner != f || offset < fs.offset || offset >= fs.offset+int64(len(fs.window)) {
			if err := f.fill(offset); err != nil {
				return n, err
			}
		}
		copied := copy(p[n:], fs.window[offset-fs.offset:])
		n, offset = n+copied, offset+int64(copied)
	}
	return n, nil
}

// fill moves the window so that it includes an offset.
func (f *pacedFile) fill(offset int64) error {
	fs := f.fs
	if fs.window == nil {
		fs.window = aligned(windowBytes)
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if offset >= info.Size() {
		return io.EOF
	}
	// A table is read from its end first, so the last window is as full as any, and a small file takes one read.
	start := min(offset, max(info.Size()-windowBytes+blockSize-1, 0)) &^ (blockSize - 1)
	want := int(min(windowBytes, info.Size()-start))
	if err := fs.wait(want); err != nil {
		return err
	}
	// The last block of a file is read short, which gives an error that does not matter.
	fs.owner = nil
	if n, err := f.File.ReadAt(fs.window[:(want+blockSize-1)&^(blockSize-1)], start); n < want {
		return err
	}
	fs.window, fs.owner, fs.offset = fs.window[:want], f, start
	return nil
}

func aligned(size int) []byte {
	buf := make([]byte, size+blockSize)
	return buf[-uintptr(unsafe.Pointer(&buf[0]))%blockSize:][:size]
}

// Touch reads the start of a file that was just opened, from the disk itself.
func Touch(file vfs.File) error {
	bypassCache(file)
	_, err := file.Read(aligned(blockSize))
	return err
}
