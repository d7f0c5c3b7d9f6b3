//go:build baseline

package fill

import (
	"context"
	"errors"

	"keelson.dev/keelson/internal/wire/trust"
)

func flushAll(context.Context, trust.Client, string) error {
	return errors.New("the nodes of this release cannot all be made to flush")
}
