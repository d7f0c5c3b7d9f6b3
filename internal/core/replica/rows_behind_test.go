package replica_test

import (
	"testing"
	"time"
)

// Its rows come late because it applies late, and to execute their entries would only take cores and reads from it.
func TestFollowersWaitForTheRowsOfALeaderThatIsBehind(t *testing.T) {
	g, leader, followers, stop := rowsGroup(t)
	g.Run(time.Second)
	before := g.status(followers[0]).Rows
	for range 5 {
		g.procs[leader].holdReads = true
		g.Run(450 * time.Millisecond)
		g.procs[leader].holdReads = false
		g.Run(300 * time.Millisecond)
	}
	if g.leading(g.ids...) != leader {
		t.Fatal("the lead has moved")
	}
	if after := g.status(followers[0]).Rows; after.Executed > before.Executed || after.Taken < before.Taken+10 {
		t.Errorf("its counts went from %+v to %+v", before, after)
	}
	stop()
	g.settle()
}
