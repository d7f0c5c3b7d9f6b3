package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
)

// supersede tells the nodes that are left of a recovery.
func (g *group) supersede(left ...uint32) {
	g.ids, g.placement = left, &replica.Placement{Version: g.placement.Version + 1, Nodes: left, Recoveries: g.placement.Recoveries + 1}
	g.tell(left...)
}

// loss is a range of indexes in which only what the heir applies is history.
type loss struct {
	heir         uint32
	after, below uint64
}

func (g *group) isLost(node uint32, index uint64) bool {
	return slices.ContainsFunc(g.losses, func(l loss) bool { return node != l.heir && l.after < index && index < l.below })
}

// refound gives the order once, and cuts the history down to what the heir has applied.
func (g *group) refound(heir uint32) {
	p := g.procs[heir]
	g.history, g.acked, g.leaders = g.history[:p.count], min(g.acked, p.count), map[uint64]uint32{}
	g.losses = append(g.losses, loss{heir, p.r.Applied(), uint64(g.placement.Recoveries) * replica.LeapSize})
	p.Do(func() { p.r.Refound(g.placement.Recoveries, g.overtaken) })
}

func (g *group) recover(heir uint32, others ...uint32) {
	g.t.Helper()
	g.supersede(append(others, heir)...)
	g.refound(heir)
	g.awaitLeader(heir)
}

func (g *group) furthest(among ...uint32) uint32 {
	return slices.MaxFunc(among, func(a, b uint32) int {
		x, y := g.procs[a].r.Holding(), g.procs[b].r.Holding()
		return slices.Compare([]uint64{uint64(x.Recoveries), x.LastTerm, x.LastIndex}, []uint64{uint64(y.Recoveries), y.LastTerm, y.LastIndex})
	})
}

func TestAnHeirKeepsAWriteThatItDidNotKnowToBeCommitted(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	leader := g.awaitLeader(g.ids...)
	heir, other := g.others(leader)[0], g.others(leader)[1]
	g.kill(other)
	g.write(1)
	g.kill(leader)
	g.Run(time.Second)
	if g.procs[heir].r.Holding().Unconfirmed == 0 {
		t.Fatal("the heir has heard of the commit")
	}
	g.recover(heir)
	if len(g.history) != 6 {
		t.Fatalf("%d of 6 writes are left", len(g.history))
	}
	g.move(heir, 4, 5)
}

// The others replace the leader's last entry, and go on.
func TestAnHeirThatWasOvertakenDropsWhatItDidNotKnowToBeCommitted(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	heir := g.awaitLeader(g.ids...)
	p := g.procs[heir]
	g.Net.Isolate(heir)
	p.Do(p.propose)
	g.refused[uint64(len(g.proposed)-1)] = true
	g.awaitLeader(g.others(heir)...)
	g.write(5)
	g.kill(g.others(heir)...)
	g.Net.Heal()
	g.supersede(heir)
	g.overtaken = true
	g.refound(heir)
	g.write(1)
	if len(g.history) != 6 {
		t.Fatalf("there are %d writes, and not 6", len(g.history))
	}
	g.powerCut(heir)
	g.start(heir)
	g.move(heir, 4, 5)
}

func TestLostMembersThatReturnAreNoPartOfTheNewGroup(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.kill(3)
	g.write(20)
	lostIndex := g.status(1).LastIndex
	g.kill(1, 2)
	g.start(3)
	g.recover(3)
	g.write(1)
	if g.status(3).Applied <= lostIndex {
		t.Errorf("the log is at %d, and readers may have seen %d", g.status(3).Applied, lostIndex)
	}
	// They hear of it only from the heir, and from each other. Two that come back at once are for their nodes to stop.
	g.start(1)
	g.await("node 1 to stand aside", func() bool { return g.status(1).Role == replica.RoleRemoved })
	g.start(2)
	g.write(20)
	g.Run(10 * time.Second)
	if leader := g.leading(1, 2); leader != 0 {
		t.Fatalf("node %d leads the old group", leader)
	}
	g.tell(1, 2)
	g.move(1, 2, 3)
}

func TestASupersededMajorityElectsNobody(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.supersede(1, 2, 3)
	g.Run(time.Second)
	for _, p := range g.procs {
		p.Do(p.r.Vouch)
	}
	g.noProgress()
}

func TestAnOrderToRefoundDoesNotReachAnOlderDiskOfTheHeir(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	backup := g.Node(3).CopyDisk()
	g.kill(1, 2)
	g.recover(3)
	g.move(3, 4, 5)
	g.write(5)
	g.Node(3).SwapDisk(backup)
	g.powerCut(3)
	g.start(3)
	g.write(5)
	g.settle()
}

