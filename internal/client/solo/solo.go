// Package solo has a member of a consumer group handle one record at a time, whatever its stream. It is for the command line.
//
// A handler could not see to that itself, since it is not told when its stream is to move, and its time to finish would pass in the wait.
package solo

import "context"

type key struct{}

// With gives a context for such a member.
func With(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, make(chan struct{}, 1))
}

// Do calls fn in its turn, or at once if ctx is not from With. It calls nothing once ctx has ended.
func Do(ctx context.Context, fn func() error) error {
	if turn, ok := ctx.Value(key{}).(chan struct{}); ok {
		select {
		case turn <- struct{}{}:
			defer func() { <-turn }()
		case <-ctx.Done():
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return fn()
}
