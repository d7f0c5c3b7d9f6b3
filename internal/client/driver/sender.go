package driver

import (
	"context"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

type hangUpKey struct{}

// WithRemoteCaller is for commands whose caller has sent them no time. At format 12 a partition refuses a signal that is older than its
// refused repeat, so such a command may bear only a time at which its caller was still waiting. hasHungUp is asked once that time is taken.
func WithRemoteCaller(ctx context.Context, hasHungUp func(context.Context) bool) context.Context {
	return context.WithValue(ctx, hangUpKey{}, hasHungUp)
}

// mayHaveBeenRepeated tells whether the command's caller has left, and may have heard a refusal elsewhere.
func mayHaveBeenRepeated(ctx context.Context, cmd *api.Command) bool {
	if !slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool { return e.GetSignal().GetKey() != "" || e.GetSignal().GetUpdateId() != "" }) {
		return false
	}
	hasHungUp, ok := ctx.Value(hangUpKey{}).(func(context.Context) bool)
	return ok && hasHungUp(ctx)
}

// maxUnread leaves a command half of the retry window.
const maxUnread = api.RetryWindow / 2

// unreadFor is by how much a remote caller may have sent a command before now, where that matters: the run that a keyed
// request starts may be paused if the request is older than the release which follows a loss.
func (d *Driver) unreadFor(ctx context.Context, cmd *api.Command) time.Duration {
	if d.opts.Arrival == nil || ctx.Value(hangUpKey{}) == nil || !cmd.IsKeyedStart() {
		return 0
	}
	return min(time.Since(d.opts.Arrival(ctx)), maxUnread)
}
