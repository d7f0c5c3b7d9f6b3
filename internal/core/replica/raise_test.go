package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

const oldFormat, newFormat = format.Oldest, format.Newest

// builds is a group whose nodes know the oldest format, or else the next too, from their next start.
type builds struct {
	*group
	old map[uint32]bool
}

func newBuilds(t *testing.T, old ...uint32) builds {
	b := builds{old: map[uint32]bool{}}
	for _, id := range old {
		b.old[id] = true
	}
	b.group = newGroupIn(oldFormat, t, 1, 3, repeatable, func(cfg *replica.Config) {
		cfg.FlushBytes, cfg.KeepLogBytes = 16<<10, 256<<10
		cfg.Knows = newFormat
		if b.old[cfg.Node] {
			cfg.Knows = oldFormat
		}
	})
	b.write(5)
	return b
}

func (b builds) restart(id uint32, old bool) {
	b.old[id] = old
	b.kill(id)
	b.start(id)
}

func (b builds) tellToRaise() {
	for _, id := range b.running() {
		if p := b.procs[id]; p.r != nil {
			p.Do(func() { p.r.Raise(newFormat) })
		}
	}
}

// raise tells every node that is up, and gives the leader time.
func (b builds) raise() {
	b.tellToRaise()
	b.Run(3 * time.Second)
	b.write(5)
}

func (b builds) awaitRaise() {
	b.await("the raise", func() bool { return b.procs[b.running()[0]].r.Format() == newFormat })
}

func (b builds) requireFormat(want uint32) {
	b.t.Helper()
	if got := b.procs[b.awaitLeader(b.running()...)].r.Format(); got != want {
		b.t.Fatalf("the group has format %d, not %d", got, want)
	}
}

func TestARaiseWaitsForEveryVoterAndOutlivesARestart(t *testing.T) {
	b := newBuilds(t, 3)
	b.raise()
	b.requireFormat(oldFormat)
	b.settle()
	b.restart(3, false)
	b.raise()
	b.requireFormat(newFormat)
	b.write(200)
	b.powerCut(b.ids...)
	b.start(b.ids...)
	b.write(1)
	b.requireFormat(newFormat)
}

func TestARaiseWaitsForALearner(t *testing.T) {
	b := newBuilds(t, 4)
	b.place(1, 2, 3, 4, 5)
	b.kill(5) // so that node 4 gets no seat
	b.await("node 4 to be a learner", func() bool { return b.status(4).Role == replica.RoleLearner })
	b.raise()
	b.requireFormat(oldFormat)
	b.restart(4, false)
	b.raise()
	b.requireFormat(newFormat)
}

func TestARaiseDoesNotWaitLongForADeadMember(t *testing.T) {
	b := newBuilds(t, 3)
	b.kill(3)
	b.raise()
	b.requireFormat(oldFormat)
	b.Run(15 * time.Second)
	b.requireFormat(newFormat)
}

func TestAnOlderProgramStopsAtANewerFormatAndHarmsNothing(t *testing.T) {
	for what, meet := range map[string]func(builds){
		"the state":            func(b builds) { b.raise(); b.write(300) },
		"the entry":            func(b builds) { b.kill(3); b.raise(); b.awaitRaise() }, // before the older log is dropped
		"the offered snapshot": func(b builds) { b.kill(3); b.raise(); b.Run(15 * time.Second); b.write(500) },
	} {
		t.Run(what, func(t *testing.T) {
			b := newBuilds(t)
			if what != "the state" {
				b.restart(3, true)
				b.write(5)
			}
			meet(b)
			b.restart(3, true)
			b.await("node 3 to stop", func() bool { return b.status(3).Role == replica.RoleStopped })
			b.requireWaiting(3, fmt.Sprintf("%s has format %d, and this build knows only up to %d", what, newFormat, oldFormat))
			b.restart(3, false)
			b.settle()
			b.requireFounder(3)
		})
	}
}

func TestAnOlderProgramIsNotAdmitted(t *testing.T) {
	b := newBuilds(t, 4)
	b.raise()
	b.place(1, 2, 4)
	b.Run(5 * time.Second)
	if slices.ContainsFunc(b.status(b.awaitLeader(1, 2, 3)).Members, func(m replica.Member) bool { return m.Node == 4 }) {
		t.Fatal("node 4 is a member")
	}
	b.restart(4, false)
	b.arrive()
}

// requirePastTheRaise checks that no restart would meet an entry up to an index, nor a state of the old format.
func (b builds) requirePastTheRaise(index uint64) {
	b.t.Helper()
	b.Run(10 * time.Second)
	b.powerCut(b.ids...)
	b.start(b.ids...)
	for _, id := range b.ids {
		if first, has := b.status(id).FirstIndex, b.procs[id].r.FlushedFormat(); first <= index || has != newFormat {
			b.t.Fatalf("node %d has a state of format %d, and a log from entry %d, though the raise came after %d", id, has, first, index)
		}
	}
	b.write(1)
	b.settle()
}

