package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/durable"
)

// toFolder fills a draft, which gets the folder's name last. So none that has it is unfinished.
type toFolder struct {
	*taking
	draft string
	// earlier has the holders of each file among the backups beside the folder, the latest first.
	earlier map[origin][]earlierFile
}

func (t *toFolder) prepare(context.Context) error {
	if _, err := t.FS.Stat(t.Dir); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("a backup needs a new folder, and %s exists or cannot be made", t.Dir), err)
	}
	t.draft = fmt.Sprintf("%s.unfinished-%08x", t.Dir, rand.Uint32())
	return t.FS.MkdirAll(t.draft, 0o700)
}

func (t *toFolder) begin(context.Context) error {
	if !t.Full {
		t.findEarlier()
	}
	return nil
}

func (t *toFolder) transfer(ctx context.Context, f *fetch) error {
	d := &download{f, archive.CopyDir(t.FS, t.draft, f.copy.Partition), t.earlier, map[string]*api.CopyFile{}}
	return d.run(ctx)
}

func (t *toFolder) finish(context.Context) error {
	if err := archive.Seal(t.FS, t.draft, t.manifest); err != nil {
		return err
	}
	if err := t.FS.Rename(t.draft, t.Dir); err != nil {
		return err
	}
	return durable.SyncDir(t.FS, t.FS.PathDir(t.Dir))
}

func (t *toFolder) end(_ context.Context, failure error) error {
	return errors.Join(failure, t.FS.RemoveAll(t.draft))
}

// download is one transfer of a copy into its folder.
type download struct {
	*fetch
	dir     string
	earlier map[origin][]earlierFile
	// shared are the files that an earlier backup has given, by name.
	shared map[string]*api.CopyFile
}

func (f *download) run(ctx context.Context) error {
	if err := errors.Join(f.FS.RemoveAll(f.dir), f.FS.MkdirAll(f.dir, 0o700)); err != nil {
		return err
	}
	for _, file := range f.files {
		shared, err := f.share(ctx, file)
		if err == nil && !shared {
			err = f.transferFile(ctx, file)
		}
		if err != nil {
			return err
		}
	}
	if err := replica.VerifyCopy(f.FS, f.dir, f.copy.Index); err != nil {
		return err
	}
	return f.describe()
}

// transferFile leaves it to VerifyCopy to notice a file that is cut short.
func (f *download) transferFile(ctx context.Context, file *api.CopyFile) (err error) {
	out, err := f.FS.Create(f.FS.PathJoin(f.dir, file.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// It may share a disk with a log, whose syncs must not queue behind a mass of dirty pages.
	out = vfs.NewSyncingFile(out, vfs.SyncingFileOptions{BytesPerSync: api.ChunkBytes})
	defer func() { err = errors.Join(err, out.Close()) }()
	for offset := int64(0); offset < file.Size; offset += api.ChunkBytes {
		chunk, err := f.readChunk(ctx, file, offset)
		if err != nil {
			return err
		}
		if _, err := out.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
