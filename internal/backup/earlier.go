package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
)

const (
	// originsSince is the format from which a manifest says where its files came from.
	originsSince = 9
	// maxEarlier is how many backups are searched for files. The latest may have come from a node that now leads, and so has no copy.
	maxEarlier = 8
)

// origin names a file that never changes, among all that a cluster's nodes have had.
type origin struct {
	node            uint32
	name            string
	size, writtenNs int64
	partition       uint32
}

func originOf(partition uint32, file *api.CopyFile) origin {
	return origin{file.Node, file.Name, file.Size, file.WrittenNs, partition}
}

type earlierFile struct {
	*api.CopyFile
	dir string
}

// findEarlier passes over whatever is no whole backup, or cannot be read. That only leaves more to fetch.
func (t *toFolder) findEarlier() {
	type backup struct {
		*api.Manifest
		dir string
	}
	var latest []backup
	parent := t.FS.PathDir(t.Dir)
	names, _ := t.FS.List(parent)
	for _, name := range names {
		dir := t.FS.PathJoin(parent, name)
		if info, err := t.FS.Stat(dir); err != nil || !info.IsDir() { // To open a pipe would wait for its writer.
			continue
		}
		if m, err := archive.Open(t.FS, dir); err == nil && m.Layout.GetClusterId() == t.manifest.Layout.ClusterId {
			latest = append(latest, backup{m, dir})
			slices.SortFunc(latest, func(a, b backup) int { return cmp.Compare(b.TimeMs, a.TimeMs) })
			latest = latest[:min(len(latest), maxEarlier)]
		}
	}
	t.earlier = map[origin][]earlierFile{}
	for _, b := range slices.Backward(latest) {
		for _, c := range b.Copies {
			dir := archive.CopyDir(t.FS, b.dir, c.Partition)
			for _, file := range c.Files {
				if file.WrittenNs != 0 {
					from := originOf(c.Partition, file)
					t.earlier[from], t.sources[c.Partition] = slices.Insert(t.earlier[from], 0, earlierFile{file, dir}), file.Node
				}
			}
		}
	}
}

// share takes a file from an earlier backup, if one has it and it is still sound. It never links to the latest
// holder's bytes on disk, so the backups take turns with two copies, and damage to one spares every other backup.
func (f *download) share(ctx context.Context, file *api.CopyFile) (shared bool, err error) {
	holders := f.earlier[originOf(f.copy.Partition, file)]
	if len(holders) == 0 || ctx.Err() != nil {
		return false, ctx.Err()
	}
	apart := slices.IndexFunc(holders, holders[0].isApartFrom)
	old := holders[max(apart, 0)]
	if err := old.giveTo(f.FS, f.dir, apart > 0); err != nil {
		f.copied.warn(fmt.Errorf("a file is fetched again, since an earlier backup cannot give it: %w", err))
		return false, nil
	}
	f.shared[file.Name] = old.CopyFile
	f.count(file.Size)
	return true, nil
}

// isApartFrom tells whether two files are known to have their own bytes on disk.
func (e earlierFile) isApartFrom(other earlierFile) bool {
	a, errA := os.Stat(filepath.Join(e.dir, e.Name))
	b, errB := os.Stat(filepath.Join(other.dir, other.Name))
	return errA == nil && errB == nil && !os.SameFile(a, b)
}

// giveTo does not use vfs.LinkOrCopy, which gives up at the error of a file system that has no links.
func (e earlierFile) giveTo(disk vfs.FS, dir string, mayLink bool) error {
	if err := archive.CheckFile(disk, e.dir, e.CopyFile, io.Discard); err != nil {
		return err
	}
	from, to := disk.PathJoin(e.dir, e.Name), disk.PathJoin(dir, e.Name)
	if mayLink && disk.Link(from, to) == nil {
		return nil
	}
	return vfs.Copy(disk, from, to)
}

// describe lists the files for the manifest, with their origins for later backups.
func (f *download) describe() (err error) {
	if f.copy.Files, err = archive.Describe(f.FS, f.dir, f.shared); err != nil || f.manifest.Format < originsSince {
		return err
	}
	listed := map[string]*api.CopyFile{}
	for _, file := range f.files {
		listed[file.Name] = file
	}
	for _, file := range f.copy.Files {
		file.Node, file.WrittenNs = listed[file.Name].GetNode(), listed[file.Name].GetWrittenNs()
	}
	return nil
}
