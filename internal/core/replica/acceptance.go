package replica

import (
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// acceptance shows that the group still counts on this folder, and a replica answers no read without it. Its witness cannot show
// that: the member may have run elsewhere since, or been fenced. Nor can a heartbeat, whose sender may have been deposed before
// that happened. So it calls the roll of whoever sends it heartbeats, with a round that only this start has, and a leader's report
// counts once a majority has confirmed that leader since the call. journal/design/old-disks.md has the proof.
type acceptance struct {
	// counted is true once a leader has counted this replica's log, or replaced its state, since Open.
	counted bool
	// confirmed is true once a confirmed leader has told this start all that it knows of the member.
	confirmed bool
	led       bool  // since Open
	askAt     int64 // the first tick for the next call
}

// acceptedByAll is that of a replica that has come to lead.
var acceptedByAll = acceptance{counted: true, confirmed: true, led: true}

func (a *acceptance) isWhole() bool { return a.counted && a.confirmed }

// confirmsSince is the first format in which every leader has mayBeDeposed.
const confirmsSince = 12

// AnswersReads is Serving, unless the leader that has accepted the replica may be of a release that reports without being confirmed.
// Such a follower still counts as caught up, or no rolling upgrade from those releases would become ready.
func (r *Replica) AnswersReads() bool {
	return r.Serving() && (r.format >= confirmsSince || r.acceptance.led)
}

// hearHeartbeat takes one of the present term, or a later one.
func (r *Replica) hearHeartbeat(from NodeID, w *replicapb.Raft) {
	a := &r.acceptance
	a.counted = a.counted || w.Commit > 0
	// A leader confirms itself by more heartbeats, so not each may bring a call. And it remembers one round for a node, which doubt needs.
	if !a.confirmed && r.doubt == nil && r.ticks >= a.askAt {
		a.askAt = r.ticks + 1
		r.send(from, &replicapb.Message{RollCall: r.rollCall(r.life)})
	}
}

// hearAcceptance is given a report whose table, roster and verdict have had their effect.
func (r *Replica) hearAcceptance(m *replicapb.Report) {
	byConfirmedLeader := m.Leads && m.Applied > 0 // See mayBeDeposed.
	if m.Round == r.life && byConfirmedLeader && m.Verdict == nil && m.Refusals == r.cfg.Refusals.count() && !r.isRelieved() {
		r.acceptance.confirmed = true
	}
}

// isRelieved is true if a later member on this node has a vote, and so may have served.
func (r *Replica) isRelieved() bool {
	return slices.ContainsFunc(r.newestTable.GetList(), func(m *replicapb.Member) bool {
		return !m.Learner && nodeOf(m.Id) == r.cfg.Node && m.Id > r.home.member
	})
}
