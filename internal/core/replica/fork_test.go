package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

const childGroup = 7

// family is a group that forks. Its child is only left on the disks, until becomeChild runs that in
// the parent's place, under the same checks.
type family struct {
	*group
	asChild bool
	// inherited is the length of the history at the fork, and forkIndex its place in the log.
	inherited int
	forkIndex uint64
}

func newFamily(t *testing.T, size int) *family {
	f := new(family)
	f.group = newGroup(t, 1, size, smallLog, repeatable, func(cfg *replica.Config) {
		child := *cfg
		child.Group, child.Dir = childGroup, "child"
		child.Witness = virtual.Host{Process: cfg.Witness.(host).Process, Group: childGroup}
		cfg.Deliver = func(o *replica.Offspring) error {
			born, err := o.Settle(child)
			born.Close()
			return err
		}
		if f.asChild {
			*cfg = child
		}
	})
	f.write(20)
	f.settle()
	return f
}

// proposeFork returns the leader, which has not applied the fork yet.
func (f *family) proposeFork() uint32 {
	p := f.procs[f.awaitLeader(f.ids...)]
	p.Do(func() {
		number := f.newProposal()
		index, err := p.r.ProposeFork(childGroup, payload(number, f.padding))
		p.require(err == nil, "propose the fork: %v", err)
		f.forkIndex, f.inherited = index, len(f.history)+1
	})
	return p.id
}

// becomeChild stops the parent, and starts the child on some nodes.
func (f *family) becomeChild(ids ...uint32) {
	f.kill(f.ids...)
	f.Run(10 * time.Millisecond) // Here both groups share a network, and the parent's last messages are not for the child.
	f.asChild, f.history, f.acked, f.leaders = true, f.history[:f.inherited], f.inherited, map[uint64]uint32{}
	f.start(ids...)
}

func (f *family) wipe(id uint32) {
	f.Node(id).SwapDisk(nil)
}

func TestAChildBeginsWithTheStateAtTheForkAndNeedsOnlyAMajority(t *testing.T) {
	f := newFamily(t, 3)
	f.proposeFork()
	stop := f.load(time.Millisecond)
	f.Run(time.Second)
	stop()
	f.becomeChild(2, 3)
	f.write(5)
	f.start(1)
	f.settle()
}

func TestACrashAtAnyStepOfAForkLeavesItToBeFinished(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		for step, crashed := 0, true; crashed; step++ {
			f := newFamily(t, 1)
			p, left := f.procs[1], step
			f.proposeFork()
			f.await("the fork", func() bool { return len(f.history) == f.inherited })
			p.CrashAt(powerCut, func(op errorfs.Op) bool {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					left--
				}
				return left < 0
			})
			f.RunUntil(time.Second, func() bool { return p.Dead() || !p.r.Forking() })
			crashed = p.Dead()
			f.kill(1)
			f.start(1)
			f.write(200) // so that the parent's state and log move on
			f.becomeChild(1)
			f.write(1)
			f.settle()
			f.kill(1)
		}
	}
}

// One founder never had the fork and another has lost its disk, so the child has a single copy.
func TestAFounderThatSkippedTheForkStillVotes(t *testing.T) {
	f := newFamily(t, 3)
	away := f.others(f.awaitLeader(f.ids...))[0]
	f.kill(away)
	leader := f.proposeFork()
	f.Run(15 * time.Second)
	f.write(1000)
	f.start(away)
	f.settle()
	if f.procs[away].loads < 2 {
		t.Fatal("it caught up without a snapshot")
	}
	f.wipe(f.others(leader, away)[0])
	f.becomeChild(f.others(leader)...)
	f.noProgress()
	f.start(leader)
	f.write(5)
	f.settle()
}

// Both copies are lost, and the child must wait rather than begin with nothing.
func TestBlankFoundersElectNobody(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	away, old := f.others(leader)[0], f.others(leader)[1]
	backup := f.Node(old).CopyDisk()
	f.kill(away)
	f.proposeFork()
	f.Run(15 * time.Second)
	f.write(1000)
	f.start(away)
	f.settle()
	f.kill(leader, old) // so that no leader remembers more of the old disk
	f.powerCut(old)
	f.Node(old).SwapDisk(backup)
	f.start(f.ids...)
	f.settle()
	f.wipe(leader)
	f.becomeChild(f.ids...)
	f.noProgress()
	if f.leading(f.ids...) != 0 || f.procs[away].r.Serving() {
		t.Fatal("a blank member leads, or answers reads")
	}
}

