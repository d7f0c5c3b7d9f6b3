package backup

import (
	"context"
	"io"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
)

// opened is a backup that is to be read.
type opened struct {
	Summary
	// stored is nil for a folder.
	stored *catalog.Backup
}

func (j Job) open(ctx context.Context) (opened, error) {
	if j.Store == nil {
		manifest, err := archive.Open(j.FS, j.Dir)
		return opened{Summary: Summary{Manifest: manifest}}, err
	}
	stored, err := catalog.Open(ctx, j.Store, j.Number)
	if err != nil {
		return opened{}, err
	}
	return opened{Summary{stored.Manifest, stored.Number}, stored}, nil
}

// Verify reads the whole backup and changes nothing. It needs no cluster.
func (j Job) Verify(ctx context.Context) (Summary, error) {
	from, err := j.open(ctx)
	if err != nil {
		return Summary{}, err
	}
	return from.Summary, j.verify(ctx, from)
}

func (j Job) verify(ctx context.Context, from opened) error {
	read := j.meter("verifying", archive.Size(from.Copies...))
	if from.stored == nil {
		return each(ctx, from.Copies, func(ctx context.Context, c *api.Copy) error {
			return archive.Check(j.FS, archive.CopyDir(j.FS, j.Dir, c.Partition), c, counter{ctx, read})
		})
	}
	return eachInTurn(ctx, j.newTurns(), slices.Collect(from.stored.Files()), func(ctx context.Context, file catalog.File) error {
		return from.stored.Read(ctx, file.Partition, file.CopyFile, func(data []byte) error {
			read.add(int64(len(data)), 0)
			return nil
		})
	})
}

// read gives a file's bytes in order. They are valid only during each call.
func (j Job) read(ctx context.Context, from opened, partition uint32, file *api.CopyFile, take func([]byte) error) error {
	if from.stored != nil {
		return from.stored.Read(ctx, partition, file, take)
	}
	in, err := j.FS.Open(j.FS.PathJoin(archive.CopyDir(j.FS, j.Dir, partition), file.Name))
	if err != nil {
		return err
	}
	defer in.Close()
	room := make([]byte, min(file.Size, api.ChunkBytes))
	for left := file.Size; left > 0; left -= api.ChunkBytes {
		data := room[:min(left, api.ChunkBytes)]
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		if err := take(data); err != nil {
			return err
		}
	}
	return nil
}
