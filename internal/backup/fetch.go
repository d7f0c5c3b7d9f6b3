package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/core/replica"
)

const (
	// findTime is how long a partition's nodes may be silent, or busy making their copies.
	findTime = time.Minute
	// maxTransfers bounds how often the transfer of one partition begins.
	maxTransfers = 5
)

// fetch brings one partition's copy into the draft.
type fetch struct {
	*taking
	copy *api.Copy
	dir  string
	// hosts may have a sound copy, and reasons say why the others do not.
	hosts   []string
	reasons error

	// source has listed files, of which so many bytes have come.
	source   string
	files    []*api.CopyFile
	received int64
	// shared are those that an earlier backup has given, by name.
	shared map[string]*api.CopyFile
}

func (f *fetch) ruleOut(addr string, reason error) {
	f.hosts = slices.DeleteFunc(f.hosts, func(host string) bool { return host == addr })
	f.reasons = errors.Join(f.reasons, reason)
}

// find asks the hosts in turn, until one can be the source.
func (f *fetch) find(ctx context.Context) error {
	var pause driver.Backoff
	began := time.Now()
	for len(f.hosts) > 0 {
		addr := f.hosts[0]
		listed, err := call(ctx, f.Job, addr, questionTime, apiconnect.BackupsClient.ListCopy, f.copy)
		// The last backup's source is worth waiting for, while it answers that it is making its copy.
		wasSource := addr == f.manifest.Layout.Addr(f.earlier.sources[f.copy.Partition])
		if !wasSource || driver.Refusal(err) == nil || time.Since(began) > findTime/3 {
			f.hosts = append(f.hosts[1:], addr)
		}
		if err == nil {
			f.source, f.files = addr, listed.Files
			f.copied.add(0, archive.Size(listed))
			return archive.CheckNames(listed)
		}
		if !isRetryable(err) || time.Since(began) > findTime {
			f.ruleOut(addr, err)
		} else if err := pause.Wait(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("no node has a sound copy of partition %d, so take the backup again:\n%w", f.copy.Partition, f.reasons)
}

// run transfers the copy from its source, and from another each time that this fails.
func (f *fetch) run(ctx context.Context) (err error) {
	for transfers := 1; ; transfers++ {
		transfer := f.transfer
		if transfers == 1 {
			transfer = f.transferUnlessFrozen
		}
		if err = transfer(ctx); err == nil {
			return f.describe()
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case replica.IsDamage(err):
			err = fmt.Errorf("%s: its files are damaged, so empty its folder and let it rebuild: %w", f.source, err)
			f.ruleOut(f.source, err)
		case !isNodeError(err) || transfers == maxTransfers:
			return fmt.Errorf("partition %d: %w", f.copy.Partition, err)
		}
		f.copied.warn(fmt.Errorf("partition %d begins again: %w", f.copy.Partition, err))
		f.copied.add(-f.received, -archive.Size(&api.Copy{Files: f.files}))
		if err := errors.Join(f.FS.RemoveAll(f.dir), f.find(ctx)); err != nil {
			return err
		}
	}
}

func (f *fetch) transfer(ctx context.Context) error {
	f.received, f.shared = 0, map[string]*api.CopyFile{}
	if err := f.FS.MkdirAll(f.dir, 0o700); err != nil {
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
	return replica.VerifyCopy(f.FS, f.dir, f.copy.Index)
}

// transferFile leaves it to VerifyCopy to notice a file that is cut short.
func (f *fetch) transferFile(ctx context.Context, file *api.CopyFile) (err error) {
	out, err := f.FS.Create(f.FS.PathJoin(f.dir, file.Name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// It may share a disk with a log, whose syncs must not queue behind a mass of dirty pages.
	out = vfs.NewSyncingFile(out, vfs.SyncingFileOptions{BytesPerSync: api.ChunkBytes})
	defer func() { err = errors.Join(err, out.Close()) }()
	ask := &api.Chunk{Backup: f.copy.Backup, Partition: f.copy.Partition, Name: file.Name}
	for ; ask.Offset < file.Size; ask.Offset += api.ChunkBytes {
		if err := f.paces[f.source].WaitN(ctx, int(min(file.Size-ask.Offset, api.ChunkBytes))); err != nil {
			return err
		}
		chunk, err := call(ctx, f.Job, f.source, chunkTime, apiconnect.BackupsClient.ReadCopy, ask)
		if err != nil {
			return err
		}
		if _, err := out.Write(chunk.Data); err != nil {
			return err
		}
		f.received += int64(len(chunk.Data))
		f.copied.add(int64(len(chunk.Data)), 0)
	}
	return nil
}
