package hosting

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/storage/witness"
)

// A node closes its replicas one after the other, and one that has no peers is woken by no broken connection.
func TestClosingDoesNotWaitForARestToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := replica.Config{Group: 1, Node: 1, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)}
		if err := replica.Found(cfg.FS, cfg.Dir, 1, []uint32{1}, format.Newest); err != nil {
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

// lateContext has ended. Its holder is so slow to look at it that something else happens first.
type lateContext struct {
	context.Context
	meanwhile func()
}

func (c lateContext) Done() <-chan struct{} {
	c.meanwhile()
	return c.Context.Done()
}

// The witness's page is unmapped once the replica is closed, so a look at it would kill the process.
func TestACallThatTimesOutAsTheReplicaIsClosedLeavesItsProgressAlone(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	layout, _ := directory.Plan(&api.Init{Addrs: []string{"node:1"}})
	for range 32 { // A select chooses at random between the caller's end and the replica's.
		cfg := replica.Config{Group: 1, Node: 1, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)}
		if err := replica.Found(cfg.FS, cfg.Dir, 1, []uint32{1}, format.Newest); err != nil {
			t.Fatal(err)
		}
		progress := new(witness.Progress)
		h := Start(Config{Replica: cfg, Now: time.Now, Waiting: new(WaitingBudget), Progress: progress}, layout)
		h.await(t.Context(), func(l *loop) bool { return l != nil })
		err := h.call(lateContext{ended, func() { h.Close(); progress.Begin(1, 77) }}, func(*loop) {})
		if err == nil || strings.Contains(err.Error(), "entry 77") {
			t.Fatalf("the call has ended with %v", err)
		}
	}
}

// Its first entry would otherwise apply a retention that may have been lifted during the outage.
func TestAfterAnOutageALeaderFetchesTheLayoutBeforeItsFirstEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := replica.Config{Group: 1, Node: 1, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)}
		if err := replica.Found(cfg.FS, cfg.Dir, 1, []uint32{1}, format.Newest); err != nil {
			t.Fatal(err)
		}
		layout, _ := directory.Plan(&api.Init{Addrs: []string{"node:1"}})
		var last uint64
		for _, outage := range []time.Duration{0, time.Hour, 0} {
			time.Sleep(outage)
			answer := make(chan struct{})
			h := Start(Config{Replica: cfg, Now: time.Now, Waiting: new(WaitingBudget), FetchLayout: func(context.Context) (*api.Layout, error) {
				<-answer
				return layout, nil
			}}, layout)
			applied := func() (index uint64) {
				time.Sleep(250 * time.Millisecond)
				_ = h.call(t.Context(), func(l *loop) { index = l.partition.Applied() })
				return index
			}
			h.await(t.Context(), func(l *loop) bool { return l != nil && l.leading })
			before := applied()
			close(answer)
			after := applied()
			h.Close()
			// Raft begins a term with an entry of its own.
			if waited := before == last+1; waited != (outage > 0) || after <= last+1 {
				t.Errorf("after an outage of %v at entry %d, it was at %d before the answer and at %d after it", outage, last, before, after)
			}
			last = after
		}
	})
}

func TestAHungReplicasQueueDoesNotShutItsNamespaceOutOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := replica.Config{Group: 1, Node: 1, FS: vfs.NewMem(), Dir: "data", Logger: slog.New(slog.DiscardHandler)}
		if err := replica.Found(cfg.FS, cfg.Dir, 1, []uint32{1}, format.Newest); err != nil {
			t.Fatal(err)
		}
		layout, _ := directory.Plan(&api.Init{Addrs: []string{"node:1"}})
		budget := new(WaitingBudget)
		h := Start(Config{Replica: cfg, Now: time.Now, Waiting: budget}, layout)
		defer h.Close()
		h.await(t.Context(), func(l *loop) bool { return l != nil && l.leading })
		writes, full := &budget.writes, map[string]int{"busy": namespaceQueuedBytes}
		_ = h.call(t.Context(), func(l *loop) {
			writes.countQueued(&l.writer, full)
			before := writes.mayQueue("busy")
			time.Sleep(2 * stuckLooks * lookEvery)
			hung := writes.mayQueue("busy")
			writes.countQueued(&l.writer, full)
			if after := writes.mayQueue("busy"); before || !hung || after {
				t.Errorf("the namespace may queue: %v before the hang, %v in it, and %v after it", before, hung, after)
			}
		})
	})
}
