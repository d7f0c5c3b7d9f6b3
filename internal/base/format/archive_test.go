package format_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelson.dev/keelson/internal/backup"
	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/node/nodetest"
)

func archiveJobOf(c *nodetest.Cluster, dir string) backup.Job {
	job := jobOf(c, dir)
	job.Dir, job.Store = "", objects.Folder(filepath.Join(dir, "archive"))
	return job
}

// ship begins an archive with a base of what the cluster has now. All that is written until finish is called goes into its logs.
func ship(t *testing.T, c *nodetest.Cluster, dir string) (finish func()) {
	check(t, os.Mkdir(filepath.Join(dir, "archive"), 0o755))
	shipper := archiveJobOf(c, dir).Shipper(backup.Shipping{
		MarkEvery: 200 * time.Millisecond, BaseEvery: time.Hour, Keep: time.Hour, BytesPerS: 1 << 40, Name: "the script", Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- shipper.Run(ctx) }()
	catchUp := func() {
		before := shipper.Shipped().Marks
		c.Await("a mark that can be restored", func() bool {
			now := shipper.Shipped()
			return now.Marks > before+1 && now.Restorable.Equal(now.Marked)
		})
	}
	catchUp()
	return func() {
		catchUp()
		cancel()
		check(t, <-ended)
	}
}

func TestTheArchiveOfEveryReleaseIsReplayed(t *testing.T) {
	eachFormat(t, func(t *testing.T, f uint32, dir string) {
		if f < shelfSince {
			t.Skip("that release had no archive")
		}
		checkFacts(t, startFrom(t, dir, "archive"), f, format.Newest)
	})
}
