package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/objects"
)

// windowBytes is how much an open file of a View reads at a time, and keeps.
const windowBytes = 128 << 10

// View is a file system in which files are read only when, and as far as, somebody asks for them.
// It checks no sums, and nothing that is written to it lasts.
type View struct {
	vfs.FS // has an empty file for each, and the folders
	// Dir is laid out as a backup's folder is.
	Dir   string
	files map[string]viewed

	mu      sync.Mutex
	failure error
}

// Window gives some of a file's bytes that begin at an offset, which is within it. They must stay valid until its next call.
type Window func(offset int64) ([]byte, error)

type viewed struct {
	size int64
	open func() Window
}

// NewView has no files.
func NewView(dir string) *View { return &View{FS: vfs.NewMem(), Dir: dir, files: map[string]viewed{}} }

// Add puts a file in its partition's folder, and gives its path. Each reader of it gets a Window of its own from open.
func (v *View) Add(f File, open func() Window) (string, error) {
	dir := archive.CopyDir(v, v.Dir, f.Partition)
	path := v.PathJoin(dir, f.Name)
	if err := v.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	empty, err := v.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	v.files[path] = viewed{f.Size, open}
	return path, empty.Close()
}

// Err is the first failure of a Window. Whoever has read through the view may have taken it for damage.
func (v *View) Err() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.failure
}

func (v *View) fail(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.failure == nil {
		v.failure = err
	}
}

// View reads the backup in its store.
func (b *Backup) View(ctx context.Context) (*View, error) {
	return newView(ctx, b.store, b.Number, slices.Collect(b.Files()))
}

func newView(ctx context.Context, store objects.Store, number int, files []File) (*View, error) {
	v := NewView(fmt.Sprint("backup-", number))
	for _, f := range files {
		if _, err := v.Add(f, func() Window { return f.window(ctx, store) }); err != nil {
			return nil, err
		}
	}
	return v, nil
}

func (f File) window(ctx context.Context, store objects.Store) Window {
	var start int64
	var data []byte
	return func(offset int64) ([]byte, error) {
		if offset < start || offset >= start+int64(len(data)) {
			start = offset - offset%windowBytes
			data = make([]byte, min(windowBytes, f.Size-start))
			if err := f.readPiece(ctx, store, int(start/PieceBytes), start%PieceBytes, data); err != nil {
				data = nil
				return nil, err
			}
		}
		return data[offset-start:], nil
	}
}

// Open is part of vfs.FS.
func (v *View) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	empty, err := v.FS.Open(path, options...)
	file, isViewed := v.files[path]
	if err != nil || !isViewed {
		return empty, err
	}
	return &viewedFile{File: empty, view: v, size: file.size, window: file.open()}, nil
}

// Stat is part of vfs.FS.
func (v *View) Stat(path string) (vfs.FileInfo, error) {
	info, err := v.FS.Stat(path)
	if file, isViewed := v.files[path]; err == nil && isViewed {
		info = sized{info, file.size}
	}
	return info, err
}

type sized struct {
	vfs.FileInfo
	size int64
}

func (s sized) Size() int64 { return s.size }

type viewedFile struct {
	vfs.File
	view       *View
	size, next int64

	mu     sync.Mutex
	window Window
}

func (f *viewedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return sized{info, f.size}, err
}

func (f *viewedFile) Read(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.next)
	f.next += int64(n)
	return n, err
}

func (f *viewedFile) ReadAt(into []byte, offset int64) (n int, err error) {
	if offset < 0 {
		return 0, errors.New("a read begins before its file")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for n < len(into) {
		if offset+int64(n) >= f.size {
			return n, io.EOF
		}
		if err := f.view.Err(); err != nil { // or a reader that goes on past damage would wait for a dead store again and again
			return n, err
		}
		data, err := f.window(offset + int64(n))
		if err != nil {
			f.view.fail(err)
			return n, err
		}
		n += copy(into[n:], data)
	}
	return n, nil
}
