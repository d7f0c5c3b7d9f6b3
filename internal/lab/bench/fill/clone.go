package fill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/lab/bench/workload"
	"keelson.dev/keelson/internal/lab/kit/wait"
	"keelson.dev/keelson/internal/storage/store"
)

const (
	// flushBytes is a replica's, so that the files are as many and as large as its own. Two such flushes are most of a fill's memory.
	flushBytes = 32 << 20
	// settleTime without a compaction means that none is left.
	settleTime = 100 * time.Millisecond
)

// clone writes the copies of a partition's patterns, in the order of their numbers, and gives the size of the store.
func clone(ctx context.Context, dir string, s *workload.Schedule, p *api.Partition) (bytes uint64, err error) {
	opened, err := store.Open(vfs.Default, dir, store.Options{ReadAtRandom: view.ReadAtRandom()})
	if err != nil {
		return 0, err
	}
	shelveRuns(opened)
	w, digest := &writer{Store: opened}, opened.Digest()
	defer func() {
		if err = errors.Join(store.Recovered(recover()), err, w.awaitFlush(), w.Close()); err != nil {
			err = fmt.Errorf("fill partition %d: %w", p.Id, err)
		}
	}()
	ended, sleepers := kindsOf(s)
	if err := readPatterns(w.Store, p, ended, sleepers); err != nil {
		return 0, err
	}
	if err := errors.Join(w.writeCopies(ctx, ended), w.writeCopies(ctx, sleepers)); err != nil {
		return 0, err
	}
	countCopies(w.Store, sleepers)
	if err := errors.Join(restoreDigest(w.Store, digest), w.flush(), w.awaitFlush()); err != nil {
		return 0, err
	}
	for wait.For(ctx, settleTime); w.Compacting() && ctx.Err() == nil; { // The node would otherwise begin with the debt of hours.
		wait.For(ctx, settleTime)
	}
	if err := errors.Join(w.flush(), w.awaitFlush()); err != nil { // which measures the size
		return 0, err
	}
	return w.Bytes(), context.Cause(ctx)
}

// writer flushes beside its writes, as a replica does.
type writer struct {
	*store.Store
	flushing *store.Flush
	written  chan error
}

func (w *writer) writeCopies(ctx context.Context, of *kind) error {
	var buffer []byte
	for run := len(of.patterns); run < of.runs; run++ {
		pattern := &of.patterns[workload.PatternOf(run, of.runs)]
		if len(pattern.rows) == 0 { // It is another partition's.
			continue
		}
		marks := of.marksOf(run, pattern.incarnation, pattern.digest)
		for _, r := range pattern.rows {
			buffer = r.appendCopy(buffer[:0], marks)
			key := buffer[:r.keyBytes]
			if w.Insert(key, buffer[r.keyBytes:]); r.archived {
				w.Archive(key)
			}
		}
		if w.Recycle(); w.Dirty() > flushBytes {
			if err := errors.Join(context.Cause(ctx), w.flush()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *writer) flush() error {
	if err := w.awaitFlush(); err != nil {
		return err
	}
	flush, written := w.Freeze(), make(chan error, 1)
	w.flushing, w.written = flush, written
	go func() { written <- flush.Write() }()
	return nil
}

func (w *writer) awaitFlush() error {
	flush := w.flushing
	if w.flushing = nil; flush == nil {
		return nil
	}
	if err := <-w.written; err != nil {
		return err
	}
	w.Finish(flush)
	return nil
}
