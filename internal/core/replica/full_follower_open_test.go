//go:build open

package replica_test

import (
	"math"
	"testing"
)

func TestAFollowerTakesASnapshotThatFitsOnlyInThePlaceOfItsState(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.crampNode3(func() {})
	beside := g.room
	g.room = func(node uint32) int64 {
		if g.procs[node].count == 0 {
			return math.MaxInt64
		}
		return beside(node)
	}
	g.settle()
}
