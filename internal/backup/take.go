package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/durable"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/replica"
)

const (
	// keepEvery lets several calls in a row fail before a node deletes its copies.
	keepEvery = replica.CopyLife / 6
	// findTime is how long a partition's nodes may be silent, or busy making their copies.
	findTime = time.Minute
	// maxTransfers bounds how often the transfer of one partition begins.
	maxTransfers = 5
)

// taking is one backup on its way.
//
// The nodes keep their copies for as long as they are told to. Each partition's is fetched from one node,
// and read through here, which costs the cluster nothing. If the node fails or its copy is damaged, the
// partition begins again from another. The folder gets its name last, so none that has it is unfinished.
type taking struct {
	Job
	draft    string
	manifest *api.Manifest
	paces    map[string]*rate.Limiter // by address
	copied   *meter
}

// Take makes Dir, which must not exist, or leaves nothing. It reads at most so many bytes a second from each node.
func (j Job) Take(ctx context.Context, bytesPerS float64) (_ *api.Manifest, err error) {
	if _, err := j.FS.Stat(j.Dir); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("a backup needs a new folder, and %s exists or cannot be made", j.Dir), err)
	}
	t := &taking{Job: j, draft: fmt.Sprintf("%s.unfinished-%08x", j.Dir, rand.Uint32()), paces: map[string]*rate.Limiter{}, copied: j.meter("copying", 0)}
	if err := j.FS.MkdirAll(t.draft, 0o700); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, j.FS.RemoveAll(t.draft)) }()
	if t.manifest, err = callAny(ctx, j, longCallTime, apiconnect.BackupsClient.Cut, &api.Empty{}); err != nil {
		return nil, err
	}
	if err := format.Check("the cluster", t.manifest.Format); err != nil {
		return nil, err
	}
	for _, node := range t.manifest.Layout.Nodes {
		t.paces[node.Addr] = rate.NewLimiter(rate.Limit(bytesPerS), api.ChunkBytes)
	}
	if err := t.fetchAll(ctx); err != nil {
		return nil, err
	}
	if err := t.finish(); err != nil {
		return nil, err
	}
	if _, err := callAny(ctx, j, questionTime, apiconnect.BackupsClient.Record, &api.Manifest{TimeMs: t.manifest.TimeMs}); err != nil {
		t.copied.warn(fmt.Errorf("the backup is whole, but the cluster has not noted its time: %w", err))
	}
	return t.manifest, nil
}

func (t *taking) finish() error {
	if err := archive.Seal(t.FS, t.draft, t.manifest); err != nil {
		return err
	}
	if err := t.FS.Rename(t.draft, t.Dir); err != nil {
		return err
	}
	return durable.SyncDir(t.FS, t.FS.PathDir(t.Dir))
}

func (t *taking) fetchAll(ctx context.Context) error {
	ctx, done := context.WithCancel(ctx)
	var keepers sync.WaitGroup
	defer keepers.Wait()
	defer done()
	for addr := range t.paces {
		keepers.Go(func() { t.keep(ctx, addr) })
	}
	var fetches []*fetch
	for i, c := range t.manifest.Copies {
		f := &fetch{taking: t, copy: c, dir: archive.CopyDir(t.FS, t.draft, c.Partition)}
		for _, node := range t.manifest.Layout.Partitions[i].Hosts() {
			f.hosts = append(f.hosts, t.manifest.Layout.Addr(node))
		}
		rand.Shuffle(len(f.hosts), reflect.Swapper(f.hosts))
		fetches = append(fetches, f)
	}
	// All are found first, so that the total is known.
	if err := each(ctx, fetches, func(ctx context.Context, f *fetch) error { return f.find(ctx) }); err != nil {
		return err
	}
	return each(ctx, fetches, func(ctx context.Context, f *fetch) error { return f.run(ctx) })
}

// keep has a node keep its copies until ctx ends. If a call fails, the worst is that they go too early or late.
func (t *taking) keep(ctx context.Context, addr string) {
	for keep := (&api.KeepCopies{Backup: t.manifest.Backup}); !keep.Release; {
		select {
		case <-time.After(keepEvery):
		case <-ctx.Done():
			keep.Release = true
		}
		_, _ = call(context.WithoutCancel(ctx), t.Job, addr, questionTime, apiconnect.BackupsClient.KeepCopies, keep)
	}
}

// fetch is one partition's share.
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
}

func (f *fetch) ruleOut(addr string, reason error) {
	f.hosts = slices.DeleteFunc(f.hosts, func(host string) bool { return host == addr })
	f.reasons = errors.Join(f.reasons, reason)
}

// find asks the hosts in turn, until one can be the source.
func (f *fetch) find(ctx context.Context) error {
	var pause driver.Backoff
	for began := time.Now(); len(f.hosts) > 0; {
		addr := f.hosts[0]
		f.hosts = append(f.hosts[1:], addr)
		listed, err := call(ctx, f.Job, addr, questionTime, apiconnect.BackupsClient.ListCopy, f.copy)
		if err == nil {
			f.source, f.files = addr, listed.Files
			f.copied.add(0, archive.Size(listed))
			return archive.CheckNames(listed)
		}
		if !mayPass(err) || time.Since(began) > findTime {
			f.ruleOut(addr, err)
		} else if err := pause.Wait(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("no node has a sound copy of partition %d, so take the backup again:\n%w", f.copy.Partition, f.reasons)
}

func (f *fetch) run(ctx context.Context) (err error) {
	for transfers := 1; ; transfers++ {
		if err = f.transfer(ctx); err == nil {
			f.copy.Files, err = archive.Describe(f.FS, f.dir)
			return err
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
	f.received = 0
	if err := f.FS.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	for _, file := range f.files {
		if err := f.transferFile(ctx, file); err != nil {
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
