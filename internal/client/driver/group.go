package driver

import (
	"context"

	"keelson.dev/keelson/api"
)

type amendKey struct{}

// WithAmendedSyncs gives a context under which a consumer group's member lets amend change each sync before it is sent.
// It is for a handler that returns before its record has been dealt with.
func WithAmendedSyncs(ctx context.Context, amend func(*api.SyncGroup)) context.Context {
	return context.WithValue(ctx, amendKey{}, amend)
}

// AmendSync is the member's part of WithAmendedSyncs.
func AmendSync(ctx context.Context, request *api.SyncGroup) {
	if amend, ok := ctx.Value(amendKey{}).(func(*api.SyncGroup)); ok {
		amend(request)
	}
}
