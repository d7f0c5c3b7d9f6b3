//go:build open

package replica_test

import "testing"

func TestAGroupServesAfterAPowerCutWhileAFollowerAppliesItsLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	g.powerCut(g.ids...)
	writeAfterAnOutage(g, laggard)
}

func TestALaggardWithoutALeaderDoesNotRereadItsLog(t *testing.T) {
	g, laggard := newGroupWithLaggard(t)
	g.Net.Isolate(laggard)
	requireNoReadsOfTheLog(g, laggard)
}
