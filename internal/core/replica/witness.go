package replica

import (
	"go.etcd.io/raft/v3"

	"keelson.dev/keelson/internal/storage/witness"
)

// Witness remembers what the replica has acknowledged, in a place that outlives
// the process and is not restored along with the disk. It may forget, but must
// never return any Mark other than the last one stored, or the zero Mark.
type Witness interface {
	Load() witness.Mark
	Store(witness.Mark)
	// Founded is an index above which the member has founded no child. It is forgotten only along with the Mark.
	Founded() uint64
	// NoteFounded raises Founded, and may be called off the loop.
	NoteFounded(index uint64)
}

type noWitness struct{}

func (noWitness) Load() witness.Mark { return witness.Mark{} }
func (noWitness) Store(witness.Mark) {}
func (noWitness) Founded() uint64    { return 0 }
func (noWitness) NoteFounded(uint64) {}

// stagedMark describes the log as staged.
func (r *Replica) stagedMark() witness.Mark {
	hard, last := r.log.HardState(), r.last()
	return witness.Mark{Disk: r.home.disk, Term: hard.GetTerm(), Vote: hard.GetVote(), Index: last.index, LogTerm: last.term}
}

// noteSynced records what the disk holds. A replica in doubt may have
// acknowledged more than that in an earlier life, so it tells the witness nothing.
func (r *Replica) noteSynced(synced witness.Mark) {
	r.writer.synced = synced
	if r.doubt == nil {
		synced.AheadTerm, synced.AheadIndex = r.ahead.term, r.ahead.index
		synced.SeenTerm, synced.SeenIndex, synced.SeenAt = r.clock.newest.term, r.clock.newest.index, r.clock.arrived
		synced.Incarnation, synced.RosterSaves = r.incarnationOf(r.home.member), r.roster.saves
		synced.Presumed = r.presumed
		r.cfg.Witness.Store(synced)
	}
}

// noteAhead runs before an entry is applied that the disk does not have yet. If the process is then killed, the next
// one has a sound disk, but must answer no read until it has that entry again. After a reboot, doubt sees to that.
func (r *Replica) noteAhead(entry position) {
	r.ahead = entry
	r.noteSynced(r.writer.synced)
}

// recallArrival learns from an earlier process when the newest entry arrived, so that the time since counts toward leases.
func (r *Replica) recallArrival() {
	if m := r.cfg.Witness.Load(); m.Disk == r.home.disk && m.SeenAt <= r.host.Mono().Microseconds() {
		r.clock.newest, r.clock.arrived = position{m.SeenTerm, m.SeenIndex}, m.SeenAt
		r.clock.recalled = m.SeenAt
	}
}

// retractOverwritten runs before a write. If that replaces the entry which the
// witness names, a kill in the middle of it would make an honest disk look old.
// So the witness is first taken back to the part of the log that stays.
func (r *Replica) retractOverwritten() {
	m := r.writer.synced
	if kept := r.writer.kept; kept < m.Index {
		m.Index = kept
		m.LogTerm, _ = r.log.Term(kept) // only entries after the applied one are replaced
		r.noteSynced(m)
	}
}

// checkWitness decides, at a start, whether the disk is proven.
func (r *Replica) checkWitness() {
	seen, have := r.cfg.Witness.Load(), r.stagedMark()
	promised := position{seen.LogTerm, seen.Index}
	keptVote := have.Term > seen.Term || have.Term == seen.Term && (seen.Vote == raft.None || seen.Vote == have.Vote)
	switch {
	case seen.Disk != have.Disk && seen.Disk != 0:
		r.doubt = r.newDoubt("another folder of this replica has run on this machine since")
		r.doubt.displaced = true
	case seen.Disk != have.Disk:
		r.doubt = r.newDoubt("nothing shows that this disk is up to date")
	case !keptVote || !r.holds(promised):
		r.doubt = r.newDoubt("this disk has lost writes that it acknowledged")
		r.doubt.lost, r.doubt.promised = true, promised
		r.logger.Warn(r.doubt.why, "acknowledged", seen.Index, "holds", have.Index)
	case !sawRoster(seen, r.incarnationOf(r.home.member), r.roster.saves):
		r.doubt = r.newDoubt("this folder is not the one that last ran on this machine")
	default:
		r.ahead, r.presumed = position{seen.AheadTerm, seen.AheadIndex}, seen.Presumed
	}
}

// sawRoster is false of a folder that has run elsewhere since the mark was stored, since it has claimed a new incarnation there.
func sawRoster(seen witness.Mark, incarnation, saves uint64) bool {
	return seen.Incarnation == incarnation && seen.RosterSaves <= saves
}

// LastRanHere tells, without opening the replica, whether its witness has seen the folder's latest life. It is false if that cannot be read.
func LastRanHere(cfg Config) bool {
	f := folder{cfg.FS, cfg.Dir}
	homes, _, listErr := f.members()
	roster, readErr := f.readRoster()
	if listErr != nil || readErr != nil || len(homes) == 0 {
		return false
	}
	seen, h := cfg.Witness.Load(), homes[len(homes)-1]
	return seen.Disk == h.disk && sawRoster(seen, standingOf(roster.GetList(), h.member).GetIncarnation(), roster.GetSaves())
}
