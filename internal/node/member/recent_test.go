package member

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplicasShareAMeasurementUntilItIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pings recent[uint32, int32]
		var made atomic.Int32
		ping := func(ctx context.Context, node uint32) int32 {
			return pings.get(ctx, t.Context(), node, func(context.Context) int32 {
				time.Sleep(recentTime / 10)
				return made.Add(1)
			})
		}
		impatient, cancel := context.WithCancel(t.Context())
		if cancel(); ping(impatient, 2) != 0 {
			t.Error("a caller that has gone was kept waiting")
		}
		var replicas sync.WaitGroup
		for range 100 {
			replicas.Go(func() {
				if got := ping(t.Context(), 2); got != 1 {
					t.Errorf("a replica got measurement %d", got)
				}
			})
		}
		if replicas.Wait(); ping(t.Context(), 2) != 1 || ping(t.Context(), 3) != 2 {
			t.Error("a recent measurement was not kept, or was taken for another node's")
		}
		if time.Sleep(recentTime); ping(t.Context(), 2) != 3 {
			t.Error("an old measurement was given again")
		}
	})
}
