package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

// An operator can override a group in two ways. A vouch may give up committed entries, and a refusal changes what one does.
// Whoever was silent at that time is fenced, and comes back only by being rebuilt.
// journal/bugs/R5-S1-silent-nodes-are-fenced.md has the argument.

// eraOf rises with each vouch. Raft's promises hold within an era. From one to the next, only log matching does.
func eraOf(term uint64) uint64 { return term >> format.EraBits }

// nextEra gives the first term of an era after that of term. A silent member may have seen a later vouch than any that is known here.
// So that the two seldom meet in one era, it is also no lower than the time in seconds. Their order does not matter (lineage.go).
func (r *Replica) nextEra(term uint64) uint64 {
	return max(eraOf(term)+1, uint64(max(r.host.Wall().Unix(), 0))) << format.EraBits
}

// VouchedSince tells whether the closed replica in a folder knows of a vouch that came after a term.
func VouchedSince(fs vfs.FS, dir string, term uint64) bool {
	roster, _ := folder{fs, dir}.readRoster() // A folder that cannot be read shows no vouch.
	return slices.ContainsFunc(roster.GetList(), func(s *replicapb.Standing) bool { return eraOf(s.FencedBelow) > eraOf(term) })
}

var errGivenUp = fmt.Errorf("%w: it has committed entries that its group gave up at a vouch", errDamaged)

// fence has the replica join anew. Until then its folder is kept, but counts as empty in a roll call.
func (r *Replica) fence(why string) {
	if !r.isFenced() {
		r.startDoubt(why)
		r.doubt.fenced, r.digests = true, digests{}
	}
}

func (r *Replica) isFenced() bool { return r.doubt != nil && r.doubt.fenced }

func (r *Replica) past() *replicapb.Past {
	committed := r.applied
	if term, err := r.log.Term(r.commit); err == nil && r.commit > committed.index {
		committed = position{term, r.commit}
	}
	return &replicapb.Past{Committed: committed.proto(), LastTerm: r.last().term}
}

// contradicts is true if a member has committed an entry that this replica's log shows to be no part of its history.
// One from before the log's start does no harm, since a snapshot replaces all that such a member has.
func (r *Replica) contradicts(past *replicapb.Past) bool {
	committed := positionOf(past.Committed)
	term, err := r.log.Term(committed.index)
	return committed.index+1 >= r.firstIndex() && (err != nil || term != committed.term)
}

// judge gives a leader's verdict on a member, or nil. There is none before the group has committed an entry in a later era
// than the member's: until then the member's history may yet win, as it does after a vouch on the wrong side of a cut network.
func (r *Replica) judge(member uint64, past *replicapb.Past) *replicapb.Verdict {
	if past == nil || r.soft.RaftState != raft.StateLeader || r.muted() || r.peer(member) == nil ||
		eraOf(past.Committed.GetTerm()) >= eraOf(r.applied.term) {
		return nil
	}
	below, diverged := standingOf(r.roster.known, member).GetFencedBelow(), r.contradicts(past)
	if diverged || past.LastTerm < below && below <= r.applied.term {
		unknown := past.Committed.GetIndex()+1 < r.firstIndex() // Such a member must keep its folder too.
		return &replicapb.Verdict{Member: member, Past: past, Diverged: diverged || unknown}
	}
	return nil
}

// judgeCaller also covers a member that only a void table has. No table will ever remove that one, so it would wait for good.
func (r *Replica) judgeCaller(call *replicapb.RollCall) *replicapb.Verdict {
	if r.leader.leading && !r.muted() && call.Past != nil && findMember(r.members, call.Member) == nil && r.isVoidMember(call) &&
		eraOf(call.Past.LastTerm) < eraOf(r.applied.term) {
		return &replicapb.Verdict{Member: call.Member, Past: call.Past, Diverged: true}
	}
	return r.judge(call.Member, call.Past)
}

// isVoidMember goes by the caller's id once a table of this history has replaced its void one.
// A caller that knows a newer table than this replica's may have joined by right, so that one is left to a later leader.
func (r *Replica) isVoidMember(call *replicapb.RollCall) bool {
	return r.isVoid(call.Members) || call.Members.GetRecoveries() == r.members.GetRecoveries() &&
		compareTables(call.Members, r.members) <= 0 && addedBy(call.Member) > r.members.GetVersion()
}

// checkPast reports whether Raft may count a member's answer. To an append from below its commit index,
// Raft answers by acknowledging that index unseen, which is right only if the leader has the same entry there.
func (r *Replica) checkPast(from NodeID, w *replicapb.Raft) bool {
	if t := raftpb.MessageType(w.Type); w.Past == nil || t != raftpb.MsgAppResp && t != raftpb.MsgHeartbeatResp {
		return true
	}
	verdict := r.judge(w.From, w.Past)
	if verdict != nil {
		r.send(from, &replicapb.Message{Report: &replicapb.Report{Members: r.newestTable, Verdict: verdict}})
	}
	return verdict == nil && !r.contradicts(w.Past)
}

