//go:build baseline

package audit

import (
	"context"

	"keelson.dev/keelson/api"
)

// compareRows has nothing to add under tools/baseline, since each replica of the last release makes its own digest.
func (*Audit) compareRows(context.Context, Source, *api.Layout) {}
