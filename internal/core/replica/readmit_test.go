package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

func TestRebootsOneAtATimeBesideADeadNodeStopNoGroupOfFive(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(5)
	g.settle()
	g.kill(5)
	for _, id := range []uint32{1, 2, 3, 4, 1, 2} {
		g.powerCut(id)
		g.start(id)
		g.await("the rebooted node to serve", func() bool { return g.status(id).Serving })
		g.write(5)
	}
	g.start(5)
	g.settle()
	g.requireFounder(g.ids...)
}

// The leader has lost its majority with the reboots, and nobody can tell these disks from old ones.
func TestNobodyIsReadmittedWithoutAMajorityOfTheOthers(t *testing.T) {
	g := newGroup(t, 1, 5)
	g.write(5)
	g.settle()
	g.powerCut(3, 4, 5)
	g.start(3, 4)
	g.noProgress()
	g.requireWaiting(4, "nodes [5]")
	g.start(5)
	g.settle()
	g.requireFounder(g.ids...)
}

// Node 3 is readmitted on another machine, where it takes writes with nodes 1 and 2. Then it is back on its first.
// Node 5 has heard of all that only through the log, and node 4, which lacks the writes, cannot warn node 3.
func TestANodeThatWasSilentAtAReadmissionCountsNoFolderLeftBehind(t *testing.T) {
	for _, hearsOfCommits := range []bool{true, false} {
		g := newGroup(t, 1, 5)
		g.write(5)
		g.settle()
		before, back := g.status(1).LastIndex, false
		g.watch(func(from, to uint32, m *replicapb.Message) bool {
			if back {
				return from+to == 3+4 || m.Raft == nil
			}
			return to == 5 && (m.Raft == nil || !hearsOfCommits && m.Raft.Commit > before) || from == 5 && m.Raft == nil
		})
		goBack := g.Node(3).Relocate()
		g.start(3)
		g.await("node 3 to serve", func() bool { return g.status(3).Serving })
		g.Run(time.Second)
		g.kill(4, 5)
		g.write(5)
		g.kill(1, 2)
		goBack()
		back = true
		g.start(3, 4, 5)
		g.noProgress()
		g.Net.Drop = nil
		g.start(1, 2)
		g.write(1)
		g.settle()
	}
}

// One node of five is cut off for most of the time, so that members leave doubt by being readmitted. The two frail ones also change machines.
func TestChaosBesideASilentNode(t *testing.T) {
	readmissions := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := newChaos(t, 8*seed+1)
			silent, goBack := c.pick(c.ids), map[uint32]func(){}
			c.Net.Drop = func(from, to uint32, _ any) bool { return from == silent || to == silent }
			stop := c.load(50 * time.Millisecond)
			for range 40 {
				switch id, frail := c.pick(c.ids), c.pick(c.frail); c.Rand.IntN(8) {
				case 0, 1:
					c.powerCut(id)
					c.start(id)
				case 2, 3:
					c.note("%d changes machines", frail)
					if back := goBack[frail]; back != nil {
						back()
						delete(goBack, frail)
					} else {
						goBack[frail] = c.Node(frail).Relocate()
					}
					c.start(frail)
				case 4:
					c.note("%d is silent", id)
					silent = id
				default:
					c.strike()
				}
				c.runAWhile()
				if c.Chance(0.5) {
					c.healAll()
					c.Run(c.Draw(virtual.Span{Min: 2 * time.Second, Max: 3 * time.Second}))
				}
			}
			silent = 0
			c.healAll()
			c.write(20)
			stop()
			c.settle()
			readmissions += strings.Count(c.trace.String(), "has readmitted")
		})
	}
	if t.Logf("%d members were readmitted", readmissions); readmissions == 0 {
		t.Fail()
	}
}
