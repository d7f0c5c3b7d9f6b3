package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

func (g *group) vouch(ids ...uint32) {
	for _, id := range ids {
		g.procs[id].Do(g.procs[id].r.Vouch)
	}
}

// vouchWithoutNode1 gives up all that unseen does on nodes 1 and 2. Node 2 gets an old disk, and node 3 was away.
func (g *group) vouchWithoutNode1(unseen func()) {
	g.write(5)
	g.settle()
	backup, placement := g.Node(2).CopyDisk(), g.placement
	g.kill(3)
	unseen()
	g.givenUp = map[uint32]uint64{1: g.status(1).Member}
	g.kill(g.running()...)
	g.Node(2).SwapDisk(backup)
	g.powerCut(2, 3)
	g.history, g.acked = g.history[:5], 5
	g.ids, g.placement, g.told[1], g.told[2] = placement.Nodes, placement, placement, placement
	g.start(2, 3)
	g.Run(5 * time.Second)
	g.vouch(2, 3)
	g.write(5)
}

func TestANodeThatWasSilentAtAVouchIsRebuilt(t *testing.T) {
	for name, unseen := range map[string]func(g *group){
		"more entries": func(g *group) { g.write(100) },
		"a later term": func(g *group) {
			for range 5 {
				g.kill(1, 2)
				g.start(1, 2)
				g.write(2)
			}
		},
		"a newer table": func(g *group) {
			g.place(1, 2, 4)
			g.awaitVoters(1, 1, 2, 4)
			g.write(2)
		},
	} {
		for _, rebooted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", rebooted ", rebooted), func(t *testing.T) {
				g := newGroup(t, 1, 3)
				g.vouchWithoutNode1(func() { unseen(g) })
				if rebooted {
					g.powerCut(1)
				}
				// It is no help to a leader whose other follower is away.
				leader := g.awaitLeader(2, 3)
				follower := g.others(1, leader)[0]
				g.kill(follower)
				g.start(1)
				g.noProgress()
				g.requireNotServing(1)
				g.start(follower)
				g.write(5)
				g.settle()
				g.requireFounder(2, 3)
				if g.isFounder(1) || len(g.files(1, "diverged-")) == 0 {
					t.Fatalf("node 1 was not rebuilt, or has not kept its folder: %v", g.files(1, ""))
				}
			})
		}
	}
}

func TestASilentNodeThatHasNothingMoreIsRebuiltAndKeepsNoFolder(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.vouchWithoutNode1(func() {})
	g.start(1)
	g.settle()
	g.Run(time.Second)
	g.requireFounder(2, 3)
	if g.isFounder(1) || len(g.files(1, "diverged-")) > 0 {
		t.Fatalf("node 1 was not rebuilt, or has kept its folder: %v", g.files(1, ""))
	}
}

// The vouch takes both peers for silent. They are the group, and lose nothing.
func TestAVouchOnTheWrongSideOfACutNetworkLosesNothing(t *testing.T) {
	for seed := range uint64(10) {
		g := newGroup(t, seed, 3)
		g.write(5)
		g.powerCut(2)
		g.Net.Isolate(2)
		g.start(2)
		g.vouch(2)
		stop := g.load(20 * time.Millisecond)
		g.Run(5 * time.Second)
		g.Net.Heal()
		g.Run(5 * time.Second)
		stop()
		g.settle()
		g.kill(g.ids...)
	}
}

// refuse tells nodes of the refusal of an entry, as a layout does.
func (g *group) refuse(refusal replica.Refusal, told ...uint32) {
	for _, id := range told {
		g.refusals[id] = replica.Refusals{Own: []replica.Refusal{refusal}}
		if p := g.procs[id]; p != nil {
			p.Do(func() { p.r.SetRefusals(g.refusals[id]) })
		}
	}
}

// Node 1 has applied the entry as it stood, and has the longest log.
func TestANodeThatHasMissedARefusalNeitherLeadsNorServes(t *testing.T) {
	for name, silent := range map[string][]uint32{"silent": {1}, "it applied the entry at the last moment": nil} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3)
			g.write(5)
			refusal := replica.Refusal{Index: g.status(1).Applied, Serial: 1, Silent: silent}
			g.kill(2, 3)
			g.procs[1].Do(g.procs[1].propose)
			g.Run(time.Second)
			g.kill(1)
			g.powerCut(3)
			g.refuse(refusal, 2, 3)
			g.start(g.ids...)
			g.noProgress()
			g.requireNotServing(1)
			g.refuse(refusal, 1)
			g.write(5)
			g.settle()
			g.requireFounder(2, 3)
			if g.isFounder(1) {
				t.Fatal("node 1 was not rebuilt")
			}
			member := g.status(1).Member
			g.kill(g.ids...)
			g.start(g.ids...)
			g.settle()
			if g.requireFounder(2, 3); g.status(1).Member != member {
				t.Fatal("node 1 was rebuilt again")
			}
		})
	}
}

// It may have applied an entry that has been refused since, or given up.
func TestARestartedReplicaServesOnlyOnceALeaderHasAcceptedIt(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.kill(3)
	g.watch(func(_, to uint32, _ *replicapb.Message) bool { return to == 3 })
	g.start(3)
	g.Run(5 * time.Second)
	g.requireNotServing(3)
	g.Net.Drop = nil
	g.settle()
}

