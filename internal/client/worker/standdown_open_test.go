//go:build open

package worker

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
)

func TestAHeldUpAttemptThatMayHaveCheckpointedIsRepeatedBesideAHungCall(t *testing.T) {
	for _, checkpoints := range []bool{false, true} {
		h, attempts := new(slowHome), new(atomic.Int32)
		hang := func(ctx context.Context, _ string) Attempt {
			<-ctx.Done()
			return Attempt{Failure: &api.Failure{Message: "stopped"}}
		}
		heldUpOnce := func(ctx context.Context, key string) Attempt {
			if attempts.Add(1) > 1 {
				return Attempt{}
			}
			if time.Sleep(time.Second); checkpoints {
				_, _, _ = UseToken(ctx)
			}
			ctx.Value(clockKey{}).(*attemptClock).expire(true)
			return hang(ctx, key)
		}
		withSlowHome(t, h, 10, func(main *Branch) {
			main.Parallel("both", 2, func(i int, arm *Branch) {
				arm.Call("call", Policy{Timeout: time.Hour}, []func(context.Context, string) Attempt{hang, heldUpOnce}[i])
			})
		}, func(t *testing.T) {
			h.start(t, 0, nil)
			time.Sleep(10 * time.Minute)
			h.mu.Lock()
			defer h.mu.Unlock()
			if attempts.Load() < 2 && h.counts["yield"] == 0 {
				t.Errorf("with checkpoints = %v, the call has had no second attempt, and its run is still held", checkpoints)
			}
		})
	}
}
