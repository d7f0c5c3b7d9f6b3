package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/core/migrate"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node/nodepb"
)

// partialSuffix marks a staged copy until all of its files have come, and their sums are right.
const partialSuffix = ".partial"

// staging has a folder for each of a backup's copies, named as a replica's.
func (f Folder) staging(backup uint64) Folder {
	return Folder{f.FS, f.path(fmt.Sprintf("%s%016x", stagingPrefix, backup))}
}

// Staged lists the partitions whose copies are whole.
func (f Folder) Staged(backup uint64) ([]uint32, error) {
	partitions, err := f.staging(backup).Replicas()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return partitions, err
}

// Stage makes room for a copy, and says which of its files are lacking. If none is, the copy is whole from then on.
// Calls of Stage and WriteStaged for one partition must not overlap.
func (f Folder) Stage(c *api.Copy) (lacking []*api.CopyFile, err error) {
	whole := f.staging(c.Backup).ReplicaDir(c.Partition)
	if _, err := f.FS.Stat(whole); err == nil {
		return nil, syncUpward(f.FS, whole) // That may be what an earlier call has failed at.
	}
	partial := whole + partialSuffix
	if err := errors.Join(f.dropStaged(c.Backup), f.FS.MkdirAll(partial, 0o700)); err != nil {
		return nil, err
	}
	lacking, err = archive.Tidy(f.FS, partial, c)
	if err != nil || len(lacking) > 0 {
		return lacking, err
	}
	if err := f.FS.Rename(partial, whole); err != nil {
		return nil, err
	}
	return nil, syncUpward(f.FS, whole)
}

// WriteStaged writes a part of a file that Stage has found lacking. The caller has checked its name.
func (f Folder) WriteStaged(chunk *api.Chunk) error {
	whole := f.staging(chunk.Backup).ReplicaDir(chunk.Partition)
	if _, err := f.FS.Stat(whole); err == nil {
		return nil // Late calls of an interrupted restore have completed the copy.
	}
	file, err := f.FS.OpenReadWrite(f.FS.PathJoin(whole+partialSuffix, chunk.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(chunk.Data, chunk.Offset)
	return errors.Join(err, file.Close())
}

// RestoreStaged makes replicas of what is staged for the identity's cluster, and deletes all that is staged.
// It passes over a group that has moved since the restore, which will admit this node as a new member.
func (f Folder) RestoreStaged(identity *nodepb.Identity) error {
	backup := identity.Layout.RestoredFrom
	partitions, err := f.Staged(backup)
	if err != nil {
		return err
	}
	for _, id := range partitions {
		if p := identity.Layout.Partition(id); slices.Contains(p.GetNodes(), identity.Node) && p.Placed == 0 {
			from := replica.Backup{Dir: f.staging(backup).ReplicaDir(id), Format: identity.Layout.Format, Migrate: migrate.Rows}
			err := replica.Restore(f.FS, f.ReplicaDir(id), identity.Node, p.Nodes, from)
			if err != nil && !errors.Is(err, replica.ErrFounded) {
				return fmt.Errorf("restore partition %d: %w", id, err)
			}
		}
	}
	return f.dropStaged(0)
}

// dropStaged deletes the copies of all backups but one. They go to the trash first, or half of one could pass for whole.
func (f Folder) dropStaged(except uint64) error {
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, stagingPrefix) && f.path(name) != f.staging(except).Dir {
			// Copies are staged side by side, so another call may have been first.
			if err := f.FS.Rename(f.path(name), f.path(trashPrefix+name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return f.EmptyTrash()
}
