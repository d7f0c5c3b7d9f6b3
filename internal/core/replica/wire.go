package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// muted is true while the replica must look dead to Raft on its peers.
func (r *Replica) muted() bool { return r.raft == nil || r.standsAside() || r.stalled() }

// receiveRaft gives Raft a peer's message, unless the replica knows better than Raft would.
func (r *Replica) receiveRaft(from NodeID, w *replicapb.Raft) {
	if r.standsAside() && !slices.Contains(r.doubt.callers, from) {
		r.doubt.callers = append(r.doubt.callers, from)
	}
	if r.muted() || w.To != r.home.member || nodeOf(w.From) != from || r.isRemoved(w.From) || !wellFormedRaft(w) {
		return
	}
	r.checkStrayed(addedBy(w.From))
	if r.err != nil || w.Refusals != r.cfg.Refusals.count() || !r.checkIncarnations(from, w) || !r.checkPast(from, w) || r.ignores(w) {
		return
	}
	if raftpb.MessageType(w.Type) == raftpb.MsgTransferLeader { // Raft would grant it to a voter that is behind.
		r.grantLead(w)
		return
	}
	if raftpb.MessageType(w.Type) == raftpb.MsgHeartbeat {
		if w.Term >= r.term && !r.holds(position{w.LogTerm, w.Commit}) {
			r.startDoubt("the leader remembers more than this disk holds")
			return
		}
		r.election.leaderSeen = r.ticks
		if w.Term >= r.term {
			r.hearHeartbeat(from, w)
		}
	}
	r.restAfter(w)
	if p := r.peer(w.From); p != nil {
		p.heardAt, p.applied, p.knows, p.shortage = r.ticks, w.Applied, w.Knows, 0
		if w.ShortOfRoom {
			p.shortage = max(Shortage(w.Shortage), 1)
		}
		p.rows.asks = w.WantsRows != 0 && w.WantsRows == r.cfg.Rows.Build
		if raftpb.MessageType(w.Type) == raftpb.MsgAppResp {
			r.timeAck(p, w)
			if w.Index != 0 { // A sign of life answers no append.
				p.probe = largeAppend{}
			}
		}
	}
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgPreVote:
		r.stepPreVote(fromWire(w))
	case raftpb.MsgTimeoutNow:
		r.mayStand(func() { r.step(fromWire(w)) })
	default:
		r.step(fromWire(w))
	}
}

// ignores is true of a message that is better lost. Its sender will try again.
func (r *Replica) ignores(w *replicapb.Raft) bool {
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !r.mayElect(position{w.LogTerm, w.Index})
	case raftpb.MsgTimeoutNow:
		return !r.mayCampaign()
	case raftpb.MsgApp:
		return len(w.Entries) > 0 && r.backlogged()
	case raftpb.MsgAppResp:
		return isImpatient(w) && !r.heedsImpatient(w)
	}
	return false
}

// sendRaft sends one of Raft's messages, with what the replica has to add to it.
func (r *Replica) sendRaft(m *raftpb.Message) {
	if m.GetTo() == r.home.member {
		// Its own vote is held to mayElect too, since an old table may have no other voter.
		if m.GetType() != raftpb.MsgPreVoteResp || r.mayElect(r.last()) {
			r.step(m)
		}
		return
	}
	if r.muted() {
		return
	}
	w := toWire(m)
	w.Applied, w.Knows = r.applied.index, r.cfg.Knows
	w.ShortOfRoom, w.Shortage = r.disk.Shortage != 0, uint32(r.disk.Shortage)
	w.FromIncarnation, w.ToIncarnation, w.Refusals = r.incarnationOf(w.From), r.incarnationOf(w.To), r.cfg.Refusals.count()
	if r.soft.RaftState == raft.StateFollower && r.asksForRows() {
		w.WantsRows = r.cfg.Rows.Build
	}
	if eraOf(r.applied.term) < eraOf(w.Term) {
		w.Past = r.past()
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.mayCampaign() {
			return
		}
	case raftpb.MsgHeartbeat:
		// A follower commits this index on trust, so name the entry that it should have there.
		var err error
		if w.LogTerm, err = r.log.Term(w.Commit); err != nil {
			w.Commit = 0
		}
		w.Rest = r.rest.until != 0
	case raftpb.MsgAppResp:
		w.SyncingUs, w.StalledUs = uint32(r.timing.held.Syncing.Microseconds()), uint32(r.timing.held.Stalled.Microseconds())
	case raftpb.MsgApp:
		if p := r.peer(w.To); p != nil && !p.probe.repeatsTooSoon(w, r.ticks) {
			p.appends = append(slices.DeleteFunc(p.appends, isEmpty), w)
			r.sendAppends(p, false)
		}
		return
	}
	r.send(nodeOf(w.To), &replicapb.Message{Raft: w})
}

