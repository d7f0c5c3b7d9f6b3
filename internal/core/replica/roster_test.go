package replica_test

import (
	"cmp"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// leaveFolderBehind has a node run on a second machine for a while.
func (g *group) leaveFolderBehind(id uint32) (goBack func()) {
	g.write(5)
	g.settle()
	goBack = g.Node(id).Relocate()
	g.start(id)
	g.settle()
	return goBack
}

func (g *group) requireNotServing(id uint32) {
	g.t.Helper()
	if g.status(id).Serving {
		g.t.Fatalf("node %d serves reads", id)
	}
}

// The newest writes are on node 1, and on node 2's second machine. Node 3 has met node 2 there, and must remember it.
func TestAFolderThatWasLeftBehindDoesNotVote(t *testing.T) {
	for _, third := range []string{"restarts", "is rebuilt", "loses its roster"} {
		t.Run("node 3 "+third, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			goBack := g.leaveFolderBehind(2)
			if third == "is rebuilt" {
				g.Node(3).SwapDisk(nil)
				g.start(3)
				g.settle()
			}
			g.kill(3)
			if third == "loses its roster" {
				if err := g.Node(3).FlipBit(dataDir+"/roster", 0.5); err != nil {
					t.Fatal(err)
				}
			}
			g.write(5)
			g.kill(1)
			goBack()
			g.start(2)
			g.Run(time.Second)
			g.requireNotServing(2)
			g.start(3)
			g.noProgress()
			g.requireNotServing(2)
			g.start(1)
			g.write(1)
			g.settle()
		})
	}
}

// The first machine's witness is older than the copy, so the copy holds all that it names.
func TestACopyFromTheSecondMachineIsNotProvenByTheFirst(t *testing.T) {
	g := newGroup(t, 1, 3)
	goBack := g.leaveFolderBehind(2)
	backup := g.Node(2).CopyDisk()
	g.kill(3)
	g.write(5)
	g.kill(1)
	goBack()
	g.Node(2).SwapDisk(backup)
	g.start(2, 3)
	g.noProgress()
	g.requireWaiting(2, "nodes [1]")
}

func TestAReplicaStaysInDoubtUntilEveryPeerHasSavedItsIncarnation(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.Node(3).StallDisk(time.Minute)
	g.powerCut(2)
	g.start(2)
	g.Run(time.Second)
	g.requireWaiting(2, "nodes [3]")
}

// Only a replica that is about to leave doubt claims anything.
func TestAStayThatNeverLeftDoubtCostsTheFirstMachineNothing(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.kill(1)
	goBack := g.Node(2).Relocate()
	g.start(2)
	g.noProgress()
	goBack()
	g.start(2)
	g.write(5)
}

func TestTwoCopiesOfAFolderNeverClaimTheSameIncarnation(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	member := g.status(3).Member
	g.kill(3)
	first, second := g.Node(3).CopyDisk(), g.Node(3).CopyDisk()
	// The peers hear of neither claim.
	claim := func() (claimed uint64) {
		var known *uint64
		g.watch(func(from, _ uint32, m *replicapb.Message) bool {
			if from != 3 || m.RollCall == nil {
				return from == 3
			}
			var own uint64
			for _, s := range m.RollCall.Roster {
				if s.Member == member {
					own = s.Incarnation
				}
			}
			if known = cmp.Or(known, &own); own > *known {
				claimed = own
			}
			return claimed != 0
		})
		g.powerCut(3)
		g.start(3)
		g.await("a claim", func() bool { return claimed != 0 })
		g.kill(3)
		return claimed
	}
	g.Node(3).SwapDisk(first)
	ofFirst := claim()
	g.Node(3).SwapDisk(second)
	if claim() == ofFirst {
		t.Fatalf("both claim incarnation %d", ofFirst)
	}
}

// Quarantined peers answer no roll call, so only this shows that the folder's witness has not seen all that its node has applied.
func TestAFolderThatWasLeftBehindKnowsOfFewerLivesThanItsPeers(t *testing.T) {
	for _, secondDisk := range []string{"a copy", "empty"} {
		g := newGroup(t, 1, 3)
		g.write(5)
		g.settle()
		goBack := g.Node(2).Relocate()
		if secondDisk == "empty" {
			g.Node(2).SwapDisk(nil)
		}
		g.start(2)
		g.settle()
		g.Run(time.Second)
		lives := g.procs[1].r.Lives()
		if g.procs[2].r.Lives() != lives || g.procs[3].r.Lives() != lives {
			t.Errorf("with %s: replicas that are level differ in their lives", secondDisk)
		}
		g.kill(1, 3)
		goBack()
		g.start(2)
		g.Run(time.Second)
		if r := g.procs[2].r; r.InDoubt() || r.Lives() >= lives {
			t.Errorf("with %s: the first folder has %d lives, and its peers have %d; in doubt: %v", secondDisk, r.Lives(), lives, r.InDoubt())
		}
		g.kill(2)
	}
}