// Only two logs ever had the fork. If the second skipped it, the child would have a single copy.
func TestAFounderAppliesTheForkInItsLogBeforeItTakesASnapshot(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	second, third := f.others(leader)[0], f.others(leader)[1]
	f.kill(third)
	f.Run(15 * time.Second)
	f.write(1000)
	f.settleAmong(leader, second)
	f.proposeFork()
	f.procs[leader].Do(f.procs[leader].propose) // so that no snapshot lies at the fork itself
	f.watch(func(_, to uint32, m *replicapb.Message) bool {
		return to == second && m.Raft.GetCommit() >= f.forkIndex
	})
	f.await("the fork", func() bool { return len(f.history) > f.inherited })
	f.kill(second)
	f.start(third)
	f.Run(15 * time.Second)
	f.write(1000)
	f.kill(leader) // and with it, what is known of the second log
	f.start(leader)
	f.write(1)
	f.Net.Drop = nil
	f.start(second)
	f.settle()
	f.wipe(leader)
	f.becomeChild(f.ids...)
	f.write(5)
	f.settle()
}

func (f *family) settleAmong(ids ...uint32) {
	f.await("the followers", func() bool {
		return !slices.ContainsFunc(ids, func(id uint32) bool { return f.procs[id].count < len(f.history) })
	})
}

// The old disk founds the same member again, which has forgotten a write that only it and one other had.
func TestAParentFromBeforeTheForkFoundsNoMemberThatIsTrusted(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	old, behind := f.others(leader)[0], f.others(leader)[1]
	backup := f.Node(old).CopyDisk()
	f.proposeFork()
	f.Run(time.Second)
	f.becomeChild(leader, old)
	f.write(5)

	childHistory := f.history
	f.kill(f.ids...)
	f.powerCut(old)
	f.Node(old).SwapDisk(backup)
	f.asChild, f.history, f.leaders = false, slices.Clone(f.history[:f.inherited]), map[uint64]uint32{}
	f.start(f.ids...)
	f.settle()
	f.Run(time.Second)

	f.becomeChild()
	f.history, f.acked = childHistory, len(childHistory)
	f.start(old, behind)
	f.noProgress()
	f.start(leader)
	f.write(1)
	f.settle()
}

// The blank member has voted and acknowledged by the time that its parent, whose snapshot broke off, gets the
// fork from another log after all. A backup from before both is all that the parent's witness asks for.
func TestAParentThatFoundedABlankFoundsNoMemberThatIsTrusted(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	away, keeper := f.others(leader)[0], f.others(leader)[1]
	tune := f.tune
	f.tune = func(cfg *replica.Config) {
		tune(cfg)
		if cfg.Node == keeper {
			cfg.KeepLogBytes = 0
		}
	}
	f.kill(keeper)
	f.start(keeper)
	f.settle()
	f.kill(away)
	f.proposeFork()
	f.Run(15 * time.Second)
	f.write(1000)
	backup := f.Node(away).CopyDisk()
	f.start(away)
	p := f.procs[away]
	p.CrashAt(false, func(op errorfs.Op) bool { return op.Kind == errorfs.OpRename && strings.Contains(op.Path, "incoming") })
	f.await("the snapshot to break off", p.Dead)

	parentHistory, parentLeaders := f.history, f.leaders
	f.history = slices.Clone(f.history)
	f.becomeChild(f.ids...)
	f.settle()
	f.kill(keeper)
	f.write(5)

	childHistory := f.history
	f.kill(f.ids...)
	f.Node(away).SwapDisk(backup)
	f.asChild, f.history, f.leaders = false, parentHistory, parentLeaders
	f.start(keeper, away)
	f.Run(5 * time.Second)
	f.start(leader)
	f.settle()
	f.Run(time.Second)

	f.becomeChild()
	f.history, f.acked = childHistory, len(childHistory)
	f.start(away, keeper)
	f.noProgress()
	f.start(leader)
	f.write(1)
	f.settle()
}

