package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"keelson.dev/keelson"
)

func consumersLoad(cmd *cobra.Command) func(context.Context, *rig) error {
	cmd.Use, cmd.Short = "consumers", "Push jobs to consumers that are mostly idle, and demand each job once"
	consumers := cmd.Flags().Int("clients", 1000, "consumers, each with a client of its own")
	concurrency := cmd.Flags().Int("concurrency", 8, "jobs that each may hold")
	rate := cmd.Flags().Int("rate", 500, "jobs a second")
	busy := cmd.Flags().Duration("busy", 0, "how long a job takes")
	return func(ctx context.Context, r *rig) error {
		clients, err := r.connect(ctx, *consumers+1)
		if err != nil {
			return err
		}
		queue, delivered := keelson.NewQueue[parcel]("jobs"), new(times)
		seen := make([]atomic.Bool, operations(*rate, r.length))
		handle := func(_ context.Context, job keelson.Job[parcel]) error {
			var err error
			if seen[job.Payload.Number].Swap(true) {
				err = fmt.Errorf("job %d came twice", job.Payload.Number)
			}
			delivered.add(time.Since(job.Payload.Sent), err)
			time.Sleep(*busy)
			return nil
		}
		for _, c := range clients[1:] {
			r.background.Go(func() {
				if err := queue.Consume(ctx, c, keelson.ConsumeOptions{Concurrency: *concurrency}, handle); ctx.Err() == nil {
					delivered.add(0, fmt.Errorf("a consumer ended: %w", err))
				}
			})
		}
		if err := r.measureIdle(ctx); err != nil {
			return err
		}
		defer r.say("delivered: %v", delivered)
		return r.measure(ctx, "push", len(seen), func(t *times) error {
			drive(ctx, t, *rate, r.length, func(ctx context.Context, i int) error {
				_, err := queue.Push(ctx, clients[0], parcel{i, time.Now()})
				return err
			})
			return delivered.await(ctx, len(seen))
		})
	}
}
