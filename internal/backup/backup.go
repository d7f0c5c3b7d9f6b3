// Package backup takes a backup of a running cluster, verifies one, and restores one to empty nodes.
// It is the client of the Backups service. docs/backup.md says what a backup holds.
package backup

import (
	"context"
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/backup/archive"
)

// copiesAtOnce bounds the copies that are being read, sent or checked.
const copiesAtOnce = 8

// Job is a backup's folder, and the cluster that it comes from or goes to.
type Job struct {
	FS  vfs.FS
	Dir string
	// Addrs are tried in turn. All other nodes are called at the addresses that they advertise.
	Addrs  []string
	Client *http.Client // of a trust.Client
	// Full keeps Take from sharing files with earlier backups.
	Full bool
	// Progress is called from many goroutines, one at a time.
	Progress func(Progress)
}

// Verify reads the whole backup and changes nothing. It needs no cluster.
func (j Job) Verify(ctx context.Context) (*api.Manifest, error) {
	manifest, err := archive.Open(j.FS, j.Dir)
	if err != nil {
		return nil, err
	}
	read := j.meter("verifying", archive.Size(manifest.Copies...))
	return manifest, each(ctx, manifest.Copies, func(ctx context.Context, c *api.Copy) error {
		return archive.Check(j.FS, archive.CopyDir(j.FS, j.Dir, c.Partition), c, counter{ctx, read})
	})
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
