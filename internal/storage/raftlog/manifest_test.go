package raftlog

import (
	"errors"
	"testing"
)

func TestAnOldManifestIsNoticed(t *testing.T) {
	n, mem := busyNode(t)
	manifests := make([]layout, 30)
	for i := range manifests {
		encoded, err := n.shared.readFile(manifestName, 0, toEnd)
		must(t, err)
		manifests[i], err = decodeLayout(encoded)
		must(t, err)
		beats(t, 1, n.groups[:2]...)
	}
	for i, old := range manifests {
		next := n.on(crash(mem))
		must(t, next.shared.saveManifest(old))
		if err := next.open(next.groups[0]); err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("with manifest %d (salvaged: %t): %v", i, next.shared.damage != nil, err)
		}
	}
}
