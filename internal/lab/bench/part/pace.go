package part

import (
	"context"
	"time"

	"keelson.dev/keelson/internal/base/nap"
)

const (
	// Requests that are due within a tick of each other leave together, which saves wake-ups and system calls.
	// Pushes have a short one, since it adds to the time to reserve.
	pushTick  = 250 * time.Microsecond
	otherTick = time.Millisecond
	maxSleep  = 50 * time.Millisecond
)

// traffic is one kind of request. They are numbered in the order in which they are due.
type traffic struct {
	count     int
	tick      time.Duration
	due       func(i int) time.Duration
	partition func(i int) uint32
	send      func(ctx context.Context, i int)
}

// pace sends each request when it is due, whether or not the earlier ones have returned. It returns when all have.
func pace(ctx context.Context, start time.Time, partitions int, t traffic) {
	pool := newSenderPool(ctx, partitions, t.send)
	defer pool.close()
	for i := range t.count {
		if !sleepUntil(ctx, start.Add(t.due(i)), t.tick) {
			return
		}
		pool.submit(t.partition(i), i)
	}
}

// sleepUntil tells whether ctx is still live.
func sleepUntil(ctx context.Context, t time.Time, tick time.Duration) bool {
	for left := time.Until(t); left > 0 && ctx.Err() == nil; left = time.Until(t) {
		nap.Sleep(min(max(left, tick), maxSleep))
	}
	return ctx.Err() == nil
}
