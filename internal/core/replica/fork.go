package replica

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// A fork is an entry at which a new group, the child, begins with a copy of this one's state and
// voters. journal/design/splits.md has the argument for these rules:
//
//   - A voter that applies it clones its store exactly there, and goes on applying. It begins no flush
//     until the child's folder is in place, so a crash leaves the work to be done again from the log.
//   - A voter that has it in its log takes no snapshot from beyond it. So a majority gets the copy.
//   - Any other voter that passes it by snapshot founds a blank member: one with no state, which can vote
//     and be caught up.
//   - The new member's disk counts as proven only if the witnesses show that it has promised nothing (claimBirthright).

// A replica that expects a fork flushes at once, and then after half of what is left of forkNoticeTicks, but no sooner than
// eagerFlushTicks. Each flush makes all reads of both halves dearer until it has been compacted, so there are few.
const (
	forkNoticeTicks = second * 5 / 2 // about how long the directory lets a partition get ready
	eagerFlushTicks = second * 3 / 10
)

// forks is what a replica keeps about its group's children, and about its own birth.
type forks struct {
	made []*replicapb.Fork // oldest first; replaced, never changed
	// due is the last of them, from when it is applied until the store is cloned for it.
	due *Offspring
	// unsettled is true from when one is applied until the child's folder is in place.
	unsettled bool
	// delivering is true while a child's folder is being made. There is one at a time.
	delivering bool
	// eager is set by ExpectFork. The fork should then come at about expectedTick.
	eager        bool
	expectedTick int64
	// newAbove is set on leaving doubt, to an index above which this member has applied nothing in any earlier life.
	newAbove uint64
	// born is where the group began, while this member is blank. No log that ends before it may lead.
	born position
	// newborn is true while the state is the one that a parent made.
	newborn bool
	// forkedAt is the index of that state, while newborn is true.
	forkedAt uint64
	// firstTerm is the group's first, if this member was opened blank or newborn.
	firstTerm uint64
}

// ProposeFork is Propose for an entry after which the state is copied for a new group.
func (r *Replica) ProposeFork(child uint32, data []byte) (index uint64, err error) {
	return r.proposeForMachine(kindFork, append(binary.BigEndian.AppendUint32(nil, child), data...))
}

// ExpectFork keeps little state unflushed, since a child must write all of that before it can begin.
func (r *Replica) ExpectFork(expect bool) {
	if expect && !r.forks.eager {
		r.flusher.dueTick, r.forks.expectedTick = r.ticks, r.ticks+forkNoticeTicks
	}
	r.forks.eager = expect
}

// Forking is true while a child's folder is being made from this replica's state.
func (r *Replica) Forking() bool { return r.forks.unsettled }

func (r *Replica) applyFork(child uint32) {
	founders := proto.CloneOf(r.members)
	founders.List = slices.DeleteFunc(founders.List, func(m *replicapb.Member) bool { return m.Learner })
	for _, m := range founders.List { // The child counts its own.
		m.Incarnation, m.Returning, m.Readmitted = 0, 0, 0
	}
	fork := &replicapb.Fork{Child: child, At: r.applied.proto(), Founders: founders}
	r.forks.made = append(slices.Clip(r.forks.made), fork)
	r.beginFork(fork)
}

func (r *Replica) beginFork(fork *replicapb.Fork) {
	if findMember(fork.Founders, r.home.member) == nil && !r.isHeir() { // an heir may have been a learner
		return
	}
	r.forks.unsettled = true
	r.forks.due = &Offspring{
		Group: fork.Child, member: r.home.member, fork: fork,
		scratch: r.folder().path(scratchName, fmt.Sprint("fork-", fork.Child)), now: r.host.Mono,
	}
}

// neverFounded is true if this member has founded nothing at the fork, in any of its lives.
func (r *Replica) neverFounded(fork *replicapb.Fork) bool {
	return r.doubt == nil && fork.At.Index > max(r.forks.newAbove, r.cfg.Witness.Founded())
}

// startFork clones the state for a child that is due, and has its folder made in the background.
func (r *Replica) startFork() {
	f, child := &r.forks, r.forks.due
	if child == nil || f.delivering || r.err != nil {
		return
	}
	f.due, f.delivering = nil, true
	putState(r.store, r.state())
	child.state, child.proven, child.accepted = r.store.Clone(), r.neverFounded(child.fork), r.acceptance.isWhole()
	child.presumed = r.presumed
	r.logger.Info("forking", "child", child.Group, "index", child.fork.At.Index, "proven", child.proven)
	// A member that may have been founded before may also have voted, for somebody else.
	if child.proven && findMember(child.fork.Founders, r.soft.Lead) != nil {
		child.vote = r.soft.Lead
	}
	r.background(func() error { return child.deliver(&r.cfg) }, func() {
		f.delivering, f.unsettled = false, f.due != nil
		if !r.flusher.running {
			r.flusher.heldTicks = 0
		}
	})
}

// loadForks reads a state that has just been opened. If it was flushed at a fork, it is either a
// child's first, and is changed to say so, or that of a parent which may not have made the child,
// as when it came in a snapshot.
func (r *Replica) loadForks(state *replicapb.State) {
	f := &r.forks
	f.made, f.born, f.newborn, f.forkedAt = state.Forks, positionOf(state.Born), false, 0
	r.servesFrom = max(r.servesFrom, f.born.index)
	if f.born.index > 0 {
		f.firstTerm = f.born.term + 1
	}
	if len(f.made) == 0 {
		return
	}
	switch last := f.made[len(f.made)-1]; {
	case last.Child == r.cfg.Group:
		f.made, f.newborn, f.firstTerm, state.Members = nil, true, last.At.Term+1, last.Founders
		f.forkedAt = last.At.Index
	case last.At.Index == r.applied.index:
		r.beginFork(last)
	}
}

// heldFork is a fork of an offered state that this replica has yet to apply from its own log, or nil.
func (r *Replica) heldFork(offer *replicapb.Offer) *replicapb.Fork {
	for _, fork := range offer.State.Forks {
		if at := positionOf(fork.At); offer.To == r.home.member && at.index > r.applied.index && r.holds(at) {
			return fork
		}
	}
	return nil
}

// commitHeldFork stands in for the leader, which cannot tell how far this log matches its own.
func (r *Replica) commitHeldFork(offer *replicapb.Offer) {
	if fork := r.heldFork(offer); fork != nil {
		r.receiveRaft(nodeOf(offer.From), &replicapb.Raft{
			Type: uint32(raftpb.MsgHeartbeat), From: offer.From, To: offer.To, Term: offer.Term, LogTerm: fork.At.Term, Commit: fork.At.Index,
			FromIncarnation: standingOf(offer.Roster, offer.From).GetIncarnation(), Refusals: offer.Refusals,
		})
	}
}

// skippedForks are the blank members that installing an offer calls for.
func (r *Replica) skippedForks(offer *replicapb.Offer) (blanks []*Offspring) {
	for _, fork := range offer.State.Forks {
		if at := fork.At.Index; r.applied.index < at && at < offer.State.Applied.Index && findMember(fork.Founders, offer.To) != nil {
			r.logger.Info("a snapshot passes a fork", "child", fork.Child, "index", at)
			blanks = append(blanks, &Offspring{Group: fork.Child, member: offer.To, fork: fork, proven: r.neverFounded(fork), format: offer.State.Format})
		}
	}
	return blanks
}
