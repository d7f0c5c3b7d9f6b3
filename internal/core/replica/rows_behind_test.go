package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

// Its rows come late because it applies late, and to execute their entries would only take cores and reads from it.
func TestFollowersWaitForTheRowsOfALeaderThatIsBehind(t *testing.T) {
	g, leader, followers, stop := rowsGroup(t, func(cfg *replica.Config) { cfg.FlushBytes, cfg.Rows.CheckEvery = 64<<10, 1000 })
	g.Run(time.Second)
	p, follower := g.procs[leader], g.procs[followers[0]]
	executed := follower.executed
	p.holdFlushes = true
	g.await("the leader to wait for a flush", p.r.LatelyAwaitedFlush)
	g.Run(800 * time.Millisecond)
	if s := g.status(followers[0]); s.Commit < g.status(leader).Applied+100 {
		t.Fatalf("the leader is not behind: %+v", s)
	}
	p.holdFlushes = false
	g.Run(time.Second)
	if follower.executed > executed {
		t.Errorf("it has executed %d entries", follower.executed-executed)
	}
	stop()
	g.settle()
}
