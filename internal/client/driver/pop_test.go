package driver_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The pop that has waited longest is the one whose caller is about to give up. If it always got the job, the job
// would be given back again and again.
func TestAJobReachesOneOfManyImpatientCallersThoughAnswersAreSlow(t *testing.T) {
	t.Parallel()
	const patience = time.Second
	for name, limit := range map[string]func(context.Context) (context.Context, context.CancelFunc){
		"deadline": func(ctx context.Context) (context.Context, context.CancelFunc) {
			return context.WithTimeout(ctx, patience)
		},
		"cancel": func(ctx context.Context) (context.Context, context.CancelFunc) {
			ctx, cancel := context.WithCancel(ctx)
			time.AfterFunc(patience, cancel)
			return ctx, cancel
		},
	} {
		// With one partition the callers wait at its leader, and with more they wait in the Driver.
		for _, partitions := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " with ", partitions), func(t *testing.T) {
				t.Parallel()
				const callers, slowness = 48, patience / 4
				cluster := nodetest.Start(t, nodetest.Options{Partitions: partitions})
				c := connect(t, &tap{onAnswer: func(r *request, a *api.Answer) bool {
					time.AfterFunc(slowness, func() { r.tell(a) })
					return false
				}}, cluster.Addrs...)
				ctx, handled := context.WithCancel(c.ctx)
				defer handled()
				var popping sync.WaitGroup
				for range callers {
					popping.Go(func() {
						for ctx.Err() == nil {
							limited, cancel := limit(ctx)
							if jobs, _ := c.Pop(limited, "", &api.Pop{Queue: "q"}, time.Hour); len(jobs) > 0 {
								handled()
							}
							cancel()
						}
					})
					time.Sleep(patience / callers) // so that at any moment one of them is about to give up
				}
				c.do(push(&api.Push{Queue: "q", MaxAttempts: 1}))
				if popping.Wait(); c.ctx.Err() != nil {
					t.Error("no caller got the job")
				}
			})
		}
	}
}
