package replica_test

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
	"keelson.dev/keelson/internal/storage/store"
)

// tiedGroup has a wrong leader, one right follower, and copies of the leader. No digest gets through until Net.Drop is cleared.
func tiedGroup(t *testing.T, seed uint64, size int, tune ...func(*replica.Config)) (g *group, right uint32) {
	g = newGroup(t, seed, size, tune...)
	g.write(5)
	g.settle()
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Digest != nil })
	leader := g.awaitLeader(g.ids...)
	g.writeWrongly(leader)
	for _, id := range g.others(leader)[1:] {
		g.Node(id).SwapDisk(nil)
		g.start(id)
		g.settle()
	}
	return g, g.others(leader)[0]
}

func (g *group) writeWrongly(id uint32) {
	g.procs[id].skewed = true
	g.write(1)
	g.settle()
	g.procs[id].skewed = false
}

// awaitTie leaves the time for a flush.
func (g *group) awaitTie(right uint32) {
	g.t.Helper()
	g.Net.Drop = nil
	g.write(1)
	g.await("the tie", func() bool { return len(g.status(right).Disputed) > 0 })
	g.Run(time.Second)
}

// requireKept lets any move go as far as it will. The right replica must still have its seat, and its own state.
func (g *group) requireKept(right uint32) {
	g.t.Helper()
	g.Run(12 * time.Second)
	leader := g.awaitLeader(g.running()...)
	if s := g.status(leader); !slices.Contains(g.voters(leader), right) || len(s.Disputed) == 0 || s.Mismatch == "" {
		g.t.Fatalf("node %d alone is right, and the leader has %+v", right, s)
	}
	if g.procs[right] != nil && (!g.isFounder(right) || g.hasWrongRow(right)) {
		g.t.Fatalf("node %d has lost its state", right)
	}
}

// outrun kills a node, and writes until no log reaches it. That needs a small log.
func (g *group) outrun(id uint32) {
	g.t.Helper()
	had := g.status(id).LastIndex
	g.kill(id)
	g.Run(20 * time.Second)
	g.await("the logs to leave it behind", func() bool {
		g.write(100)
		return !slices.ContainsFunc(g.voters(g.awaitLeader(g.running()...)), func(other uint32) bool {
			return other != id && g.status(other).FirstIndex <= had+1
		})
	})
}

func (g *group) requireCommitsWithoutAnyOne(voters []uint32) {
	g.t.Helper()
	for _, id := range voters {
		g.Run(3 * time.Second)
		g.kill(id)
		g.write(1)
		g.start(id)
	}
	g.Run(3 * time.Second)
}

// requireSideOnDisk finds a state that the node has set aside, with the first writes and without the wrong row.
func (g *group) requireSideOnDisk(right uint32) {
	g.t.Helper()
	kept := g.files(right, "diverged-tie-")
	if len(kept) == 0 {
		g.t.Fatalf("node %d has lost its state", right)
	}
	s, err := store.Open(g.procs[right].FS, path.Dir(kept[0]), store.Options{Repeatable: true})
	if err != nil {
		g.t.Fatal(err)
	}
	_, hasSixth := s.Get(rowKey(5)) // the write that the others got wrong
	_, isWrong := s.Get(wrongKey)
	if err := s.Close(); err != nil || !hasSixth || isWrong {
		g.t.Fatalf("the kept state has the sixth write: %v, and the wrong row: %v (%v)", hasSixth, isWrong, err)
	}
}

// settleTie follows the runbook.
func (g *group) settleTie(right uint32) {
	g.t.Helper()
	g.await("the right one to lead", func() bool {
		leader := g.leading(g.running()...)
		if p := g.procs[leader]; p != nil && leader != right {
			p.Do(func() { p.r.HandOverTo(right) })
			g.Run(time.Second)
		}
		return leader == right
	})
	for _, id := range g.voters(right) {
		if id == right || !slices.Contains(g.voters(right), id) {
			continue
		}
		old := g.status(id).Member
		g.Node(id).SwapDisk(nil)
		g.start(id)
		g.await(fmt.Sprint("the end of member ", old), func() bool {
			leader := g.leading(g.running()...)
			return leader != 0 && !slices.ContainsFunc(g.status(leader).Members, func(m replica.Member) bool { return m.ID == old })
		})
	}
}

