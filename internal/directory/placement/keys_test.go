package placement_test

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// Nodes 1 and 2 have swapped addresses, and node 3 is a new machine.
func TestPresumedKeysThatNoNodeUsesAreRevokedOnceAllHaveShownTheirs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, "a", "a", "a")
	w.round()
	for i, key := range []string{"a", "b", "removed"} {
		w.layout.Nodes[i].Keys, w.layout.Nodes[i].KeysPresumed = []string{key}, true
	}
	show := func(node uint32, key string, wantRevoked ...string) {
		t.Helper()
		w.statuses[node].Key = key
		w.layout = cmp.Or(w.planner.Decide(w.layout, w.statuses, time.Second).Layout, w.layout)
		if !slices.Equal(w.layout.RevokedKeys, wantRevoked) {
			t.Fatalf("after node %d, the revoked keys are %v", node, w.layout.RevokedKeys)
		}
	}
	show(1, "b")
	show(3, "new")
	show(2, "a", "removed")
	show(1, "renewed", "removed")
}
