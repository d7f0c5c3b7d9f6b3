package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
	"keelson.dev/keelson/internal/backup/catalog"
	"keelson.dev/keelson/internal/backup/marks"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/storage/store"
)

// These are for all partitions of a replay together. The bytes are less if the process has under replayMemory.
const (
	replayMemory     = 4 << 30
	replayCacheBytes = 256 << 20 // each for blocks, rows, catalogs and filters
	replayDirtyBytes = 512 << 20
	replayOpenFiles  = 768
	// replayTurns is how many flush at once, and how many compact.
	replayTurns = 16
)

const (
	// maxReplayFlushBytes is what one partition holds of replayDirtyBytes at most.
	maxReplayFlushBytes = 32 << 20
	// marksAhead is how many marks are read ahead of the packs.
	marksAhead = 16
)

// errDiverged is in the error of a replay whose objects are sound, and whose result is not what the cluster had.
var errDiverged = errors.New("the replay does not give the state that the cluster had")

// ReplayError is damage that stands between a base and a mark.
type ReplayError struct{ error }

func (e ReplayError) Unwrap() error { return e.error }

func blameReplay(err error) error {
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, errDiverged) {
		return ReplayError{err}
	}
	return err
}

// replay makes a backup's folder of a base and the logs after it.
type replay struct {
	Job
	survey  *marks.Survey
	options store.Options
	// work has the stores that are being changed.
	work string

	mu    sync.Mutex
	parts map[uint32]*replayed
}

type replayed struct {
	*replica.Replay
	views partition.Replayed
}

// replayTo needs room in scratch for the whole state. It gives the backup's folder, which lies in there, and lists its files in the manifest.
func (j Job) replayTo(ctx context.Context, survey *marks.Survey, target marks.Target, manifest *api.Manifest, scratch string) (dir string, err error) {
	r := &replay{Job: j, survey: survey, work: j.FS.PathJoin(scratch, "work"), parts: map[uint32]*replayed{}}
	cacheBytes, turns := j.within(replayMemory, replayCacheBytes), max(j.within(replayMemory, replayTurns), 1)
	r.options = store.Options{
		BlockCache: pebble.NewCache(int64(cacheBytes)), RowCache: store.NewRowCache(cacheBytes), FileCache: store.NewFileCache(replayOpenFiles),
		Catalogs: store.NewCatalogBudget(cacheBytes), Filters: store.NewFilterBudget(cacheBytes), Turns: store.NewTurns(turns, turns),
	}
	defer func() {
		for _, p := range r.parts {
			err = errors.Join(err, p.Close())
		}
		r.options.BlockCache.Unref()
		r.options.FileCache.Close()
	}()
	base, err := catalog.Open(ctx, j.Store, target.Base.Backup)
	if err != nil {
		return "", err
	}
	if err := r.fetch(ctx, base); err != nil {
		return "", err
	}
	if err := r.check(target.Base.Mark); err != nil {
		return "", err
	}
	if err := r.follow(ctx, target.Base.Mark, target.Mark); err != nil {
		return "", err
	}
	dir = j.FS.PathJoin(scratch, "backup")
	if err := j.FS.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return dir, each(ctx, manifest.Copies, func(_ context.Context, c *api.Copy) (err error) {
		copyDir := archive.CopyDir(j.FS, dir, c.Partition)
		if err := r.parts[c.Partition].Checkpoint(copyDir); err != nil {
			return err
		}
		c.Backup = manifest.Backup
		c.Files, err = archive.Describe(j.FS, copyDir, nil)
		return err
	})
}