// repeatAfterHeartbeats is how long a follower may answer heartbeats, and not a large append, before that is taken for lost.
const repeatAfterHeartbeats = 5

// largeAppend is the last one that went to a peer, until the peer answers an append or its connection breaks.
//
// While Raft probes, it repeats its append for each heartbeat that is answered. On a narrow link, dozens of those wait
// behind a large append, and are answered together before it is synced. Their copies would fill the link for minutes.
type largeAppend struct {
	term, index uint64
	// Raft has repeated it in so many intervals between heartbeats, and last in this one.
	repeats, interval int64
}

// repeatsTooSoon is true of an append that is better lost. Raft makes it again at the next answer to a heartbeat.
func (a *largeAppend) repeatsTooSoon(w *replicapb.Raft, ticks int64) bool {
	bytes := 0
	for _, e := range w.Entries {
		bytes += len(e.Data)
	}
	if bytes <= catchUpAppendBytes {
		return false
	}
	interval := ticks / heartbeatTicks
	if w.Term == a.term && w.Index == a.index {
		if interval != a.interval {
			a.repeats, a.interval = a.repeats+1, interval
		}
		if a.repeats < repeatAfterHeartbeats {
			return true
		}
	}
	*a = largeAppend{term: w.Term, index: w.Index, interval: interval}
	return false
}

func isEmpty(w *replicapb.Raft) bool { return len(w.Entries) == 0 }

// sendAppends sends a peer's appends in order, and holds back two kinds.
//
// One without entries waits for a tick: under load, the next entry makes it needless.
//
// One for a learner waits until its entries are committed. Otherwise a power cut
// could leave the best log, which replicas in doubt insist on, with a member
// that cannot be elected.
func (r *Replica) sendAppends(p *peer, tick bool) {
	for len(p.appends) > 0 {
		w := p.appends[0]
		if w.Term == r.term {
			if isEmpty(w) && !tick || p.learner && w.Index+uint64(len(w.Entries)) > r.commit {
				return
			}
			w.Commit = r.commit
			r.send(nodeOf(p.id), &replicapb.Message{Raft: w})
		}
		p.appends = slices.Delete(p.appends, 0, 1)
	}
}

func (r *Replica) send(to NodeID, m *replicapb.Message) {
	if to != r.cfg.Node { // a member that this replica replaces is on the same node
		m.Lineage = r.lineage()
		r.host.Send(to, m)
	}
}

// wellFormedRaft admits only what peers send: Raft takes the other kinds as local orders.
func wellFormedRaft(w *replicapb.Raft) bool {
	switch raftpb.MessageType(w.Type) {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return w.Term != 0 && (len(w.Context) == 0 || len(w.Context) == 8)
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgTimeoutNow, raftpb.MsgTransferLeader,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return w.Term != 0
	}
	return false
}

func toWire(m *raftpb.Message) *replicapb.Raft {
	w := &replicapb.Raft{
		Type: uint32(m.GetType()), From: m.GetFrom(), To: m.GetTo(), Term: m.GetTerm(),
		LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
		Entries: make([]*replicapb.Entry, len(m.Entries)),
	}
	for i, e := range m.Entries {
		w.Entries[i] = &replicapb.Entry{Term: e.GetTerm(), ChangesMembers: e.GetType() == raftpb.EntryConfChangeV2, Data: e.Data}
	}
	return w
}

// fromWire points into w instead of allocating each number.
func fromWire(w *replicapb.Raft) *raftpb.Message {
	m := &raftpb.Message{
		Type: raftpb.MessageType(w.Type).Enum(), From: &w.From, To: &w.To, Term: &w.Term,
		LogTerm: &w.LogTerm, Index: &w.Index, Commit: &w.Commit,
		Reject: &w.Reject, RejectHint: &w.RejectHint, Context: w.Context,
		Entries: make([]*raftpb.Entry, len(w.Entries)),
	}
	for i, e := range w.Entries {
		m.Entries[i] = &raftpb.Entry{Term: &e.Term, Index: new(w.Index + 1 + uint64(i)), Data: e.Data}
		if e.ChangesMembers {
			m.Entries[i].Type = raftpb.EntryConfChangeV2.Enum()
		}
	}
	return m
}
