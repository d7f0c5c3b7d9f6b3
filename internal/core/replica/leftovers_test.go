package replica_test

import (
	"path"
	"testing"
	"time"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
)

func TestAnOperatorsCopyBesideTheStateIsLeftAlone(t *testing.T) {
	g := newGroup(t, 1, 1, smallLog)
	g.write(300)
	g.kill(1)
	state := path.Dir(g.files(1, "/state-")[0])
	if err := durable.WriteFile(g.Node(1).Disk(), state+".tar", []byte("a copy")); err != nil {
		t.Fatal(err)
	}
	g.start(1)
	g.write(1)
	g.settle()
	if len(g.files(1, ".tar")) != 1 {
		t.Fatal("the copy is gone")
	}
}

func TestWritesThatAVouchGaveUpAreKeptThoughNoLeaderCanShowThat(t *testing.T) {
	for name, writes := range map[string]struct{ givenUp, later int }{"the log was truncated": {20, 2000}, "only the last was given up": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, 1, 3, smallLog)
			g.vouchWithoutNode1(func() { g.write(writes.givenUp) })
			g.write(writes.later)
			g.start(1)
			g.settle()
			g.Run(time.Second)
			if len(g.files(1, "diverged-")) == 0 {
				t.Fatalf("node 1 has not kept its folder: %v", g.files(1, ""))
			}
		})
	}
}

func TestTheOnlyVoterTriesItsFolderAgainIfItsPeersHaveNoCopy(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Offer != nil })
	g.place(2)
	g.Run(time.Second)
	g.kill(1)
	flip := func() {
		if err := g.Node(1).FlipBit(g.files(1, "/log/manifest")[0], 0); err != nil {
			t.Fatal(err)
		}
	}
	flip()
	g.start(1)
	g.await("the damage to be found", func() bool { return len(g.files(1, "damaged-")) > 0 })
	flip()
	g.Net.Drop = nil
	g.awaitVoters(2, 2)
	g.write(1)
}

func TestALoneVoterWaitsIfAnotherFolderHasRunOnItsMachine(t *testing.T) {
	g := newGroup(t, 1, 1)
	g.write(5)
	old := g.Node(1).CopyDisk()
	for _, node := range []uint32{2, 1} {
		g.place(node)
		g.awaitVoters(node, node)
		g.write(5)
		g.settle()
	}
	g.kill(1)
	current := g.Node(1).CopyDisk()
	g.Node(1).SwapDisk(old)
	g.kill(g.running()...)
	g.told[1] = &replica.Placement{Version: g.placement.Version, Nodes: []uint32{1}}
	g.start(1)
	g.Run(10 * time.Second)
	g.requireWaiting(1, "waiting for that folder")
	g.kill(1)
	g.Node(1).SwapDisk(current)
	g.start(1)
	g.write(1)
}

// Nodes 1 and 3 have acknowledged the newest writes. Node 1 gets an old disk, and an empty process answers as node 3.
func TestAProcessThatMayHaveBeenReplacedCannotShowThatWritesAreLost(t *testing.T) {
	replaced := false
	g := newGroup(t, 1, 3, func(cfg *replica.Config) {
		cfg.MayBeReplaced = func(node replica.NodeID) bool { return replaced && node == 3 }
	})
	g.write(5)
	g.settle()
	old := g.Node(1).CopyDisk()
	g.kill(2)
	g.write(5)
	g.kill(1, 3)
	successor := g.Node(3).CopyDisk()
	g.Node(1).SwapDisk(old)
	g.powerCut(1)
	g.Node(3).SwapDisk(nil)
	replaced = true
	g.start(1, 2, 3)
	g.noProgress()
	g.kill(3)
	g.Node(3).SwapDisk(successor)
	replaced = false
	g.start(3)
	g.write(1)
	g.settle()
}

func TestALoneVoterThatHasGoneOnStillLeapsAtAVouch(t *testing.T) {
	t.Run("in the same process", func(t *testing.T) { leapAfterGoingOn(t, false) })
	t.Run("after a restart", func(t *testing.T) { leapAfterGoingOn(t, true) })
}

func leapAfterGoingOn(t *testing.T, restart bool) {
	g := newGroup(t, 1, 1)
	g.write(5)
	g.powerCut(1)
	g.start(1)
	if restart {
		g.write(5)
		g.kill(1)
		g.start(1)
	}
	defer g.load(time.Millisecond)()
	g.write(5)
	before := g.status(1).Term
	g.vouch(1)
	g.Run(5 * time.Second)
	g.write(5)
	if after := g.status(1).Term; !format.VouchedBetween(before, after) {
		t.Fatalf("the term went from %d to %d", before, after)
	}
}

func TestAProcessThatMayHaveBeenReplacedCannotTakeItsNodesSeat(t *testing.T) {
	replaced := false
	g := newGroup(t, 1, 3, func(cfg *replica.Config) {
		cfg.MayBeReplaced = func(node replica.NodeID) bool { return replaced && node == 3 }
	})
	g.write(5)
	g.settle()
	g.kill(3)
	successor := g.Node(3).CopyDisk()
	g.Node(3).SwapDisk(nil)
	replaced = true
	g.start(3)
	g.Run(20 * time.Second)
	g.kill(3)
	g.Node(3).SwapDisk(successor)
	replaced = false
	g.start(3)
	g.write(1)
	g.settle()
	g.requireFounder(3)
}

func TestFoldersThatWereSetAsideAreTriedAgainIfTheRestIsNoMajority(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.write(5)
	g.settle()
	g.kill(3)
	g.write(5)
	g.kill(1, 2)
	flip := func(id uint32) {
		if err := g.Node(id).FlipBit(g.files(id, "/log/manifest")[0], 0); err != nil {
			t.Fatal(err)
		}
	}
	for _, id := range []uint32{1, 2} {
		flip(id)
		g.start(id)
		g.await("the damage to be found", func() bool { return len(g.files(id, "damaged-")) > 0 })
		g.kill(id)
		flip(id)
	}
	g.start(1, 2, 3)
	g.Run(30 * time.Second)
	g.write(1)
	g.settle()
}
