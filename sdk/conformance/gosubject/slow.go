package main

import (
	"context"

	"keelson.dev/keelson"
)

// consumeSlowly consumes jobs or records with a handler that takes its time. With Early, that first acks its job.
func consumeSlowly(ctx context.Context, c *keelson.Client, r request) error {
	handle := func(ctx context.Context) error {
		say(object{"event": "called slow", "worker": r.ID})
		return takeTime(ctx, r.TakesMs)
	}
	if r.Op == "slowJobs" {
		opts := keelson.ConsumeOptions{StopTimeout: r.Ms.duration(), Lease: r.LeaseMs.duration()}
		return jobs.Consume(ctx, c, opts, func(ctx context.Context, job keelson.Job[string]) error {
			if !r.Early {
				return handle(ctx)
			}
			if err := c.Transact(ctx, job.AckTx); err != nil {
				return err
			}
			say(object{"event": map[bool]string{true: "ended slow", false: "aborted slow"}[handle(ctx) == nil], "worker": r.ID})
			return nil
		})
	}
	opts := keelson.GroupOptions{Streams: r.Values, StopTimeout: r.Ms.duration()}
	return streams.Consume(ctx, c, r.Name, opts, func(ctx context.Context, _ keelson.Record[string]) error { return handle(ctx) })
}
