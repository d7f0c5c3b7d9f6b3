package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
)

const (
	// keepEvery lets several calls in a row fail before a node deletes its copies.
	keepEvery = replica.CopyLife / 6
	// maxCuts is how many backups may begin in one store at once. Each race for a number has a winner.
	maxCuts = 32
)

// taking is one backup on its way.
//
// The nodes keep their copies for as long as they are told to. Each partition's is fetched from one node,
// and read through here, which costs the cluster nothing. If the node fails or its copy is damaged, the
// partition begins again from another.
type taking struct {
	Job
	to       destination
	manifest *api.Manifest
	number   int                      // in a store
	mark     int                      // of a base
	paces    map[string]*rate.Limiter // by address
	copied   *meter
	// sources has the node from which each partition last came.
	sources map[uint32]uint32
	heard   *hearing
}

// destination is a folder or a store. Nothing there passes for a backup before finish.
type destination interface {
	// prepare comes before the cut, and begin after it. That sets the sources.
	prepare(ctx context.Context) error
	begin(ctx context.Context) error
	// transfer brings and checks the files that f has found, and lists them in its copy. It may follow one that has failed.
	transfer(ctx context.Context, f *fetch) error
	finish(ctx context.Context) error
	// end comes last, and removes what a failure has left. It gives the failure.
	end(ctx context.Context, failure error) error
}

// Take adds a backup to the Store, or makes Dir, which must not exist. It reads at most so many bytes a second from each node.
// It fetches no file that one of the latest backups in the Store, or beside Dir, already has.
func (j Job) Take(ctx context.Context, bytesPerS float64) (Summary, error) {
	if j.base == nil {
		var err error
		if j.source, err = j.findSource(ctx); err != nil {
			return Summary{}, err
		}
	}
	for cuts := 1; ; cuts++ {
		if taken, err := j.takeOnce(ctx, bytesPerS); !errors.Is(err, catalog.ErrOvertaken) || cuts == maxCuts {
			return taken, err
		}
	}
}

func (j Job) takeOnce(ctx context.Context, bytesPerS float64) (_ Summary, err error) {
	t := &taking{Job: j, paces: map[string]*rate.Limiter{}, copied: j.meter("copying", 0), sources: map[uint32]uint32{}}
	if t.to = (&toFolder{taking: t}); j.Store != nil {
		t.to = &toStore{taking: t}
	}
	if err := t.to.prepare(ctx); err != nil {
		return Summary{}, err
	}
	defer func() { err = t.to.end(ctx, err) }()
	j.Addrs = j.answeringFirst(ctx)
	if j.base != nil {
		t.manifest, t.mark, err = j.base.cut(ctx, t.number)
	} else {
		t.manifest, err = j.cut(ctx)
	}
	if err != nil {
		return Summary{}, err
	}
	if err := format.Check("the cluster", t.manifest.Format); err != nil {
		return Summary{}, err
	}
	if j.source, err = j.source.follow(t.manifest); err != nil {
		return Summary{}, err
	}
	t.source = j.source
	t.manifest.Layout.FormerAddrs = nil // No restore needs them, and the builds of earlier formats would refuse them.
	t.listen()
	for _, node := range t.manifest.Layout.Nodes {
		t.paces[node.Addr] = rate.NewLimiter(rate.Limit(bytesPerS), api.ChunkBytes)
	}
	if err := t.fetchAll(ctx); err != nil {
		return Summary{}, err
	}
	if j.base != nil {
		if err := j.base.awaitMark(); err != nil {
			return Summary{}, err
		}
	}
	if err := t.to.finish(ctx); err != nil {
		return Summary{}, err
	}
	if _, err := callAny(ctx, j, questionTime, apiconnect.BackupsClient.Record, &api.Manifest{TimeMs: t.manifest.TimeMs, Layout: catalog.Remembered(j.Store)}); err != nil {
		t.copied.warn(fmt.Errorf("the backup is whole, but the cluster has not noted its time: %w", err))
	}
	return Summary{t.manifest, t.number}, nil
}

func (t *taking) fetchAll(ctx context.Context) error {
	ctx, done := context.WithCancel(ctx)
	var keepers sync.WaitGroup
	defer keepers.Wait()
	defer done()
	for addr := range t.paces {
		keepers.Go(func() { t.keep(ctx, addr) })
	}
	if err := t.to.begin(ctx); err != nil {
		return err
	}
	var fetches []*fetch
	for i, c := range t.manifest.Copies {
		f := &fetch{taking: t, copy: c, overdue: make(chan struct{})}
		for _, node := range t.manifest.Layout.Partitions[i].Hosts() {
			f.hosts = append(f.hosts, t.manifest.Layout.Addr(node))
		}
		rand.Shuffle(len(f.hosts), reflect.Swapper(f.hosts))
		if last := slices.Index(f.hosts, t.manifest.Layout.Addr(t.sources[c.Partition])); last > 0 { // Replicas share no files.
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
