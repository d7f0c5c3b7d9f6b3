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

	"golang.org/x/time/rate"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/durable"
)

// keepEvery lets several calls in a row fail before a node deletes its copies.
const keepEvery = replica.CopyLife / 6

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
	earlier  earlier
	heard    *hearing
}

// Take makes Dir, which must not exist, or leaves nothing. It reads at most so many bytes a second from each node.
// It fetches no file that one of the latest backups beside Dir already has.
func (j Job) Take(ctx context.Context, bytesPerS float64) (_ *api.Manifest, err error) {
	if _, err := j.FS.Stat(j.Dir); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("a backup needs a new folder, and %s exists or cannot be made", j.Dir), err)
	}
	t := &taking{Job: j, draft: fmt.Sprintf("%s.unfinished-%08x", j.Dir, rand.Uint32()), paces: map[string]*rate.Limiter{}, copied: j.meter("copying", 0)}
	if err := j.FS.MkdirAll(t.draft, 0o700); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, j.FS.RemoveAll(t.draft)) }()
	j.Addrs = j.answeringFirst(ctx)
	if t.manifest, err = j.cut(ctx); err != nil {
		return nil, err
	}
	if err := format.Check("the cluster", t.manifest.Format); err != nil {
		return nil, err
	}
	t.manifest.Layout.FormerAddrs = nil // No restore needs them, and the builds of earlier formats would refuse them.
	t.listen()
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
	if !t.Full {
		t.earlier = t.findEarlier()
	}
	var fetches []*fetch
	for i, c := range t.manifest.Copies {
		f := &fetch{taking: t, copy: c, dir: archive.CopyDir(t.FS, t.draft, c.Partition)}
		for _, node := range t.manifest.Layout.Partitions[i].Hosts() {
			f.hosts = append(f.hosts, t.manifest.Layout.Addr(node))
		}
		rand.Shuffle(len(f.hosts), reflect.Swapper(f.hosts))
		if last := slices.Index(f.hosts, t.manifest.Layout.Addr(t.earlier.sources[c.Partition])); last > 0 { // Replicas share no files.
			f.hosts[0], f.hosts[last] = f.hosts[last], f.hosts[0]
		}
		fetches = append(fetches, f)
	}
	// All are found first, so that the total is known.
	if err := each(ctx, fetches, func(ctx context.Context, f *fetch) error { return f.find(ctx) }); err != nil {
		return err
	}
	return each(ctx, fetches, func(ctx context.Context, f *fetch) error { return f.run(ctx) })
}

// keep has a node keep its copies until ctx ends, and then release them.
// If a call fails, the worst is that they go too early or late.
func (t *taking) keep(ctx context.Context, addr string) {
	keep := &api.KeepCopies{Backup: t.manifest.Backup}
	for !keep.Release {
		select {
		case <-time.After(keepEvery):
		case <-ctx.Done():
			keep.Release = true
		}
		_, _ = call(context.WithoutCancel(ctx), t.Job, addr, questionTime, apiconnect.BackupsClient.KeepCopies, keep)
	}
}
