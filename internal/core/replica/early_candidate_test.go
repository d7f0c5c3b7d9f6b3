package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// Followers never hear of a leader's loss at the same instant, and seldom have the same log.
func TestAnElectionWaitsForNoTurnWhicheverFollowerHearsFirstOrLags(t *testing.T) {
	for i := range 4 {
		first, apart := i%2, time.Duration(10+i/2*80)*time.Millisecond
		for lagging := range 3 {
			g := newGroup(t, 1, 3)
			g.write(5)
			g.settle()
			leader := g.awaitLeader(g.ids...)
			followers := g.others(leader)
			g.watch(func(from, to uint32, _ *replicapb.Message) bool {
				return from == leader && lagging < 2 && to == followers[lagging]
			})
			g.write(1)
			g.watch(func(from, to uint32, _ *replicapb.Message) bool { return from == leader || to == leader })
			for _, id := range []uint32{followers[first], followers[1-first]} {
				g.Run(apart)
				g.procs[id].Do(func() { g.procs[id].Unreachable(leader) })
			}
			if took := g.await("a successor", func() bool { return g.leading(followers...) != 0 }); took > 2*replica.TickInterval {
				t.Errorf("it took %v, where follower %d heard first, by %v, and %d lagged", took, first, apart, lagging)
			}
		}
	}
}