// The store's tests count the syncs of a flush that is hurried. This one checks that a fork asks for that.
func TestTheFlushOfAForkWritesAllItsTablesBeforeItSyncsOne(t *testing.T) {
	f := newFamily(t, 1)
	p := f.procs[1]
	var created, createdAtFirstSync int
	p.OnDisk(func(op errorfs.Op) error {
		switch {
		case !strings.HasSuffix(op.Path, ".sst"):
		case op.Kind == errorfs.OpCreate:
			created++
		case createdAtFirstSync == 0 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData):
			createdAtFirstSync = created
		}
		return nil
	})
	f.proposeFork()
	f.await("the fork", func() bool { return len(f.history) == f.inherited && !p.r.Forking() })
	p.OnDisk(nil)
	if createdAtFirstSync < 2 {
		t.Errorf("it synced a table when it had created %d of %d", createdAtFirstSync, created)
	}
}

// The parent goes on while its child's folder is made. If it flushed meanwhile, a restart would not come by the fork again.
func TestAParentFlushesNothingPastAForkWhoseChildIsNotDurable(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	slow := f.others(leader)[0]
	f.procs[slow].holdFork = true
	f.proposeFork()
	f.write(70) // more than makes a flush due, and less than holds up applying
	f.settleAmong(f.ids...)
	f.Run(30 * time.Second)
	f.powerCut(slow)
	f.start(slow)
	f.settle()
	f.Run(time.Second)

	f.becomeChild(slow)
	if s := f.status(slow); s.Applied != f.forkIndex {
		t.Fatalf("the fork is at index %d, and the child begins as %+v", f.forkIndex, s)
	}
	f.start(f.ids...)
	f.write(5)
	f.settle()
}

func TestASnapshotAtTheForkItselfFoundsAWholeMember(t *testing.T) {
	f := newFamily(t, 3)
	away := f.others(f.awaitLeader(f.ids...))[0]
	f.kill(away)
	f.Run(15 * time.Second)
	f.write(1000)
	f.proposeFork()
	f.Run(time.Second)
	f.start(away)
	f.settle()
	f.Run(time.Second)
	f.becomeChild(away)
	if s := f.status(away); s.Applied != f.forkIndex {
		t.Fatalf("the fork is at index %d, and the child begins as %+v", f.forkIndex, s)
	}
}

// The member's first life may have given that term's vote to another.
func TestAMemberThatIsFoundedAgainIsBornWithNoVote(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	old, forkTerm := f.others(leader)[0], f.status(leader).Term
	backup := f.Node(old).CopyDisk()
	f.proposeFork()
	f.Run(time.Second)
	f.kill(f.ids...)
	f.powerCut(old)
	f.Node(old).SwapDisk(backup)
	f.start(f.ids...)
	f.settle()
	f.Run(time.Second)
	f.becomeChild(old, leader)
	if again, first := f.status(old), f.status(leader); again.Applied != f.forkIndex || again.Term != forkTerm || first.Term != forkTerm+1 {
		t.Fatalf("after a fork in term %d, the children begin as %+v and %+v", forkTerm, again, first)
	}
}

// The founders have voted for the parent's leader, which never comes.
func TestAChildElectsAnotherThanItsFirstCandidate(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.proposeFork()
	f.Run(time.Second)
	f.becomeChild(f.others(leader)...)
	f.write(5)
	f.start(leader)
	f.settle()
}

// A founder sends its first vote unasked, so that may still be on its way to a candidate whose report shows an earlier term.
func TestAMemberThatIsFoundedAgainDoesNotVoteInTheChildsFirstTerm(t *testing.T) {
	for _, blank := range []bool{false, true} {
		f := newFamily(t, 3)
		candidate := f.awaitLeader(f.ids...)
		old, other := f.others(candidate)[0], f.others(candidate)[1]
		firstTerm, backup := f.status(candidate).Term+1, f.Node(old).CopyDisk()
		f.procs[candidate].holdFork, f.procs[other].holdFork = true, true
		f.proposeFork()
		f.Run(time.Second) // Only old has founded its member, with a vote for the candidate.
		f.powerCut(f.ids...)
		f.Node(old).SwapDisk(backup)
		f.start(f.ids...)
		if blank {
			f.watch(func(_, to uint32, m *replicapb.Message) bool { return to == old && m.Raft != nil })
			f.Run(15 * time.Second)
			f.write(1000)
			f.Net.Drop = nil
		}
		f.settle()
		f.Run(time.Second)

		f.watch(func(from, to uint32, m *replicapb.Message) bool {
			return m.Raft != nil && (from == candidate || to == candidate)
		})
		f.becomeChild(f.ids...)
		if isBlank := f.status(old).Applied < f.forkIndex; isBlank != blank {
			t.Fatalf("the member was founded again as %+v", f.status(old))
		}
		if leader := f.awaitLeader(old, other); f.procs[leader].term == firstTerm {
			t.Fatalf("node %d has won term %d with the vote of node %d, which node %d may count too", leader, firstTerm, old, candidate)
		}
		f.kill(f.ids...)
	}
}

