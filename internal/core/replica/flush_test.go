package replica_test

import (
	"testing"
	"time"
)

func TestAReplicaTellsThatItHasLatelyAwaitedAFlush(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	p := g.procs[g.others(g.awaitLeader(g.ids...))[0]]
	stop := g.load(2 * time.Millisecond)
	p.holdFlushes = true
	g.await("a wait for a flush", p.r.LatelyAwaitedFlush)
	stop()
	p.holdFlushes = false
	if took := g.await("it to be forgotten", func() bool { return !p.r.LatelyAwaitedFlush() }); took < 900*time.Millisecond || took > 2*time.Second {
		t.Errorf("it was remembered for %v", took)
	}
	g.settle()
}
