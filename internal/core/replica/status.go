package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"keelson.dev/keelson/internal/base/latency"
)

// Role is a replica's part in its group.
type Role string

// The roles, from most to least useful.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLearner   Role = "learner"  // a new member that is catching up
	RoleUnproven  Role = "unproven" // its disk may be old
	RoleJoining   Role = "joining"  // it has asked to become a new member
	RoleRemoved   Role = "removed"  // the group has left its node
	RoleStopped   Role = "stopped"
)

// Status is a replica's view of itself and its group.
type Status struct {
	Role    Role
	Member  uint64 // 0 while the disk is empty
	Term    uint64
	Leader  NodeID
	Serving bool
	Members []Member
	// Placed is the version of the last Placement that the group has reached. It needs no node outside that any more.
	Placed uint64

	FirstIndex, LastIndex    uint64 // of the log
	Commit, Applied, Flushed uint64
	Digest                   uint64 // of the state at Applied

	Waiting  string   // what keeps it from full service, if anything
	Awaited  []NodeID // those whose reports or logs it lacks, if nothing else speaks against its disk
	Mismatch string   // set while its state is known to differ from a peer's
	Disputed []NodeID // the voters that it is in a tie with

	LogBytes          int64
	LoopReads         uint64 // from disk, by the store that is open
	SnapshotFilesLeft int    // of the one that it is fetching
	// ReceivingSnapshot lasts from when it accepts an offer until it has installed the snapshot.
	ReceivingSnapshot bool
	// PreparingSnapshotsFor are the nodes whose snapshots it is taking or checking, and has yet to offer.
	PreparingSnapshotsFor []NodeID
	Counts
}

// Counts begin at Open.
type Counts struct {
	Syncs      latency.Histogram // of the log, each with its write
	Snapshots  uint64            // that it has installed
	Mismatches uint64            // digests that differed from its own
	Rows       RowsCounts
}

// Member is one row of the group's table.
type Member struct {
	ID      uint64
	Node    NodeID
	Learner bool
	Match   uint64 // on the leader: the last index that the member has synced
	// In a joint table: it is only among the new voters, or only among the old.
	Incoming, Outgoing bool
}

// Applied returns the index of the last applied entry. Within Machine.Apply, that is the entry itself.
func (r *Replica) Applied() uint64 { return r.applied.index }

// Committed returns the index of the last entry that was known to be committed at the last Advance.
func (r *Replica) Committed() uint64 { return r.commit }

// Syncs is Counts.Syncs, without the cost of Status.
func (r *Replica) Syncs() latency.Histogram { return r.counts.Syncs }

// Stopped tells that the next Advance will fail, and that the store must not be read any more.
func (r *Replica) Stopped() bool { return r.err != nil }

// Serving is false while the replica may not answer even stale reads. See also AnswersReads.
func (r *Replica) Serving() bool {
	return r.err == nil && r.raft != nil && r.doubt == nil && r.applied.index >= r.servesFrom && r.isVoter() && !r.applied.before(r.ahead) &&
		r.acceptance.isWhole() && r.foresight.stuckTicks < handOverTicks
}

// Leader returns the node that leads the group, or 0 if none is known.
func (r *Replica) Leader() NodeID {
	if r.err != nil || r.muted() {
		return 0
	}
	// Only a campaign makes Raft forget a leader, and neither a learner nor a replica in doubt may begin one.
	if r.soft.RaftState != raft.StateLeader && r.ticks-r.election.leaderSeen > 2*electionTicks {
		return 0
	}
	return nodeOf(r.soft.Lead)
}