func (b builds) lastIndex() uint64 { return b.history[len(b.history)-1].index }

func TestByDefaultTheOlderLogOutlastsARaiseByAMinute(t *testing.T) {
	b := newBuilds(t)
	tune := b.tune
	b.tune = func(cfg *replica.Config) { tune(cfg); cfg.OldLogTime = 0 }
	b.kill(b.ids...)
	b.start(b.ids...)
	b.write(1)
	before := b.lastIndex()
	b.raise()
	b.Run(50 * time.Second)
	for _, id := range b.ids {
		if first := b.status(id).FirstIndex; first > before {
			t.Errorf("node %d has a log from entry %d, less than a minute after a raise behind %d", id, first, before)
		}
	}
	b.requirePastTheRaise(before)
}

func TestARaiseDropsTheOlderLogAndOnlyAMemberThatIsFarBehindGetsASnapshot(t *testing.T) {
	b := newBuilds(t)
	leader := b.awaitLeader(b.ids...)
	slow, dead := b.others(leader)[0], b.others(leader)[1]
	b.Node(slow).WorkTime = virtual.Span{Min: 300 * time.Millisecond, Max: 300 * time.Millisecond}
	b.kill(dead)
	b.write(5)
	before := b.lastIndex()
	b.raise()
	b.Run(10 * time.Second)
	b.start(dead)
	b.settle()
	if slows, deads := b.status(slow).Snapshots, b.status(dead).Snapshots; slows != 0 || deads != 1 {
		t.Errorf("the slow member has installed %d snapshots, and the one that was dead %d", slows, deads)
	}
	b.requirePastTheRaise(before)
}

func TestAMachineHearsOfARaiseOnlyOnceItsStateIsFrozen(t *testing.T) {
	b := newBuilds(t)
	b.settle()
	id := b.others(b.awaitLeader(b.ids...))[0]
	p := b.procs[id]
	p.Do(func() { p.r.HoldFlushes(true) })
	before := p.count
	b.raise()
	b.requireFormat(newFormat)
	if p.r.Format() != oldFormat || p.count != before {
		t.Fatalf("without a flush, node %d has come to format %d and applied %d proposals", id, p.r.Format(), p.count-before)
	}
	p.Do(func() { p.r.HoldFlushes(false) })
	b.settle()
	if b.Run(time.Second); p.r.FlushedFormat() != newFormat || b.status(id).Flushed >= b.history[before].index {
		t.Errorf("node %d has flushed format %d at entry %d, and not just before %d", id, p.r.FlushedFormat(), b.status(id).Flushed, b.history[before].index)
	}
}

func TestACrashAtAnyWriteOfARaiseLeavesItToBeFinished(t *testing.T) {
	for _, c := range []struct{ powerCut, leader bool }{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			step := 0
			for ; crashInRaise(t, c.powerCut, c.leader, step); step++ {
			}
			if t.Logf("%d writes", step); step < 5 {
				t.Error("that cannot include a flush")
			}
		})
	}
}

// crashInRaise reports whether the raise had that many writes, from its entry to the end of the older log.
func crashInRaise(t *testing.T, powerCut, ofLeader bool, step int) (crashed bool) {
	b := newBuilds(t)
	defer func() { b.kill(b.running()...) }()
	victim, before := b.awaitLeader(b.ids...), b.lastIndex()
	if !ofLeader {
		victim = b.others(victim)[0]
	}
	p := b.procs[victim]
	p.CrashAt(powerCut, func(op errorfs.Op) bool {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			step--
		}
		return step < 0
	})
	b.tellToRaise()
	crashed = b.RunUntil(8*time.Second, p.Dead)
	b.powerCut(b.running()...)
	b.start(b.ids...)
	b.awaitLeader(b.ids...)
	b.raise()
	b.requirePastTheRaise(before)
	b.requireFounder(b.ids...)
	return crashed
}

// eachFormat runs a test twice, and gives it the way to bring its group to the format.
func eachFormat(t *testing.T, test func(t *testing.T, inFormat func(*group) *group)) {
	t.Helper()
	t.Run("oldest", func(t *testing.T) { test(t, func(g *group) *group { return g }) })
	t.Run("newest", func(t *testing.T) { test(t, raised) })
}

func raised(g *group) *group {
	g.write(1)
	b := builds{group: g}
	b.raise()
	b.awaitRaise()
	return g
}

func TestARaiseDoesNotWaitForANewMembersSnapshot(t *testing.T) {
	b := newBuilds(t)
	b.kill(3)
	b.Node(3).SwapDisk(nil)
	asked, hold := false, true
	b.watch(func(_, _ uint32, m *replicapb.Message) bool {
		asked = asked || m.Fetch != nil
		return hold && m.Chunk != nil
	})
	b.start(3)
	b.await("the transfer to begin", func() bool { return asked })
	b.tellToRaise()
	b.await("the raise", func() bool { return b.procs[1].r.Format() == newFormat })
	hold = false
	b.settle()
	b.awaitRaise()
}
