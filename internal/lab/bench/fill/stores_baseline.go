//go:build baseline

package fill

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/storage/store"
)

// shelveRuns does nothing under tools/baseline, since the last release has no shelf.
func shelveRuns(*store.Store) {}

func openSurvey(dir string) (*store.Survey, error) { return store.OpenSurvey(vfs.Default, dir) }

// restoreDigest is not needed where all replicas get copies of one store.
func restoreDigest(*store.Store, uint64) error { return nil }
