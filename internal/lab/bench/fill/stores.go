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

// restoreDigest leaves the clones out of the digest. That depends on the order of all writes, and replicas that clone by themselves
// may have flushed at different entries.
func restoreDigest(s *store.Store, digest uint64) error { return s.TakeNotes(nil, digest) }