// requireAgreement ends the move, and waits for the alarm to end with no write.
func (g *group) requireAgreement(wrong bool) {
	g.t.Helper()
	g.arrive()
	g.settle()
	g.await("the tie to end", func() bool {
		return !slices.ContainsFunc(g.ids, func(id uint32) bool { return len(g.status(id).Disputed) > 0 })
	})
	for _, id := range g.ids {
		if g.hasWrongRow(id) != wrong {
			g.t.Fatalf("node %d is on the side that was given up", id)
		}
	}
}

// Drains, removals and the replacement of a lost node are all placements.
func TestNoSideOfATieIsGivenUpAndTheRunbookSettlesIt(t *testing.T) {
	for seed := uint64(1); seed <= 42; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			size := []int{3, 3, 5}[seed%3]
			var tune []func(*replica.Config)
			if seed > 24 {
				tune = append(tune, func(cfg *replica.Config) { cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 32<<10<<(seed%2*3) })
			}
			g, right := tiedGroup(t, seed, size, tune...)
			founders, spare := g.ids, uint32(size+1)
			other := g.others(right)[random.IntN(size-1)]
			goal := [][]uint32{
				append(g.others(right), spare),
				append(g.others(other), spare),
				append(g.others(right, other), spare, spare+1),
				g.others(right, other),
			}[random.IntN(4)]
			if random.IntN(2) == 0 { // Nobody knows of the tie yet.
				g.Net.Drop = nil
				g.place(goal...)
			}
			g.awaitTie(right)
			for range 3 {
				switch random.IntN(4) {
				case 0:
					g.kill(right)
				case 1:
					g.kill(g.running()...)
					g.start(slices.DeleteFunc(slices.Concat(founders, goal), func(id uint32) bool { return id == right })...)
				case 2:
					p := g.procs[g.awaitLeader(g.running()...)]
					p.Do(func() { p.r.HandOver() })
				}
				if !slices.Equal(g.ids, goal) {
					g.place(goal...)
				}
				g.write(1)
				g.requireKept(right)
				g.start(right)
				if tune != nil && g.RunUntil(3*time.Second, func() bool { return g.status(right).Snapshots > 0 }) {
					g.requireSideOnDisk(right)
					g.requireAgreement(true)
					return
				}
			}
			g.requireKept(right)
			if len(goal) < size {
				g.place(founders...)
			}
			voters := g.voters(g.awaitLeader(g.running()...))
			if tune != nil {
				behind := voters[random.IntN(len(voters))]
				g.outrun(behind)
				g.start(behind)
			}
			g.requireCommitsWithoutAnyOne(voters)
			if tune != nil && g.hasWrongRow(right) {
				g.requireSideOnDisk(right)
				g.requireAgreement(true)
				return
			}
			g.settleTie(right)
			g.requireAgreement(false)
		})
	}
}

func TestAMoveThatMeetsATieKeepsItsVoters(t *testing.T) {
	g, right := tiedGroup(t, 1, 3)
	g.Net.Drop = nil
	g.place(append(g.others(right), 4)...)
	g.requireKept(right)
}

func TestALostSideOfATieGoesOnlyOnceItIsAbandoned(t *testing.T) {
	g, right := tiedGroup(t, 1, 3)
	g.awaitTie(right)
	g.kill(right)
	g.place(append(g.others(right), 4)...)
	g.requireKept(right)
	for _, id := range g.running() {
		g.procs[id].Do(func() { g.procs[id].r.Abandon([]uint32{right}) })
	}
	g.requireAgreement(true)
}

func TestASideOfATieIsSetAsideBeforeASnapshotReplacesIt(t *testing.T) {
	for _, knows := range []string{"both", "only the sender", "only the receiver"} {
		t.Run(knows, func(t *testing.T) {
			g, right := tiedGroup(t, 1, 3, smallLog)
			g.watch(func(from, to uint32, m *replicapb.Message) bool {
				return m.Digest != nil && (knows == "only the sender" && to == right || knows == "only the receiver" && from == right)
			})
			g.write(1)
			g.Run(12 * time.Second)
			g.outrun(right)
			g.start(right)
			g.await("the snapshot", func() bool { return g.status(right).Snapshots > 0 })
			g.powerCut(right)
			g.start(right)
			g.requireSideOnDisk(right)
			g.Net.Drop = nil
			g.requireCommitsWithoutAnyOne(g.ids)
		})
	}
}

