// Package backup takes a backup of a running cluster, verifies one, and restores one to empty nodes.
// It also keeps an archive, and replays one.
// It is the client of the Backups service. docs/backup.md says what a backup holds.
package backup

import (
	"context"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/objects"
)

const (
	// copiesAtOnce bounds the copies that are being read, sent or checked.
	copiesAtOnce = 8
	// filesAtOnce bounds the files of all copies that are on their way, each with a few pieces in memory.
	filesAtOnce = 8
	// fileBytes is the Job.Memory that each of those needs.
	fileBytes = 64 << 20
)

// Job is a backup's place, and the cluster that it comes from or goes to.
type Job struct {
	FS  vfs.FS
	Dir string
	// Store takes the place of FS and Dir. It holds many backups, of which Number names one to read, or 0 the newest.
	Store  objects.Store
	Number int
	// Addrs are tried in turn. All other nodes are called at the addresses that they advertise.
	Addrs  []string
	Client *http.Client // of a trust.Client
	// Full keeps Take from sharing files with earlier backups.
	Full bool
	// Memory is the bytes that the process may take, or 0 if nothing limits it. With few, less is done at once and kept in caches.
	Memory int64
	// Progress is called from many goroutines, one at a time.
	Progress func(Progress)

	// At has Restore take the Store's last mark or backup at or before it. Number then names the base, unless it is 0.
	// With neither, Restore takes the newest mark or backup.
	At time.Time
	// AcceptLoss has Restore go on where it would fail with a LossError.
	AcceptLoss bool
	// Scratch is the folder in FS in which a replay makes one of its own.
	Scratch string

	base *basing
	// source is checked in each answer of a node.
	source source
}

// Summary describes a backup.
type Summary struct {
	*api.Manifest
	// Number is 0 unless the backup is in a store.
	Number int
}

// each works on copiesAtOnce items at a time, and ends at the first error.
func each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(copiesAtOnce)
	for _, item := range items {
		all.Go(func() error { return do(ctx, item) })
	}
	return all.Wait()
}

// turns are shared by all that may have at most filesAtOnce files on their way together.
type turns chan struct{}

func (j Job) newTurns() turns {
	return make(turns, max(j.within(filesAtOnce*fileBytes, filesAtOnce), 1))
}

// within is as much of an amount as fits, if all of it needs so much Memory.
func (j Job) within(memory int64, amount int) int {
	if j.Memory == 0 || j.Memory >= memory {
		return amount
	}
	return int(float64(amount) * float64(j.Memory) / float64(memory))
}

// eachInTurn is each for work that needs a turn.
func eachInTurn[T any](ctx context.Context, shared turns, items []T, do func(context.Context, T) error) error {
	return each(ctx, items, func(ctx context.Context, item T) error {
		select {
		case shared <- struct{}{}:
			defer func() { <-shared }()
		case <-ctx.Done():
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return do(ctx, item)
	})
}
