package hosting

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/replica"
)

// A node closes its replicas one after the other, and one that has no peers is woken by no broken connection.
func TestClosingDoesNotWaitForARestToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := replica.Config{Group: 1, Node: 1, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)}
		if err := replica.Found(cfg.FS, cfg.Dir, 1, []uint32{1}); err != nil {
			t.Fatal(err)
		}
		layout, _ := directory.Plan(&api.Init{Addrs: []string{"node:1"}})
		h := Start(Config{Replica: cfg, Now: time.Now, Waiting: new(WaitingBudget)}, layout)
		for rest := time.Duration(0); rest < replica.RestTime/2; {
			time.Sleep(replica.TickInterval)
			_ = h.call(t.Context(), func(l *loop) { rest = l.partition.Rest() }) // it may not be open yet
		}
		synctest.Wait()
		began := time.Now()
		if h.Close(); time.Since(began) > 0 {
			t.Fatalf("it slept for another %v", time.Since(began))
		}
	})
}
