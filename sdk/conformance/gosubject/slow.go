package main

import (
	"context"

	"keelson.dev/keelson"
)

// consumeSlowly consumes jobs or records with a handler that takes its time.
func consumeSlowly(ctx context.Context, c *keelson.Client, r request) error {
	handle := func(ctx context.Context) error {
		say(object{"event": "called slow", "worker": r.ID})
		return takeTime(ctx, r.TakesMs)
	}
	if r.Op == "slowJobs" {
		opts := keelson.ConsumeOptions{StopTimeout: r.Ms.duration()}
		return jobs.Consume(ctx, c, opts, func(ctx context.Context, _ keelson.Job[string]) error { return handle(ctx) })
	}
	opts := keelson.GroupOptions{Streams: r.Values, StopTimeout: r.Ms.duration()}
	return streams.Consume(ctx, c, r.Name, opts, func(ctx context.Context, _ keelson.Record[string]) error { return handle(ctx) })
}
