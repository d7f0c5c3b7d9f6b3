package replica

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/witness"
)

// doubt is the state of a replica that may have forgotten something that it
// acknowledged. journal/design/old-disks.md proves the rule. There are two ways out.
//
// As the same member: it stands aside until every other node on the roll has
// reported, in a round that began after each of them had started, and after the
// newest table was heard of. It claims a new incarnation, which each of them saves (roster.go).
// Then it adopts the highest term, with its vote spent, and takes appends. Until its own log has reached the best one reported,
// the floor, it helps to elect no log below that, its own included.
//
// If some are silent and the others are a majority, a leader can readmit it in place of that round (readmit.go).
//
// As a new member: if the group cannot take it back as it is, a leader adds it
// as a learner. The old disk stays in use, for reports, until a snapshot is here.
type doubt struct {
	why    string
	ticket uint64 // marks the new member that it may ask to become
	// returnTicket marks the tables that readmit it.
	returnTicket uint64

	// The latest report from each node. Only those of the current round are enough to go on.
	round   uint64
	reports map[NodeID]report
	callers []NodeID // those that have sent it Raft's messages, and may know of a newer table

	lost     bool     // it is certain that the disk is old or empty
	promised position // if so, the last entry that it is known to have acknowledged
	fenced   bool     // an operator has overridden the group without it (fence.go)
	began    int64    // tick
	// displaced says that the witness is of another folder, which may hold what this one lacks.
	displaced bool

	vouched   bool     // see Vouch
	vouchedAt int64    // tick
	floorless bool     // it was vouched for while it waited to reach its floor
	givenUp   []NodeID // the silent nodes that its claim fences

	held    string // why it may not yet help to elect the best log (tail.go)
	heldFor NodeID // the node that has that log

	claim uint64 // its next incarnation, or 0 before it has heard enough to choose one

	resumed bool     // it no longer stands aside
	term    uint64   // the highest that was reported by then
	floor   position // the best log that was
}

func (r *Replica) newDoubt(why string) *doubt {
	ticket := r.rand.Uint64()
	return &doubt{why: why, ticket: ticket, returnTicket: ticket, round: r.rand.Uint64(), reports: map[NodeID]report{}, began: r.ticks}
}

// startDoubt takes a running replica out of Raft.
func (r *Replica) startDoubt(why string) {
	r.logger.Warn(why)
	r.cfg.Witness.Store(witness.Mark{})
	r.doubt = r.newDoubt(why)
	r.doubt.lost = true
	r.callRoll()
}

// InDoubt is true while the replica cannot show that its disk holds all that its member has done.
func (r *Replica) InDoubt() bool { return r.doubt != nil }

// standsAside is true while doubt keeps the replica out of Raft altogether.
func (r *Replica) standsAside() bool { return r.doubt != nil && !r.doubt.resumed }

// mayElect reports whether this replica may help a log that ends at last to lead.
func (r *Replica) mayElect(last position) bool {
	return !last.before(r.forks.born) && (r.doubt == nil || r.doubt.resumed && !last.before(r.doubt.floor))
}

// Vouch is an operator's word that no node which has yet to report holds
// anything that is needed, so the replica goes on with what it has heard. If
// that is wrong, acknowledged writes may be lost. It begins a new era, and fences
// the nodes that are silent (fence.go). An empty disk still waits.
//
// A lone voter that has gone on by itself takes the word too, since nothing has proven its disk, and its numbers must leap.
func (r *Replica) Vouch() {
	if r.doubt == nil && r.presumed && r.isLoneVoter() {
		r.doubt = r.newDoubt("nothing has shown that this disk is up to date")
	}
	if d := r.doubt; d != nil {
		r.logger.Warn("an operator vouched for this disk")
		d.vouched, d.vouchedAt = true, r.ticks
		if d.resumed {
			d.resumed, d.floorless, d.claim = false, true, 0
		}
		for _, report := range d.reports {
			report.Acknowledged = nil // a leader that is still there will say so again
		}
	}
}

