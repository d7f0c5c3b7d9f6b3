package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/store"
)

// Rewrite copies the backup to a new folder, row by row. So the copy has no byte of what was deleted or erased before the backup.
func (j Job) Rewrite(ctx context.Context, dir string) (_ Summary, err error) {
	from, err := j.open(ctx)
	if err != nil {
		return Summary{}, err
	}
	if from.Format < 13 {
		return Summary{}, fmt.Errorf("the backup has format %d, and only one of format 13 or later can be rewritten", from.Format)
	}
	manifest := proto.CloneOf(from.Manifest)
	manifest.Backup = rand.Uint64() | 1 // A node must not take what it was sent of the one for a part of the other.
	to := &toFolder{taking: &taking{Job: Job{FS: j.FS, Dir: dir}, manifest: manifest}}
	if err := to.prepare(ctx); err != nil {
		return Summary{}, err
	}
	defer func() { err = to.end(ctx, err) }()
	if j.Store == nil { // What is in a store is checked as it is read.
		if err := j.verify(ctx, from); err != nil {
			return Summary{}, err
		}
	}
	done := j.meter("rewriting", archive.Size(from.Copies...))
	err = each(ctx, manifest.Copies, func(ctx context.Context, c *api.Copy) (err error) {
		copyDir, size := archive.CopyDir(j.FS, to.draft, c.Partition), archive.Size(c)
		if err := j.rewriteCopy(ctx, from, c, copyDir); err != nil {
			return fmt.Errorf("partition %d: %w", c.Partition, err)
		}
		done.add(size, 0)
		c.Backup = manifest.Backup
		c.Files, err = archive.Describe(j.FS, copyDir, nil)
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	return Summary{Manifest: manifest}, to.finish(ctx)
}

// rewriteCopy works on a copy of the copy, since to open a store changes its files.
func (j Job) rewriteCopy(ctx context.Context, from opened, c *api.Copy, dir string) (err error) {
	old := dir + ".old"
	if err := j.FS.MkdirAll(old, 0o700); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, j.FS.RemoveAll(old)) }()
	for _, file := range c.Files {
		out, err := j.FS.Create(j.FS.PathJoin(old, file.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		err = j.read(ctx, from, c.Partition, file, func(data []byte) error {
			_, err := out.Write(data)
			return errors.Join(err, ctx.Err())
		})
		if err := errors.Join(err, out.Close()); err != nil {
			return err
		}
	}
	if err := forget(ctx, j.FS, old); err != nil {
		return err
	}
	if err := store.Rewrite(ctx, j.FS, old, dir); err != nil {
		return err
	}
	return replica.VerifyCopy(j.FS, dir, c.Index)
}

// forget deletes the rows of a copy that only wait for their turn.
func forget(ctx context.Context, disk vfs.FS, dir string) (err error) {
	var views partition.Replayed
	copied, err := replica.OpenReplay(disk, dir, store.Options{}, &views)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, copied.Close()) }()
	err = views.Forget(copied.Stamp(), func() error { return errors.Join(ctx.Err(), copied.FlushOver(maxReplayFlushBytes)) })
	if err != nil {
		return err
	}
	return copied.FlushOver(-1)
}
