package replica_test

import (
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

func holdEveryTail(cfg *replica.Config) {
	cfg.HoldTail = func(replica.Tail) string { return "home is silent" }
}

// For all that the followers can tell, they have had a later leader meanwhile, and their disks are old copies.
func TestALeaderThatWakesBesideRebootedFollowersHasItsTailHeld(t *testing.T) {
	g := newGroup(t, 1, 3, holdEveryTail)
	g.write(3)
	g.settle()
	leader := g.awaitLeader(g.ids...)
	g.powerCut(g.others(leader)...)
	g.procs[leader].Do(g.procs[leader].propose)
	g.Run(20 * time.Millisecond)
	g.procs[leader].Pause()
	g.start(g.others(leader)...)
	g.Run(time.Second)
	g.procs[leader].Resume()
	g.noProgress()
	g.requireWaiting(g.others(leader)[0], "home is silent")
}

func TestARebootedFollowerOfABusyLeaderWaitsForNoOtherGroup(t *testing.T) {
	g := newGroup(t, 1, 3, holdEveryTail)
	g.write(3)
	defer g.load(time.Millisecond)()
	follower := g.others(g.awaitLeader(g.ids...))[0]
	g.powerCut(follower)
	g.start(follower)
	if took := g.await("the follower to serve", func() bool { return g.status(follower).Serving }); took > time.Second {
		t.Errorf("it took %v of virtual time", took)
	}
}

func TestALogThatIsAllConfirmedIsHeldToo(t *testing.T) {
	g := newGroup(t, 1, 3, holdEveryTail)
	g.write(3)
	g.settle()
	g.powerCut(g.ids...)
	g.start(g.ids...)
	g.noProgress()
	g.requireWaiting(1, "home is silent")
}

func TestARequestThatALeaderLogsAfterItWakesIsHeldToo(t *testing.T) {
	g := newGroup(t, 1, 3, holdEveryTail)
	g.write(3)
	g.settle()
	leader := g.awaitLeader(g.ids...)
	g.procs[leader].Pause()
	g.powerCut(g.others(leader)...)
	g.start(g.others(leader)...)
	g.Run(time.Second)
	g.procs[leader].Resume()
	g.Run(200 * time.Millisecond)
	g.procs[leader].Do(g.procs[leader].propose)
	g.noProgress()
	g.requireWaiting(g.others(leader)[0], "home is silent")
}