func (r *replay) fetch(ctx context.Context, base *catalog.Backup) error {
	fetched := r.meter("fetching the base", archive.Size(base.Manifest.Copies...))
	err := eachInTurn(ctx, r.newTurns(), slices.Collect(base.Files()), func(ctx context.Context, file catalog.File) error {
		dir := archive.CopyDir(r.FS, r.work, file.Partition)
		if err := r.FS.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		out, err := r.FS.Create(r.FS.PathJoin(dir, file.Name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		return errors.Join(base.Read(ctx, file.Partition, file.CopyFile, func(data []byte) error {
			fetched.add(int64(len(data)), 0)
			_, err := out.Write(data)
			return err
		}), out.Close())
	})
	if err != nil {
		return err
	}
	return each(ctx, base.Manifest.Copies, func(_ context.Context, c *api.Copy) error { return r.open(c.Partition) })
}

func (r *replay) open(id uint32) (err error) {
	p := new(replayed)
	if p.Replay, err = replica.OpenReplay(r.FS, archive.CopyDir(r.FS, r.work, id), r.options, &p.views); err != nil {
		return fmt.Errorf("partition %d: %w", id, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.parts[id] = p
	return nil
}

// check compares each partition with what its leader has told.
func (r *replay) check(m *marks.Mark) error {
	for _, want := range m.Entries {
		got := marks.Entry{Partition: want.Partition, Sum: want.Sum}
		if p := r.parts[want.Partition]; p != nil {
			got.Term, got.Index, got.Digest = p.Position()
		}
		if got != want {
			return fmt.Errorf("%w: at mark %d, of %s, it has %+v, and the cluster had %+v", errDiverged, m.Number, m.Time().UTC().Format(time.RFC3339Nano), got, want)
		}
	}
	return nil
}

// step is one pack of a mark.
type step struct {
	mark   *marks.Mark
	pack   int
	pieces []marks.Piece
}

// follow applies the packs after one mark, up to another, and checks each mark on the way.
func (r *replay) follow(ctx context.Context, from, to *marks.Mark) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	numbers := func(yield func(int, error) bool) {
		for n := from.Number + 1; n <= to.Number && yield(n, nil); {
			n++
		}
	}
	steps := func(yield func(step, error) bool) {
		for m, err := range ahead(ctx, marksAhead, numbers, r.survey.Read) {
			if err == nil && (m.Since != from.Since || len(m.Packs) == 0) {
				err = archive.Damaged("mark %d in %s does not follow from mark %d", m.Number, r.Store, from.Number)
			}
			if err != nil {
				yield(step{}, err)
				return
			}
			for i := range m.Packs {
				if !yield(step{mark: m, pack: i}, nil) {
					return
				}
			}
		}
	}
	read := func(ctx context.Context, s step) (_ step, err error) {
		s.pieces, err = s.mark.Packs[s.pack].Read(ctx, r.Store, s.mark.Number)
		return s, err
	}
	replayed := r.meter("replaying", int64(to.Number-from.Number))
	replayed.now.Unit = "marks"
	for s, err := range ahead(ctx, packsAtOnce, steps, read) {
		if err == nil {
			err = r.apply(s.mark.Manifest.Layout, s.pieces)
		}
		if err == nil && s.pack == len(s.mark.Packs)-1 {
			err = r.check(s.mark)
			replayed.add(1, 0)
		}
		if err != nil {
			cancel() // The loop's end waits for the reads.
			return err
		}
	}
	return cmp.Or(ctx.Err(), r.check(to))
}

// apply works on all of a pack's partitions side by side. A child waits for the round after its fork.
func (r *replay) apply(layout *api.Layout, pieces []marks.Piece) error {
	waiting := map[uint32][]*api.LogEntry{}
	for _, piece := range pieces {
		waiting[piece.Partition] = append(waiting[piece.Partition], piece.Entries...)
	}
	for len(waiting) > 0 {
		var round errgroup.Group
		round.SetLimit(runtime.GOMAXPROCS(0))
		parts, before := maps.Clone(r.parts), len(waiting)
		flushBytes := min(r.within(replayMemory, replayDirtyBytes)/len(parts), maxReplayFlushBytes)
		for id, entries := range waiting {
			if p := parts[id]; p != nil {
				delete(waiting, id)
				p.views.Refuse(layout.Partition(id))
				round.Go(func() error { return r.applyTo(id, p, entries, flushBytes) })
			}
		}
		if err := round.Wait(); err != nil {
			return err
		}
		if len(waiting) == before {
			return fmt.Errorf("%w: the partitions %v have entries and no fork", errDiverged, slices.Sorted(maps.Keys(waiting)))
		}
	}
	return nil
}

func (r *replay) applyTo(id uint32, p *replayed, entries []*api.LogEntry, flushBytes int) error {
	for _, e := range entries {
		err := p.Apply(logged(e))
		if child := logged(e).Child(); err == nil && child != 0 {
			if err = p.Checkpoint(archive.CopyDir(r.FS, r.work, child)); err == nil {
				err = r.open(child)
			}
		}
		if err == nil {
			err = p.FlushOver(flushBytes)
		}
		if err != nil {
			return fmt.Errorf("replay entry %d of partition %d: %w", e.Index, id, err)
		}
	}
	return nil
}

// ahead yields what read makes of each item, in order, and works on about so many at once. It ends when ctx does.
func ahead[In, Out any](ctx context.Context, width int, items iter.Seq2[In, error], read func(context.Context, In) (Out, error)) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var working sync.WaitGroup
		defer working.Wait()
		defer cancel()
		results := make(chan func() (Out, error), width)
		working.Go(func() {
			defer close(results)
			for item, err := range items {
				result := sync.OnceValues(func() (out Out, _ error) {
					if err != nil {
						return out, err
					}
					return read(ctx, item)
				})
				select {
				case results <- result:
					working.Go(func() { _, _ = result() })
				case <-ctx.Done():
					return
				}
			}
		})
		for result := range results {
			if !yield(result()) {
				return
			}
		}
	}
}
