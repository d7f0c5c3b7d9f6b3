package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

const (
	// A leader lets its group rest once it has had nothing to do for calmTicks.
	calmTicks = second / 2
	// Among many, it waits only for briefCalmTicks.
	briefCalmTicks = 2
	restTicks      = second
	// RestTime is how long a leader rests. A follower rests for a heartbeat's time more, so that
	// it is the leader's next word that wakes it.
	RestTime      = time.Duration(restTicks) * TickInterval
	followersRest = RestTime + time.Duration(heartbeatTicks)*TickInterval
)

// rest lets an idle group take one tick in a second. journal/design/idle-groups.md has the other designs.
//
// The leader sends a heartbeat that says "rest", and both sides skip their ticks for a while. Then it
// takes one tick, and if every follower has answered, does so again. Anything else ends the rest:
// work, the loss of the leader, or an answer or a heartbeat that is missing. Raft's clock merely stands
// still meanwhile, so no answer can be wrong for it, and a silent failure is found one rest later.
type rest struct {
	until time.Duration // monotonic; 0 while awake
	term  uint64

	wokenAt   int64 // on a leader: the tick at which it last had something to do
	invited   bool  // on a follower: the leader's last message said "rest"
	amongMany bool
}

// SetAmongMany says whether the node has so many replicas that their ticks and small flushes add up. A group then rests
// in every lull. Its host must report a silent node as Unreachable, since a resting group would be slow to notice.
func (r *Replica) SetAmongMany(many bool) { r.rest.amongMany = many }

func (r *Replica) isCalm() bool {
	calm := r.ticks - r.rest.wokenAt
	return calm >= calmTicks || r.rest.amongMany && calm >= briefCalmTicks
}

// Rest is for how long Tick does nothing, and need not be called. Ask again after each Advance.
func (r *Replica) Rest() time.Duration {
	if r.rest.until == 0 {
		return 0
	}
	return max(r.rest.until-r.host.Mono(), 0)
}

// wake ends a rest, and puts off the next.
func (r *Replica) wake() { r.rest = rest{wokenAt: r.ticks, amongMany: r.rest.amongMany} }

// finishRest counts a rest that has run its course as ticks, so that flushes and the like keep their
// times. Peers were meant to be silent, and it is not held against them.
func (r *Replica) finishRest() {
	if r.rest.until == 0 {
		return
	}
	r.rest.until = 0
	r.ticks += restTicks
	r.election.leaderSeen += restTicks
	for _, p := range r.peers {
		p.heardAt += restTicks
	}
}

// restAfter ends a rest, or prepares the next, as a peer's message calls for.
func (r *Replica) restAfter(w *replicapb.Raft) {
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		if w.Term >= r.term {
			r.hearLeader(w.Rest)
		}
	case raftpb.MsgPreVote:
		if r.leader.leading {
			r.wake() // the sender has missed a heartbeat
		}
	}
}

// hearLeader takes a heartbeat or an append.
func (r *Replica) hearLeader(saysRest bool) {
	if !saysRest {
		r.wake()
		return
	}
	r.finishRest()
	r.rest.invited = true
}

// tickRest begins a rest, if the replica may.
func (r *Replica) tickRest() bool {
	invited := r.rest.invited
	r.rest.invited = false
	switch {
	case !r.isIdle():
		return false
	case invited && r.soft.RaftState == raft.StateFollower:
		r.rest.until = r.host.Mono() + followersRest
	case r.leader.leading && r.isCalm() && !r.digests.awaitsAgreement() && r.followersAreSettled():
		r.rest.until = r.host.Mono() + RestTime
		r.inviteToRest()
	default:
		return false
	}
	r.rest.term = r.term
	return true
}

// checkRest ends a rest if the last Advance has brought work, or a new term.
func (r *Replica) checkRest() {
	if r.rest.until != 0 && (r.term != r.rest.term || !r.isIdle()) {
		r.wake()
	}
}

func (r *Replica) isIdle() bool {
	return r.raft != nil && r.doubt == nil && r.incoming == nil && !r.writer.running && len(r.foresight.running) == 0 &&
		r.leader.barriers == 0 && !r.isMoving() && !r.isRaising() &&
		r.soft.Lead != raft.None && r.applied == r.last() && r.raft.BasicStatus().LeadTransferee == raft.None
}

// followersAreSettled stands in for Raft's check of the quorum, which a resting leader never reaches.
// A voter that has long been silent does not keep the others awake. A learner does: it is on its way in.
func (r *Replica) followersAreSettled() bool {
	settled := 1
	for _, p := range r.progress() {
		switch {
		case p.learner:
			return false
		case r.ticks-p.heardAt <= 1 && p.match == r.applied.index && p.applied == r.applied.index:
			settled++
		case !r.silent(p.peer):
			return false
		}
	}
	return settled > (len(r.peers)+1)/2
}

func (r *Replica) inviteToRest() {
	for _, p := range r.progress() {
		r.sendRaft(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: &r.home.member, To: &p.id, Term: new(r.term), Commit: new(p.match),
		})
	}
}
