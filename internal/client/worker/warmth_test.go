//go:build unix

package worker_test

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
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
