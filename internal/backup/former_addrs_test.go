package backup_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The builds of earlier formats refuse a manifest with that field.
func TestAManifestHasNoAddressesOfRemovedNodes(t *testing.T) {
	t.Parallel()
	s := start(t, nodetest.Options{Nodes: 4, Partitions: 1})
	s.Await("the removal", func() bool {
		_, _ = s.admin().SetDuty(t.Context(), &api.SetDuty{Node: 4, Duty: api.Duty_DUTY_REMOVE}) // It is asked again.
		return len(s.Node(0).Layout().FormerAddrs) > 0
	})
	manifest, err := s.job(newFolder(t)).Take(t.Context(), unpaced)
	if s.check(err); len(manifest.Layout.FormerAddrs) > 0 {
		t.Errorf("the manifest has the former addresses %v", manifest.Layout.FormerAddrs)
	}
}