// settleDoubt casts doubt on a member that the group has left behind, and moves one that is in doubt
// along the first way out.
func (r *Replica) settleDoubt() {
	if !r.standsAside() {
		if r.isRemoved(r.home.member) {
			r.startDoubt("the group has removed this member")
		} else if r.isSuperseded() {
			r.startDoubt("an operator has recovered the group")
		}
	}
	d := r.doubt
	if d == nil || r.isSuperseded() {
		return
	}
	if !d.resumed {
		readmitted := r.isReadmitted()
		if !readmitted && (!r.mayResume() || !r.claimIncarnation()) || !r.syncLog() {
			return
		}
		r.resume(readmitted)
	}
	synced := r.writer.synced
	voteSpent := synced.Term > d.term || synced.Term == d.term && synced.Vote != raft.None
	reachedFloor := !position{synced.LogTerm, synced.Index}.before(d.floor)
	if voteSpent && reachedFloor {
		r.doubt, r.presumed = nil, !d.vouched && r.isLoneVoter()
		r.noteSynced(synced)
		r.logger.Info("the disk is proven up to date", "term", synced.Term, "index", synced.Index)
		if !d.vouched {
			r.checkStrayed(r.newestTable.Version)
		}
	}
}

// mayResume is true once the replica has heard enough to take part in Raft as the same member.
func (r *Replica) mayResume() bool {
	d := r.doubt
	d.held = ""
	if r.disowned() {
		return false
	}
	heardEnough := r.doubt.vouched || len(r.unheard()) == 0 && r.loneVoterWaits() == "" && !r.beyondRepair()
	if heardEnough {
		d.held, d.heldFor = r.tailWaits()
	}
	return heardEnough && d.held == ""
}

// vouchTicks is how long a node must have been silent for a vouch to give it up.
const vouchTicks = 2 * second

// isGivenUp is true of a node that has not been heard since the vouch, nor for a while.
func (r *Replica) isGivenUp(node NodeID) bool {
	d := r.doubt
	heardAt := max(d.reports[node].heardAt, d.began)
	return d.vouched && node != r.cfg.Node && heardAt <= d.vouchedAt && r.ticks-heardAt > vouchTicks
}

// claimSpread bounds the random part of a claim. Without one, two copies of a folder would claim the same
// incarnation, and each would take the saving of the other's claim for that of its own.
const claimSpread = 1 << 24

// claimIncarnation reports whether every node on the roll has saved this member's next incarnation, or is given up.
// The claim also fences those that are given up, so that whoever comes to lead knows of them.
func (r *Replica) claimIncarnation() bool {
	d := r.doubt
	var silent, present []NodeID
	for _, node := range r.roll() {
		if r.isGivenUp(node) {
			silent = append(silent, node)
		} else if node != r.cfg.Node {
			present = append(present, node)
		}
	}
	if slices.ContainsFunc(present, func(node NodeID) bool { return d.reports[node].GetRound() != d.round }) {
		return false
	}
	own := r.incarnationOf(r.home.member)
	if d.claim == 0 || d.claim != own || slices.ContainsFunc(silent, func(node NodeID) bool { return !slices.Contains(d.givenUp, node) }) {
		d.claim, d.givenUp = own+1+d.ticket%claimSpread, silent
		r.raiseStanding(&replicapb.Standing{Member: r.home.member, Incarnation: d.claim})
		for _, m := range r.newestTable.List {
			if slices.Contains(silent, nodeOf(m.Id)) && !r.isLoneVoter() {
				r.raiseStanding(&replicapb.Standing{Member: m.Id, FencedBelow: r.nextEra(r.highestTerm())})
			}
		}
		r.callRoll()
	}
	return r.roster.isSaved() && !slices.ContainsFunc(present, func(node NodeID) bool { return !r.hasSavedClaim(d.reports[node].Report) })
}

// highestTerm is of all that this replica has been in or heard of.
func (r *Replica) highestTerm() uint64 {
	// A founder votes unasked in its group's first term. The candidate may not have reached that term, so no report need show it.
	term := max(r.log.HardState().GetTerm(), r.forks.firstTerm)
	for _, report := range r.doubt.reports {
		term = max(term, report.Term)
	}
	return term
}

