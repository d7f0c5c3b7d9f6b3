//go:build baseline

package fill

import "keelson.dev/keelson/internal/storage/store"

// shelveRuns does nothing under tools/baseline, since the last release has no shelf.
func shelveRuns(*store.Store) {}
