package driver

import (
	"context"

	"keelson.dev/keelson/api"
)

type fullDiskKey struct{}

// OnFullDisk has hear told whenever a nearly full disk refuses a request of the context. The request is then sent again.
func OnFullDisk(ctx context.Context, hear func(*api.Error)) context.Context {
	return context.WithValue(ctx, fullDiskKey{}, hear)
}

func tellOfFullDisk(ctx context.Context, refusal *api.Error) {
	if hear, ok := ctx.Value(fullDiskKey{}).(func(*api.Error)); ok {
		hear(refusal)
	}
}