func TestTheOtherSurvivorOfFiveJoinsTheHeir(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(5)
	g.powerCut(g.ids...)
	g.start(4, 5)
	heir := g.furthest(4, 5)
	g.recover(heir, 9-heir)
	g.settle()
	g.move(4, 5, 6)
}

// The entry that it waits for is lost, and is of a later term than the new group has reached.
func TestASurvivorThatWasAheadOfItsDiskServesInTheNewGroup(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(1)
	g.settle()
	heir := g.others(g.awaitLeader(g.ids...))[0]
	g.kill(heir)
	g.ids = g.others(heir)
	for range 4 {
		leader := g.awaitLeader(g.ids...)
		g.kill(leader)
		g.awaitLeader(g.ids...)
		g.start(leader)
	}
	ahead := g.awaitLeader(g.ids...)
	g.Run(time.Second)
	g.Node(ahead).StallDisk(stalledFor)
	g.write(1)
	g.kill(g.ids...)
	g.Node(ahead).StallDisk(0)
	g.start(heir, ahead)
	g.recover(heir, ahead)
	g.settle()
}

func TestAnyMemberOfAJointTableCanBeTheHeir(t *testing.T) {
	for _, story := range jointStories {
		for _, heir := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(story.old, story.new)))) {
			if slices.Contains(story.gone, heir) && !slices.Contains(story.new, heir) {
				continue
			}
			t.Run(fmt.Sprintf("%s/node %d", story.name, heir), func(t *testing.T) {
				g, _ := story.begin(t, uint64(heir))
				g.kill(slices.DeleteFunc(g.running(), func(id uint32) bool { return id == heir })...)
				g.recover(heir)
				if len(g.history) != 10 {
					t.Fatalf("%d of 10 writes are left", len(g.history))
				}
				g.write(5)
				g.move(heir, 6, 7)
			})
		}
	}
}

func TestAnHeirMayLoseItsPowerAtAnyMoment(t *testing.T) {
	for cut, whole := time.Duration(0), false; !whole; cut += 500 * time.Microsecond {
		g := newGroup(t, uint64(cut), 3, repeatable)
		g.write(5)
		g.settle()
		g.kill(1, 2)
		g.supersede(3)
		g.refound(3)
		g.Run(cut)
		whole = g.leading(3) != 0
		g.powerCut(3)
		g.start(3)
		if g.procs[3].r.Holding().Recoveries == 0 {
			g.recover(3)
		}
		g.write(1)
		if len(g.history) != 6 {
			t.Fatalf("after a cut at %v, there are %d of 6 writes", cut, len(g.history))
		}
		g.settle()
	}
}

func TestAnHeirWithAForkInItsLogMakesTheChild(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.proposeFork()
	heir := f.others(leader)[0]
	f.await("the fork to reach the heir", func() bool { return f.status(heir).LastIndex >= f.forkIndex })
	f.kill(f.others(heir)...)
	f.recover(heir)
	f.write(3)
	f.becomeChild(heir)
	f.recover(heir)
	if len(f.history) != f.inherited {
		t.Fatalf("the child has %d of %d writes", len(f.history), f.inherited)
	}
	f.move(heir, 4, 5)
}

func TestGroupsUnderLoadAreRecoveredAgainAndAgain(t *testing.T) {
	for seed := range uint64(12) {
		g := newGroup(t, seed, 3, smallLog)
		stop := g.load(20 * time.Millisecond)
		for range 3 {
			g.write(5)
			g.Rand.Shuffle(len(g.ids), func(i, j int) { g.ids[i], g.ids[j] = g.ids[j], g.ids[i] })
			heir, lost := g.ids[0], slices.Clone(g.ids[1:])
			g.kill(heir)
			g.Run(time.Duration(g.Rand.IntN(2000)) * time.Millisecond)
			highest := max(g.status(lost[0]).LastIndex, g.status(lost[1]).LastIndex)
			g.powerCut(lost...)
			g.start(heir)
			g.recover(heir)
			if g.status(heir).Applied <= highest {
				t.Fatalf("seed %d: the log is at %d, and was at %d", seed, g.status(heir).Applied, highest)
			}
			g.place(heir, lost[0], lost[1])
			g.tell(lost...)
			g.start(lost...)
			g.arrive()
		}
		stop()
		g.settle()
	}
}
