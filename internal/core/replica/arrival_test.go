package replica_test

import (
	"testing"
	"time"
)

func TestANewLeaderKnowsWhetherItHasCountedAllOfTheTime(t *testing.T) {
	for name, story := range map[string]struct {
		depose  func(g *group, leader uint32)
		counted bool
	}{
		"a failover": {func(g *group, leader uint32) { g.kill(leader) }, true},
		"a freeze, and later a failover": {func(g *group, _ uint32) {
			for _, id := range g.ids {
				g.procs[id].Pause()
			}
			g.Run(3 * time.Second)
			for _, id := range g.ids {
				g.procs[id].Resume()
			}
			g.Run(5 * time.Second)
			g.write(1)
			g.kill(g.awaitLeader(g.ids...))
		}, true},
		"a sleep of the followers": {func(g *group, leader uint32) {
			g.kill(leader)
			for _, id := range g.ids {
				g.Node(id).Skew = 0 // The wall clocks leap, and the monotonic ones do not.
			}
		}, false},
		"a power cut": {func(g *group, _ uint32) { g.powerCut(g.ids...); g.start(g.ids...) }, false},
		"the last entry waits for followers that are paused": {func(g *group, leader uint32) {
			for _, id := range g.others(leader) {
				g.procs[id].Pause()
			}
			stop := g.load(10 * time.Millisecond)
			g.Run(50 * time.Millisecond)
			stop()
			g.kill(leader)
			g.Run(time.Minute)
			for _, id := range g.others(leader) {
				g.procs[id].Resume()
			}
		}, false},
	} {
		g := newGroup(t, 1, 3)
		for _, id := range g.ids {
			g.Node(id).Skew = -time.Minute
		}
		g.write(3)
		g.Run(2 * time.Second)
		g.write(1)
		story.depose(g, g.awaitLeader(g.ids...))
		if term := g.procs[g.awaitLeader(g.running()...)].r.CountedSinceTerm(); (term != 0) != story.counted {
			t.Errorf("after %s, it has counted since term %d", name, term)
		}
	}
}