func TestASnapshotOutsideATieSetsNothingAside(t *testing.T) {
	g := newGroup(t, 1, 3, smallLog)
	g.write(1)
	behind := g.others(g.awaitLeader(g.ids...))[0]
	g.outrun(behind)
	g.start(behind)
	g.settle()
	if kept := g.files(behind, "diverged-"); len(kept) > 0 {
		t.Fatalf("it has kept %v", kept)
	}
}

func TestARebuiltGiverIsNotOutvotedByItsFormerCopies(t *testing.T) {
	g, right := tiedGroup(t, 1, 5)
	giver := g.awaitLeader(g.ids...)
	g.awaitTie(right)
	g.await("the right one to lead", func() bool {
		g.procs[giver].Do(func() { g.procs[giver].r.HandOverTo(right) })
		g.Run(time.Second)
		return g.leading(right) != 0
	})
	g.Node(giver).SwapDisk(nil)
	g.start(giver)
	g.await("the rebuild", func() bool { return g.status(giver).Serving })
	rebuilt := g.status(giver).Member
	g.write(1)
	g.Run(20 * time.Second)
	if s := g.status(giver); s.Member != rebuilt || !s.Serving || g.hasWrongRow(giver) {
		t.Fatalf("member %d had the right state, and now its node has %+v", rebuilt, s)
	}
}

func TestALeaderThatMissedTheComparisonHearsOfTheTie(t *testing.T) {
	g, right := tiedGroup(t, 1, 3)
	leader := g.awaitLeader(g.ids...)
	absent := g.others(leader, right)[0]
	g.kill(absent)
	g.awaitTie(right)
	g.kill(right)
	g.start(absent)
	g.write(1)
	g.await("a hand-over", func() bool {
		g.procs[leader].Do(func() { g.procs[leader].r.HandOverTo(absent) })
		g.Run(time.Second)
		return g.leading(absent) != 0
	})
	g.place(leader, absent, 4)
	g.requireKept(right)
}

func TestADeadNodeThatIsNoSideIsReplacedDuringATie(t *testing.T) {
	g := newGroup(t, 1, 3)
	leader := g.awaitLeader(g.ids...)
	wrong, dead := g.others(leader)[0], g.others(leader)[1]
	g.watch(func(_, _ uint32, m *replicapb.Message) bool { return m.Digest != nil })
	g.writeWrongly(wrong)
	g.kill(dead)
	g.awaitTie(leader)
	g.move(leader, wrong, 4)
	g.settleTie(leader)
	g.requireAgreement(false)
}

func TestAnOutvotedReplicaLeavesNoTie(t *testing.T) {
	g := newGroup(t, 1, 3)
	wrong := g.others(g.awaitLeader(g.ids...))[0]
	g.writeWrongly(wrong)
	g.await("the odd one to stop", func() bool { return !g.status(wrong).Serving })
	g.kill(wrong)
	g.Run(time.Second)
	for _, id := range g.running() {
		if s := g.status(id); s.Mismatch == "" || len(s.Disputed) > 0 {
			t.Fatalf("node %d: %+v", id, s)
		}
	}
	g.move(append(g.others(wrong), 4)...)
}

// The wrong one leads or follows, and stays or leaves.
func TestAMoveThatMeetsOneWrongReplicaEndsWithoutItsState(t *testing.T) {
	for seed := uint64(60); seed < 84; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newGroup(t, seed+1, 3)
			g.writeWrongly(uint32(seed%3) + 1)
			g.Run(g.Draw(virtual.Span{Max: time.Second}))
			g.place([][]uint32{{1, 2, 4}, {2, 3, 4}, {1}, {2}}[seed/3%4]...)
			g.requireAgreement(false)
		})
	}
}
