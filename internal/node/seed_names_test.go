package node

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestARemovedSeedIsKnownByANameForItsAddress(t *testing.T) {
	layout := &api.Layout{FormerAddrs: []string{"127.0.0.1:7421"}}
	for seed, want := range map[string]bool{"127.0.0.1:7421": true, "localhost:7421": true, "localhost:7422": false} {
		if hasHad(t.Context(), layout, seed) != want {
			t.Errorf("whether the cluster has had %s is %t", seed, !want)
		}
	}
}