// obeyVerdict leaves out one from a group that a recovery has replaced, and one that the member has outgrown.
func (r *Replica) obeyVerdict(m *replicapb.Report, judges *replicapb.Lineage) {
	v := m.Verdict
	if v == nil || r.log == nil || v.Member != r.home.member ||
		m.Members.GetRecoveries() < max(r.newestTable.GetRecoveries(), r.cfg.Placement.GetRecoveries()) {
		return
	}
	switch past := r.past(); {
	case past.LastTerm != v.Past.GetLastTerm() || positionOf(past.Committed) != positionOf(v.Past.GetCommitted()):
	case v.Diverged:
		r.Fail(errGivenUp)
	default:
		r.fence("this member was silent when an operator vouched for its peers")
		if r.endsBeforeVouch(judges) && past.LastTerm == past.Committed.GetTerm() {
			r.cleared = r.home
		}
	}
}

// endsBeforeVouch is true if a lineage's next era begins after this log's end. A leader judges only what the member knows to be
// committed, and later entries may have been acknowledged as well.
func (r *Replica) endsBeforeVouch(l *replicapb.Lineage) bool {
	last := r.last()
	i := slices.IndexFunc(l.GetStarts(), func(start *replicapb.Position) bool { return eraOf(start.Term) > eraOf(last.term) })
	return i >= 0 && l.Before <= eraOf(last.term) && last.index < l.Starts[i].Index
}

// compareTables puts the older first. Versions alone do not tell, since a vouch may have given up some.
func compareTables(a, b *replicapb.Members) int {
	return cmp.Or(cmp.Compare(a.GetRecoveries(), b.GetRecoveries()),
		cmp.Compare(eraOf(a.GetAt().GetTerm()), eraOf(b.GetAt().GetTerm())), cmp.Compare(a.GetVersion(), b.GetVersion()))
}

// isVoid is true of a table that a vouch has given up: this replica has applied its way past that era, and has not met it.
func (r *Replica) isVoid(table *replicapb.Members) bool {
	return table.GetRecoveries() == r.members.GetRecoveries() && table.GetVersion() > r.members.GetVersion() &&
		eraOf(table.GetAt().GetTerm()) < eraOf(r.applied.term)
}

// Refusal is an operator's order that changes what the Machine does with one committed entry.
type Refusal struct {
	Index uint64
	// Serial counts the group's refusals from 1.
	Serial uint32
	// Silent are the nodes that did not show that they had never applied the entry.
	Silent []NodeID
}

// Refusals are the group's own, and those of the group that it was forked from, each with the newest last.
type Refusals struct{ Own, Parents []Refusal }

// count only rises. Replicas with different counts might apply an entry differently, so they do not speak Raft to each other.
func (s Refusals) count() (count uint32) {
	for _, list := range [...][]Refusal{s.Own, s.Parents} {
		if len(list) > 0 {
			count += list[len(list)-1].Serial
		}
	}
	return count
}

// refusalMark is the last refusal that a state was made under.
type refusalMark struct {
	index  uint64
	serial uint32
}

func (m refusalMark) lacks(refusal Refusal) bool {
	return cmp.Or(cmp.Compare(m.index, refusal.Index), cmp.Compare(m.serial, refusal.Serial)) < 0
}

// SetRefusals must be called whenever the Machine is told of a refusal, with no Advance in between. It keeps the lists.
func (r *Replica) SetRefusals(refusals Refusals) {
	r.cfg.Refusals = refusals
	r.checkRefusals()
}

// noteRefusals records those that are in force for the entries from first to last.
func (r *Replica) noteRefusals(first, last uint64) {
	for _, refusal := range r.cfg.Refusals.Own {
		if first <= refusal.Index && refusal.Index <= last && r.refused.lacks(refusal) {
			r.refused = refusalMark{refusal.Index, refusal.Serial}
		}
	}
}

// checkRefusals fences a replica that has missed one.
func (r *Replica) checkRefusals() {
	missed := func(refusal Refusal) bool {
		return r.refused.lacks(refusal) && (refusal.Index <= r.applied.index || slices.Contains(refusal.Silent, r.cfg.Node))
	}
	inherited := func(refusal Refusal) bool { return r.refused.lacks(refusal) && refusal.Index <= r.forks.forkedAt }
	if r.err == nil && r.log != nil && (slices.ContainsFunc(r.cfg.Refusals.Own, missed) || slices.ContainsFunc(r.cfg.Refusals.Parents, inherited)) {
		r.fence("this replica was away when an operator had a part of an entry refused")
	}
}
