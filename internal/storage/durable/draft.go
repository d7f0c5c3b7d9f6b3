package durable

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Draft is a file system in which a new folder can be filled and used under its final name before it is durable.
// Until Publish the folder really lies elsewhere, and all syncs are put off. A power cut can leave anything there,
// so it must be a place that is emptied at each start. Files that were opened in it stay usable after Publish,
// which spares their owner the syncs that opening them again would take.
type Draft struct {
	vfs.FS
	syncs        *Batch
	draft, final string

	mu        sync.RWMutex // Every use of a path holds it for reading, so that the folder does not move meanwhile.
	published bool
}

// NewDraft shows the folder draft under the name final. Publish also makes the syncs that the batch already owes.
func NewDraft(fs vfs.FS, syncs *Batch, draft, final string) *Draft {
	return &Draft{FS: fs, syncs: syncs, draft: draft, final: final}
}

// Publish makes the folder durable under its final name. It waits for two syncs in a row, however much the folder holds.
// From then on the Draft is the plain file system, and its files sync when they are told to.
func (d *Draft) Publish() error {
	if err := d.syncs.finish(); err != nil {
		return err
	}
	var folders Batch
	d.mu.Lock()
	err := Rename(folders.FS(d.FS), d.draft, d.final)
	d.published = err == nil
	d.mu.Unlock()
	return errors.Join(err, folders.Sync())
}

// path gives the real place of a name. The caller holds mu.
func (d *Draft) path(name string) string {
	rest, inside := strings.CutPrefix(name, d.final)
	if d.published || !inside || rest != "" && !os.IsPathSeparator(rest[0]) {
		return name
	}
	return d.draft + rest
}

// hold keeps the folder where it is, and gives the file system on which to use the result of path.
func (d *Draft) hold() (fs vfs.FS, release func()) {
	d.mu.RLock()
	if d.published {
		return d.FS, d.mu.RUnlock
	}
	return d.syncs.FS(d.FS), d.mu.RUnlock
}

// Create is part of vfs.FS.
func (d *Draft) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs, release := d.hold()
	defer release()
	return fs.Create(d.path(name), category)
}

// Open is part of vfs.FS.
func (d *Draft) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	fs, release := d.hold()
	defer release()
	return fs.Open(d.path(name), opts...)
}

// OpenReadWrite is part of vfs.FS.
func (d *Draft) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	fs, release := d.hold()
	defer release()
	return fs.OpenReadWrite(d.path(name), category, opts...)
}

// OpenDir is part of vfs.FS.
func (d *Draft) OpenDir(name string) (vfs.File, error) {
	fs, release := d.hold()
	defer release()
	return fs.OpenDir(d.path(name))
}

// ReuseForWrite is part of vfs.FS.
func (d *Draft) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs, release := d.hold()
	defer release()
	return fs.ReuseForWrite(d.path(from), d.path(to), category)
}

// Link is part of vfs.FS.
func (d *Draft) Link(from, to string) error {
	fs, release := d.hold()
	defer release()
	return fs.Link(d.path(from), d.path(to))
}

// Rename is part of vfs.FS.
func (d *Draft) Rename(from, to string) error {
	fs, release := d.hold()
	defer release()
	return fs.Rename(d.path(from), d.path(to))
}

// Remove is part of vfs.FS.
func (d *Draft) Remove(name string) error {
	fs, release := d.hold()
	defer release()
	return fs.Remove(d.path(name))
}

// RemoveAll is part of vfs.FS.
func (d *Draft) RemoveAll(name string) error {
	fs, release := d.hold()
	defer release()
	return fs.RemoveAll(d.path(name))
}

// MkdirAll is part of vfs.FS.
func (d *Draft) MkdirAll(name string, perm os.FileMode) error {
	fs, release := d.hold()
	defer release()
	return fs.MkdirAll(d.path(name), perm)
}

// Lock is part of vfs.FS.
func (d *Draft) Lock(name string) (io.Closer, error) {
	fs, release := d.hold()
	defer release()
	return fs.Lock(d.path(name))
}

// List is part of vfs.FS.
func (d *Draft) List(name string) ([]string, error) {
	fs, release := d.hold()
	defer release()
	return fs.List(d.path(name))
}

// Stat is part of vfs.FS.
func (d *Draft) Stat(name string) (vfs.FileInfo, error) {
	fs, release := d.hold()
	defer release()
	return fs.Stat(d.path(name))
}

// GetDiskUsage is part of vfs.FS.
func (d *Draft) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	fs, release := d.hold()
	defer release()
	return fs.GetDiskUsage(d.path(name))
}
