package driver

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	minBackoff = 2 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
)

// Backoff spaces out retries by a random time whose bound doubles. The zero value is ready.
type Backoff struct{ bound time.Duration }

// Wait returns when it is time for the next try, or with ctx's error.
func (b *Backoff) Wait(ctx context.Context) error {
	b.bound = min(max(2*b.bound, minBackoff), maxBackoff)
	select {
	case <-time.After(b.bound/4 + rand.N(b.bound*3/4)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
