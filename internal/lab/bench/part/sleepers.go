package part

import (
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

// placeBatch is how many sleepers are placed between two looks at the queue, and the most that may then be left in it.
const placeBatch = 10_000

// placeSleepers goes at the workers' pace, since a deep queue is not what the workload asks for.
func (g *generator) placeSleepers(ctx context.Context) error {
	for first := 0; first < g.Sleeping.Count; first += placeBatch {
		if err := g.awaitShortQueue(ctx); err != nil {
			return err
		}
		now := time.Now().Truncate(time.Millisecond)
		err := parallel.Count(min(placeBatch, g.Sleeping.Count-first), setUpWidth, func(i int) error {
			_, err := tidewell.Place(ctx, g.shippers, OrderOf(g.Schedule, now, first+i))
			return err
		})
		if err != nil {
			return fmt.Errorf("place the sleeping bookings: %w", err)
		}
	}
	return nil
}

func (g *generator) awaitShortQueue(ctx context.Context) error {
	for ; ; wait.For(ctx, reportEvery) {
		if queue, err := tidewell.Orders.Describe(ctx, g.shippers); err != nil || queue.Ready <= placeBatch {
			return err
		}
	}
}