// requireMajority runs the child on two nodes, of which one is the member in question.
func (f *family) requireMajority(member, other uint32) {
	f.t.Helper()
	f.becomeChild(member, other)
	f.write(5)
	f.requireFounder(member)
	f.kill(f.ids...)
}

func TestAKillAtAnyStepOfAForkLeavesAMemberThatNeedsOnlyAMajority(t *testing.T) {
	for step, crashed := 0, true; crashed; step++ {
		f := newFamily(t, 3)
		leader := f.proposeFork()
		killed := f.others(leader)[0]
		p, left := f.procs[killed], step
		p.CrashAt(false, func(op errorfs.Op) bool {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				left--
			}
			return left < 0
		})
		f.Run(time.Second)
		crashed = p.Dead()
		f.kill(f.others(leader)...)
		f.start(killed)
		f.write(1)
		f.Run(time.Second)
		f.requireMajority(killed, leader)
	}
}

func TestABlankFounderNeedsOnlyAMajority(t *testing.T) {
	for _, killed := range []bool{false, true} {
		f := newFamily(t, 3)
		away := f.others(f.awaitLeader(f.ids...))[0]
		f.kill(away)
		leader := f.proposeFork()
		f.Run(15 * time.Second)
		f.write(1000)
		f.start(away)
		if p := f.procs[away]; killed {
			p.CrashAt(false, func(op errorfs.Op) bool { return strings.Contains(op.Path, "founding") })
			f.await("the founding to break off", p.Dead)
			f.start(away)
		}
		f.settle()
		f.requireMajority(away, leader)
	}
}

func TestASnapshotAtTheForkItselfFoundsAMemberThatNeedsOnlyAMajority(t *testing.T) {
	f := newFamily(t, 3)
	away := f.others(f.awaitLeader(f.ids...))[0]
	f.kill(away)
	f.Run(15 * time.Second)
	f.write(1000)
	leader := f.proposeFork()
	f.Run(time.Second)
	f.start(away)
	f.settle()
	f.Run(time.Second)
	f.requireMajority(away, leader)
}

// The backup has the fork in its log, and so all that the parent has acknowledged, but not the child's folder.
// The machine has not rebooted, and the child's member forgets a write that only it and one other had.
func TestAParentThatStillMatchesItsWitnessFoundsNoSecondMemberThatIsTrusted(t *testing.T) {
	f := newFamily(t, 3)
	leader := f.awaitLeader(f.ids...)
	old, behind := f.others(leader)[0], f.others(leader)[1]
	f.procs[old].holdFork = true
	f.proposeFork()
	f.Run(time.Second)
	backup := f.Node(old).CopyDisk()
	f.kill(old)
	f.start(old)
	f.Run(time.Second)
	f.becomeChild(leader, old)
	f.write(5)

	childHistory := f.history
	f.kill(f.ids...)
	f.Run(10 * time.Millisecond)
	f.Node(old).SwapDisk(backup)
	f.asChild, f.history, f.leaders = false, slices.Clone(f.history[:f.inherited]), map[uint64]uint32{}
	f.start(old)
	if role := f.status(old).Role; role == replica.RoleUnproven {
		t.Fatal("the parent's witness does not vouch for the backup")
	}
	f.start(f.ids...)
	f.settle()
	f.Run(time.Second)

	f.becomeChild()
	f.history, f.acked = childHistory, len(childHistory)
	f.start(old, behind)
	f.noProgress()
	f.start(leader)
	f.write(1)
	f.settle()
}
