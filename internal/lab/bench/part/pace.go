package part

import (
	"context"
	"sync"
	"time"

	"keelson.dev/keelson/internal/nap"
)

const (
	// Requests that are due within minSleep of each other leave together.
	minSleep = 100 * time.Microsecond
	maxSleep = 50 * time.Millisecond
	// maxUnanswered bounds one kind of request, each of which holds a goroutine. Past it the rest
	// wait, which shows as generator lag, and in their latency all the same.
	maxUnanswered = 400_000
	// keepSenders is how many goroutines stay for the next request, with the stack that they have grown.
	keepSenders = 4096
)

// pace calls send for each of n requests when it is due, whether or not the earlier ones have
// returned. It returns when all have.
func pace(ctx context.Context, start time.Time, n int, due func(i int) time.Duration, send func(ctx context.Context, i int)) {
	var senders sync.WaitGroup
	defer senders.Wait()
	next, places := make(chan int), make(chan struct{}, maxUnanswered)
	defer close(next)
	started := 0
	for i := range n {
		if !sleepUntil(ctx, start.Add(due(i))) {
			return
		}
		select {
		case next <- i: // to a sender that is idle
			continue
		default:
		}
		places <- struct{}{}
		stays := started < keepSenders
		started++
		senders.Go(func() {
			defer func() { <-places }()
			// Requests that wait on one context all take its lock.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			send(ctx, i)
			if stays {
				for i := range next {
					send(ctx, i)
				}
			}
		})
	}
}

// sleepUntil tells whether ctx is still live.
func sleepUntil(ctx context.Context, t time.Time) bool {
	for left := time.Until(t); left > 0 && ctx.Err() == nil; left = time.Until(t) {
		nap.Sleep(min(max(left, minSleep), maxSleep))
	}
	return ctx.Err() == nil
}
