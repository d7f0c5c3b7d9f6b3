//go:build unix

package worker_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestAWorkerThatGetsManyRunsSaysThatItIsWarm(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	cluster := nodetest.Start(t, nodetest.Options{})
	var warm atomic.Bool
	d := connect(t, cluster, cluster.Layout, func(cmd *api.Command) {
		if claim := cmd.Effects[0].GetClaim(); claim.GetWarmth() > 0 && claim.GetAppetite() > 0 {
			warm.Store(true)
		}
	})
	work(t, d)
	runs := 0
	cluster.Await("a claim with warmth", func() bool {
		cmd := new(api.Command)
		for range 50 {
			runs++
			cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{RunId: fmt.Sprint("{a}", runs), Workflow: "end"}}})
		}
		check(t, errorOf(d.Do(t.Context(), cmd)))
		return warm.Load()
	})
}

// Other runs keep coming and ending, so only the code that waits can make the worker cold.
func TestAWorkerGoesColdWhereverItsCodeWaits(t *testing.T) {
	worker.WarmAtOnce(t)
	policy := worker.Policy{}.WithDefaults(time.Hour)
	for place, within := range map[string]func(b *worker.Branch, code func() worker.Attempt){
		"between steps": func(_ *worker.Branch, code func() worker.Attempt) { code() },
		"in a call": func(b *worker.Branch, code func() worker.Attempt) {
			b.Call("wait", policy, func(context.Context, string) worker.Attempt { return code() })
		},
		"in a commit": func(b *worker.Branch, code func() worker.Attempt) {
			b.Commit("wait", policy, func(context.Context, uint32) worker.Attempt { return code() }, nil)
		},
	} {
		t.Run(place, func(t *testing.T) {
			cluster := nodetest.Start(t, nodetest.Options{})
			var warm, cold atomic.Int64
			d := connect(t, cluster, cluster.Layout, func(cmd *api.Command) {
				if claim := cmd.Effects[0].GetClaim(); claim.GetWarmth() > 0 {
					warm.Add(1)
					cold.Store(0)
				} else if claim != nil {
					cold.Add(1)
				}
			})
			handle := func(b *worker.Branch, input []byte) *api.Finish {
				if len(input) > 0 {
					within(b, func() worker.Attempt { <-t.Context().Done(); return worker.Attempt{} })
				}
				return &api.Finish{Outcome: &api.Finish_Result{}}
			}
			var working sync.WaitGroup
			t.Cleanup(working.Wait)
			working.Go(func() {
				_ = worker.Run(t.Context(), worker.Config{
					Driver: d, Namespace: api.DefaultNamespace, MaxRuns: 256, MaxCalls: 256, Logger: slog.New(slog.DiscardHandler),
					Handlers: map[string]worker.Handler{"flow": handle}, Sources: []*api.Claim_Source{{Workflow: "flow"}},
				})
			})
			runs := 0
			start := func(input string) {
				runs++
				start := &api.Start{RunId: fmt.Sprint("run", runs), Workflow: "flow", Input: []byte(input)}
				check(t, errorOf(d.Do(t.Context(), &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Start{Start: start}}}})))
			}
			cluster.Await("a claim with warmth", func() bool { start(""); return warm.Load() > 0 })
			for range 8 {
				start("wait")
			}
			cluster.Await("many cold claims in a row", func() bool { start(""); return cold.Load() > 20 })
		})
	}
}
