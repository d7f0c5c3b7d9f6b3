package hosting_test

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// clockWarnings is a log that counts them.
type clockWarnings struct{ atomic.Int32 }

func (w *clockWarnings) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("clocks disagree")) {
		w.Add(1)
	}
	return len(line), nil
}

func TestALeaderSaysThatItsClocksDisagree(t *testing.T) {
	var warnings clockWarnings
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(i int, cfg *node.Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(&warnings, nil))
		if i == 1 {
			cfg.Now = func() time.Time { return time.Now().Add(time.Minute) }
		}
	}})
	c.Stop(2)
	c.Await("a warning", func() bool { return warnings.Load() > 0 })
}
