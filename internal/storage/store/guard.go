package store

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
)

// guard turns Pebble's failures into one lasting error. Left alone, Pebble exits the process if it
// cannot write its manifest or finds corruption, and retries a failed compaction in a tight loop.
//
// After the first failure no compaction starts (scheduler) and nothing on disk changes (guardedFS), or
// Pebble would delete files that the manifest still names. So the directory stays as a crash would have
// left it, which Open can recover.
//
// It is Pebble's Logger, since that is where Pebble reports what it takes for fatal.
type guard struct {
	log     *slog.Logger
	failure atomic.Pointer[error]
	working context.Context // ends once failure is set
	stop    context.CancelFunc
}

func newGuard(log *slog.Logger) *guard {
	working, stop := context.WithCancel(context.Background())
	return &guard{log: log, working: working, stop: stop}
}

func (g *guard) err() error {
	if err := g.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (g *guard) fail(err error) {
	if g.failure.CompareAndSwap(nil, &err) {
		g.stop()
		g.log.Error("store failed", "error", err)
	}
}

func (g *guard) Infof(string, ...any) {}

func (g *guard) Errorf(format string, args ...any) {
	if g.err() == nil {
		g.log.Warn("pebble: " + fmt.Sprintf(format, args...))
	}
}

func (g *guard) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			g.fail(err)
		}
	}
	g.fail(fmt.Errorf(format, args...))
}
