//go:build !baseline

package fill

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/storage/store"
)

// shelveRuns has the copies of sleepers lie where a replica would put them.
func shelveRuns(s *store.Store) { s.Shelve(byte(workflow.Runs)) }

func openSurvey(dir string) (*store.Survey, error) { return store.OpenSurvey(vfs.Default, dir, nil) }
