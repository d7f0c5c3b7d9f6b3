package part

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeadPartitionHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"it returns", "the run is stopped"} {
		synctest.Test(t, func(t *testing.T) {
			const partitions, each, dead, live = 100, 2000, 0, 1
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			var sent [2]atomic.Int32
			var times [2 * each]atomic.Int32
			back, done := make(chan struct{}), make(chan struct{})
			go func() {
				defer close(done)
				pace(ctx, time.Now(), partitions, traffic{
					count:     len(times),
					due:       func(int) time.Duration { return 0 },
					partition: func(i int) uint32 { return uint32(i % 2) },
					send: func(ctx context.Context, i int) {
						sent[i%2].Add(1)
						times[i].Add(1)
						if i%2 == dead {
							_ = await(ctx, back)
						}
					},
				})
			}()
			synctest.Wait()
			if sent[live].Load() != each || sent[dead].Load() != maxUnanswered/partitions {
				t.Errorf("the live partition got %d requests, and the dead one %d", sent[live].Load(), sent[dead].Load())
			}
			if ending == "the run is stopped" {
				stop()
				<-done
				if sent[dead].Load() != maxUnanswered/partitions {
					t.Error("the backlog was sent after the stop")
				}
				return
			}
			close(back)
			<-done
			for i := range times {
				if n := times[i].Load(); n != 1 {
					t.Fatalf("request %d was sent %d times", i, n)
				}
			}
		})
	}
}