// Status is for people, and too slow to call for each request.
func (r *Replica) Status() Status {
	s := Status{
		Role: r.role(), Member: r.home.member, Term: r.term, Leader: r.Leader(), Serving: r.Serving(),
		Applied: r.applied.index, Flushed: r.flusher.flushed, Waiting: r.waiting(), Mismatch: r.digests.mismatch,
		Placed: r.newestTable.GetReached(), Counts: r.counts,
	}
	if s.Disputed = r.listDisputed(); len(s.Disputed) > 0 && s.Mismatch == "" {
		s.Mismatch = fmt.Sprintf("the state differs from that of nodes %v", s.Disputed)
	}
	if r.log != nil {
		s.FirstIndex, s.LastIndex, s.Commit = r.firstIndex(), r.last().index, r.commit
		s.LogBytes = r.log.BytesAfter(r.firstIndex() - 1)
	}
	if r.err == nil {
		s.Digest, s.LoopReads = r.store.Digest(), r.store.LoopReads()
	}
	if d := r.doubt; r.err == nil && d != nil && !d.lost && (!d.resumed || d.vouched) {
		s.Awaited = r.awaited()
	}
	if d := r.doubt; r.err == nil && d != nil && !d.lost && d.resumed && s.Leader == 0 && len(s.Awaited) == 0 {
		s.Awaited = r.floorHolders()
	}
	if d := r.doubt; r.err == nil && r.standsAside() && !d.lost && d.held != "" && d.heldFor != r.cfg.Node && len(s.Awaited) == 0 {
		s.Awaited = []NodeID{d.heldFor} // If that has died since its report, a vouch ends the wait.
	}
	if r.incoming != nil {
		s.ReceivingSnapshot, s.SnapshotFilesLeft = true, r.incoming.left()
	}
	for _, p := range r.peers {
		if p.snapshot != nil && p.snapshot.state == nil {
			s.PreparingSnapshotsFor = append(s.PreparingSnapshotsFor, nodeOf(p.id))
		}
	}
	match := map[uint64]uint64{r.home.member: r.writer.synced.Index}
	for _, p := range r.progress() {
		match[p.id] = p.match
	}
	for _, m := range r.members.GetList() {
		s.Members = append(s.Members, Member{
			ID: m.Id, Node: nodeOf(m.Id), Learner: m.Learner, Match: match[m.Id], Incoming: m.Incoming, Outgoing: m.Outgoing,
		})
	}
	return s
}

func (r *Replica) role() Role {
	switch {
	case r.err != nil:
		return RoleStopped
	case r.isLeftBehind():
		return RoleRemoved
	case r.mustJoin():
		return RoleJoining
	case r.doubt != nil:
		return RoleUnproven
	case !r.isVoter():
		return RoleLearner
	case r.soft.RaftState == raft.StateLeader:
		return RoleLeader
	case r.soft.RaftState == raft.StateFollower:
		return RoleFollower
	}
	return RoleCandidate
}

func (r *Replica) waiting() string {
	switch d := r.doubt; {
	case r.err != nil:
		return "stopped: " + r.err.Error()
	case r.stallTicks() >= handOverTicks:
		return "waiting for the disk, which has stalled"
	case r.incoming != nil:
		in := r.incoming
		return fmt.Sprintf("waiting for a snapshot from node %d: %d of %d files to go", nodeOf(in.offer.From), in.left(), len(in.offer.Files))
	case r.lacksRoom() != "":
		return r.lacksRoom()
	case r.isLeftBehind():
		return "the group has moved to other nodes"
	case r.isHeir():
		return "applying all of its log, to make the group anew"
	case r.log != nil && r.isSuperseded():
		return "the group is being recovered; if no replica comes to lead, run `keelson cluster recover` again"
	case r.mustJoin():
		return d.why + "; waiting for a leader to add this node as a new member"
	case len(r.rivals) > 0 && r.Leader() == 0:
		return fmt.Sprintf("nodes %v have another history, from another vouch; if neither side comes to lead, stop the side to be given up, and see `keelson cluster vouch --all`", r.rivals)
	case r.standsAside() && d.held != "":
		return d.why + "; " + d.held
	case r.standsAside() && len(r.awaited()) > 0:
		return fmt.Sprintf("%s; waiting to hear from nodes %v, which may hold newer writes", d.why, r.awaited())
	case r.standsAside() && r.loneVoterWaits() != "":
		return d.why + "; " + r.loneVoterWaits()
	case r.standsAside() && r.beyondRepair():
		return fmt.Sprintf("%s, up to index %d, and no replica has them; waiting for a newer copy of the disk, or for an operator to vouch for this one",
			d.why, d.promised.index)
	case d != nil:
		return fmt.Sprintf("%s; waiting to catch up to index %d", d.why, d.floor.index)
	case r.Leader() == 0:
		return "waiting for a majority to elect a leader"
	case !r.Serving():
		return "waiting to catch up with the leader"
	case findMember(r.members, r.home.member).GetIncoming():
		return "waiting for the group to do without the member that it relieves"
	}
	return ""
}
