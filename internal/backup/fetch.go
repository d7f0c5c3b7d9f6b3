package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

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

// fetch brings one partition's copy to the destination.
type fetch struct {
	*taking
	copy *api.Copy
	// hosts may have a sound copy, and reasons say why the others do not.
	hosts   []string
	reasons error

	// source has listed files, of which so many bytes have come.
	source   string
	files    []*api.CopyFile
	received atomic.Int64
	// overdue is told when a chunk has been on its way for slowChunk.
	overdue chan struct{}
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
		listed, err := transfer(ctx, f.Job, addr, questionTime, apiconnect.BackupsClient.ListCopy, f.copy)
		// The last backup's source is worth waiting for, while it answers that it is making its copy.
		wasSource := addr == f.manifest.Layout.Addr(f.sources[f.copy.Partition])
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
			return nil
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case replica.IsDamage(err):
			err = fmt.Errorf("%s: its files are damaged: keep its folder, and see `keelson cluster status`: %w", f.source, err)
			f.ruleOut(f.source, err)
		case !isNodeError(err) || transfers == maxTransfers:
			return fmt.Errorf("partition %d: %w", f.copy.Partition, err)
		}
		f.copied.warn(fmt.Errorf("partition %d begins again: %w", f.copy.Partition, err))
		f.copied.add(-f.received.Swap(0), -archive.Size(&api.Copy{Files: f.files}))
		if err := f.find(ctx); err != nil {
			return err
		}
	}
}

func (f *fetch) transfer(ctx context.Context) error { return f.to.transfer(ctx, f) }

// count notes bytes that have come, or that need not.
func (f *fetch) count(bytes int64) {
	f.received.Add(bytes)
	f.copied.add(bytes, 0)
}

func (f *fetch) readChunk(ctx context.Context, file *api.CopyFile, offset int64) ([]byte, error) {
	if err := f.paces[f.source].WaitN(ctx, int(min(file.Size-offset, api.ChunkBytes))); err != nil {
		return nil, err
	}
	defer time.AfterFunc(slowChunk, func() {
		select {
		case f.overdue <- struct{}{}:
		default:
		}
	}).Stop()
	ask := &api.Chunk{Backup: f.copy.Backup, Partition: f.copy.Partition, Name: file.Name, Offset: offset}
	chunk, err := transfer(ctx, f.Job, f.source, chunkSilence, apiconnect.BackupsClient.ReadCopy, ask)
	f.count(int64(len(chunk.GetData())))
	return chunk.GetData(), err
}