// resume goes back into Raft, in the highest term that was reported and with its vote there spent.
func (r *Replica) resume(readmitted bool) {
	d, hard := r.doubt, r.log.HardState()
	d.resumed, d.term = true, r.highestTerm()
	if d.vouched && r.isLoneVoter() { // It has no peer to leave behind, but its Machine must learn of the vouch.
		d.term += format.LoneVouchTerms
	} else if d.vouched {
		d.term = r.nextEra(d.term) + r.rand.Uint64N(firstTerms)
	}
	maps.DeleteFunc(d.reports, func(node NodeID, _ report) bool { return r.isGivenUp(node) })
	if d.floor = r.bestLog(); d.floorless {
		d.floor, r.servesFrom = position{}, max(r.commit, r.forks.born.index)
	} else if readmitted { // A better log may be lost, and only a full round could lower the floor again.
		d.floor = positionOf(r.newestTable.At)
		r.logger.Info("the group has readmitted this member", "silent", r.awaited())
	}
	for _, report := range d.reports {
		// What was committed in an earlier era than the floor's may have been given up.
		if !d.floorless && eraOf(report.Last.GetTerm()) >= eraOf(d.floor.term) {
			r.servesFrom = max(r.servesFrom, report.Commit)
		}
	}
	r.forks.newAbove = max(r.last().index, d.floor.index, r.forks.newAbove)
	r.cfg.Witness.NoteFounded(r.forks.newAbove)
	// From here on it acknowledges things that the witness does not hear of.
	r.cfg.Witness.Store(witness.Mark{})
	if d.term > hard.GetTerm() || hard.GetVote() == raft.None {
		r.log.Stage(&raftpb.HardState{Term: new(d.term), Vote: new(r.home.member), Commit: hard.Commit}, nil)
	}
	r.startRaft()
}

// floorHolders lists the nodes whose logs have reached the floor, if this replica's has not. It helps to elect no other.
func (r *Replica) floorHolders() []NodeID {
	d := r.doubt
	if !r.last().before(d.floor) {
		return nil
	}
	return slices.DeleteFunc(r.roll(), func(node NodeID) bool { return positionOf(d.reports[node].GetLast()).before(d.floor) })
}

// disowned reports whether the group cannot take this member back as it is.
// A Raft leader never resends what a follower has once acknowledged.
func (r *Replica) disowned() bool {
	if r.doubt.fenced || r.isRemoved(r.home.member) {
		return true
	}
	for _, report := range r.doubt.reports {
		if !r.holds(positionOf(report.Acknowledged)) {
			return true
		}
	}
	return false
}

// mustJoin is true if only the second way out is left. It is never true of a disk that may be sound:
// the group may need its vote.
func (r *Replica) mustJoin() bool { return r.standsAside() && r.disowned() }

// isLeftBehind is true of a replica that is no member, on a node where none is wanted.
func (r *Replica) isLeftBehind() bool {
	return r.mustJoin() && !slices.Contains(r.newestPlacement().GetNodes(), r.cfg.Node)
}

// beyondRepair is true when an entry that this replica acknowledged is in no
// log any more, and enough disks have lost writes for it to have been committed.
func (r *Replica) beyondRepair() bool {
	d := r.doubt
	if !r.bestLog().before(d.promised) || !r.last().before(d.promised) {
		return false
	}
	voters, lost := confState(r.newestTable).Voters, 0
	for _, id := range voters {
		if id == r.home.member || d.reports[nodeOf(id)].GetLost() {
			lost++
		}
	}
	return lost > len(voters)/2
}

// listenTicks is how long a lone voter in doubt gives later members to call it.
const listenTicks = 2 * second

// loneVoterWaits says what holds back a lone voter in doubt, if anything does. Its disk and its placement may
// both be from before the group grew. Its node may be able to find that out, or a later member may call.
func (r *Replica) loneVoterWaits() string {
	if !r.isLoneVoter() {
		return ""
	}
	if r.doubt.displaced {
		return "waiting for that folder to be put back, or for `keelson cluster vouch`"
	}
	if hold := r.cfg.HoldLoneVoter; hold != nil {
		if why := hold(r.cfg.Placement); why != "" {
			return why
		}
	}
	if r.ticks < listenTicks && r.log.HardState().GetVote() != raft.None {
		return "waiting a moment, in case the group has grown since"
	}
	return ""
}

var errStrayed = fmt.Errorf("%w: the disk is from before the group grew, and has been run alone since", errDamaged)

// checkStrayed stops a lone voter that has been run from an old disk, when it hears of a committed table
// with that version. Only it could have made a newer table than its own. So if it did not, the group grew
// in a life that it has forgotten. Raft cannot tell the two logs apart, since both have used the same terms.
func (r *Replica) checkStrayed(table uint32) {
	if table <= r.members.GetVersion() || r.doubt != nil || r.log == nil || !r.isVoter() || isJoint(r.members) {
		return
	}
	allApplied := r.applied == r.last() || r.leader.leading && r.leader.lastTable <= r.applied.index
	if allApplied && len(confState(r.members).Voters) == 1 {
		r.Fail(errStrayed)
	}
}
