//go:build unix

package worker_test

import (
	"cmp"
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

// Other runs keep coming and ending, so only the sick ones can make the worker cold.
func TestAWorkerGoesColdWhereverItsCodeWaitsOrGoesWrong(t *testing.T) {
	worker.WarmAtOnce(t)
	policy := worker.Policy{FirstDelay: time.Millisecond, MaxDelay: 10 * time.Millisecond}.WithDefaults(time.Hour)
	failure := &api.Failure{Message: "connection refused"}
	call := func(b *worker.Branch, code func() worker.Attempt) *api.Finish {
		b.Call("step", policy, func(context.Context, string) worker.Attempt { return code() })
		return nil
	}
	commit := func(b *worker.Branch, code func() worker.Attempt) *api.Finish {
		b.Commit("step", policy, func(context.Context, uint32) worker.Attempt { return code() }, nil)
		return nil
	}
	fail := func() worker.Attempt { return worker.Attempt{Failure: failure} }
	type code = func() worker.Attempt
	for name, sickness := range map[string]func(b *worker.Branch, wait code) *api.Finish{
		"a wait between steps": func(_ *worker.Branch, wait code) *api.Finish { wait(); return nil },
		"a wait in a call":     call,
		"a wait in a commit":   commit,
		"a call that fails":    func(b *worker.Branch, _ code) *api.Finish { return call(b, fail) },
		"a commit that fails":  func(b *worker.Branch, _ code) *api.Finish { return commit(b, fail) },
		"a permanent failure": func(b *worker.Branch, _ code) *api.Finish {
			return call(b, func() worker.Attempt { return worker.Attempt{Failure: failure, Permanent: true} })
		},
		"a run that fails": func(*worker.Branch, code) *api.Finish {
			return &api.Finish{Outcome: &api.Finish_Failure{Failure: failure}}
		},
		"a run that is blocked": func(*worker.Branch, code) *api.Finish { panic("no configuration") },
	} {
		t.Run(name, func(t *testing.T) {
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
			succeed := func(*worker.Branch, []byte) *api.Finish { return &api.Finish{Outcome: &api.Finish_Result{}} }
			sicken := func(b *worker.Branch, _ []byte) *api.Finish {
				return cmp.Or(sickness(b, func() worker.Attempt { <-t.Context().Done(); return worker.Attempt{} }), succeed(b, nil))
			}
			var working sync.WaitGroup
			t.Cleanup(working.Wait)
			working.Go(func() {
				_ = worker.Run(t.Context(), worker.Config{
					Driver: d, Namespace: api.DefaultNamespace, MaxRuns: 256, MaxCalls: 256, Logger: slog.New(slog.DiscardHandler),
					Handlers: map[string]worker.Handler{"sound": succeed, "sick": sicken},
					Sources:  []*api.Claim_Source{{Workflow: "sound"}, {Workflow: "sick"}},
				})
			})
			runs := 0
			start := func(workflow string) {
				runs++
				start := &api.Start{RunId: fmt.Sprint("run", runs), Workflow: workflow}
				check(t, errorOf(d.Do(t.Context(), &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_Start{Start: start}}}})))
			}
			cluster.Await("a claim with warmth", func() bool { start("sound"); return warm.Load() > 0 })
			for range 16 {
				start("sick")
			}
			cluster.Await("many cold claims in a row", func() bool { start("sound"); return cold.Load() > 20 })
		})
	}
}