func TestAnHeirIsNotFencedByARefusalFromBeforeItsRecovery(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.kill(1, 2)
	g.refuse(replica.Refusal{Index: g.status(3).Applied + 1, Serial: 1, Silent: []uint32{3}}, 3, 4, 5)
	g.recover(3)
	g.move(3, 4, 5)
	if !slices.Contains(g.voters(4), 3) || !g.isFounder(3) {
		t.Fatal("the heir was replaced")
	}
}

// Node 1 applies an entry as it stood, and then a fork. So its member of the child has the refused item's effects too.
func TestAChildThatWasForkedWithoutARefusalIsRebuilt(t *testing.T) {
	f := newFamily(t, 3)
	refusals := []replica.Refusal{{Index: f.status(1).Applied + 1, Serial: 1}}
	// Node 1 is told of another entry, so that it goes on speaking to its peers.
	f.refuse(refusals[0], 2, 3)
	f.refuse(replica.Refusal{Index: 1 << 40, Serial: 1}, 1)
	f.write(5)
	f.proposeFork()
	f.Run(time.Second)
	for _, id := range f.ids {
		f.refusals[id] = replica.Refusals{Parents: refusals}
	}
	f.becomeChild(1, 2)
	f.noProgress()
	f.requireNotServing(1)
	f.start(3)
	f.write(5)
	f.settle()
	if f.requireFounder(2, 3); f.isFounder(1) {
		t.Fatal("node 1 was not rebuilt")
	}
}

// By the table that was given up, node 3 is no member. Node 1 must save its claim all the same, or the group would wait for ever.
func TestAGroupGoesOnAfterAPowerCutWithASilentNodeWhoseTableWasGivenUp(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.vouchWithoutNode1(func() {
		g.place(1, 2, 4)
		g.awaitVoters(1, 1, 2, 4)
		g.write(2)
	})
	g.powerCut(g.ids...)
	g.start(g.ids...)
	g.write(5)
	g.settle()
}

// Node 1 is paused with a snapshot ready for node 3, and the vouch gives up what is in it. It wakes, and hears only requests for chunks.
func TestASnapshotOfAHistoryThatWasGivenUpIsNotInstalled(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.write(5)
	g.settle()
	backup := g.Node(2).CopyDisk()
	g.leaveBehind(500)
	offered := false
	g.watch(func(from, _ uint32, m *replicapb.Message) bool {
		offered = offered || from == 1 && m.Offer != nil
		return m.Offer != nil
	})
	g.start(3)
	g.await("an offer", func() bool { return offered })
	g.givenUp = map[uint32]uint64{1: g.status(1).Member}
	g.procs[1].Pause()
	g.Net.Isolate(1)
	g.kill(2, 3)
	g.Node(2).SwapDisk(backup)
	g.powerCut(2, 3)
	g.start(2, 3)
	g.Run(5 * time.Second)
	g.history, g.acked = g.history[:max(5, g.procs[3].count)], 5
	g.vouch(2, 3)
	g.write(5)

	offered = false
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		offered = offered || from == 1 && m.Offer != nil
		return to == 1 && m.Fetch == nil
	})
	g.Net.Heal()
	g.procs[1].Resume()
	g.await("the old offer", func() bool { return offered })
	if g.RunUntil(30*time.Second, func() bool { return g.procs[3].count > len(g.history) }) {
		t.Fatalf("node 3 has %d rows, and the group has written %d", g.procs[3].count, len(g.history))
	}
	g.Net.Drop = nil
	g.write(5)
	g.settle()
	g.requireFounder(2, 3)
}

// Node 4 joined in a move that the vouch gave up. A follower tells it of the group's table before the leader has heard its call.
func TestAMemberThatAVouchGaveUpIsRebuiltThoughItHasHeardOfANewerTable(t *testing.T) {
	g := newGroup(t, 1, 3)
	var member uint64
	g.vouchWithoutNode1(func() {
		for _, node := range []uint32{5, 6, 4} { // The vouched history will not reach the version that adds node 4.
			g.place(1, 2, node)
			g.awaitVoters(1, 1, 2, node)
		}
		g.write(2)
		member = g.status(4).Member
	})
	g.givenUp[4] = member
	g.placement = &replica.Placement{Version: g.told[4].Version, Nodes: g.ids}
	g.place(2, 3, 4)
	g.Run(time.Second)

	leader, heard := g.awaitLeader(2, 3), false
	g.watch(func(from, to uint32, m *replicapb.Message) bool {
		if from != 4 || m.RollCall == nil {
			return false
		}
		heard = heard || m.RollCall.Members.GetPlacement().GetVersion() == g.placement.Version
		return to == leader && !heard
	})
	g.tell(4)
	g.start(4)
	g.await("node 4 to hear of the table", func() bool { return heard })
	g.arrive()
	g.settle()
	if len(g.files(4, "diverged-")) == 0 {
		t.Fatalf("node 4 has not kept its folder: %v", g.files(4, ""))
	}
}
