// Package wait sleeps and polls, for as long as a context lasts.
package wait

import (
	"context"
	"errors"
	"time"
)

// pollEvery is how often Until looks again.
const pollEvery = 50 * time.Millisecond

// For returns once d has passed, or ctx has ended.
func For(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// Until polls until check passes. If ctx ends first, it returns the check's last two errors, since
// the very last may tell only that ctx has ended.
func Until(ctx context.Context, check func() error) error {
	var previous error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(previous, err)
		}
		previous = err
		For(ctx, pollEvery)
	}
}
