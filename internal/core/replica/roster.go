package replica

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"

	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
)

// roster is what a replica knows of its group's members outside the log: their incarnations, and who is fenced (fence.go).
//
// A witness speaks only for its own machine, so a folder that was left behind on one still looks proven. But the member
// was in doubt wherever it has run since. Before it left doubt it claimed a new incarnation, and every peer saved that.
// Peers ignore an earlier incarnation, and a replica that hears of a later one of its own is in doubt.
// journal/bugs/K1-folder-left-behind.md has the argument.
type roster struct {
	// The lists are replaced, never changed.
	known, saved []*replicapb.Standing
	saves        uint64
	// unsaved is true from a change of known until a save begins, and saving until that ends.
	unsaved, saving bool
	// callers get a second report when all is saved.
	callers map[NodeID]*replicapb.RollCall
}

func (s *roster) isSaved() bool { return !s.unsaved && !s.saving }

// standingOf may give nil, whose numbers are 0.
func standingOf(list []*replicapb.Standing, member uint64) *replicapb.Standing {
	for _, s := range list {
		if s.Member == member {
			return s
		}
	}
	return nil
}

func (r *Replica) incarnationOf(member uint64) uint64 {
	return standingOf(r.roster.known, member).GetIncarnation()
}

// Lives rises with each table and each incarnation that the replica hears of. So a folder that was left behind has fewer than its peers.
func (r *Replica) Lives() uint64 {
	const tableShift = 44 // Above it, the order may be wrong, but numbers that differ still do.
	lives := uint64(r.newestTable.GetVersion()) << tableShift
	for _, m := range r.newestTable.GetList() {
		lives += r.incarnationOf(m.Id)
	}
	return lives
}

// raiseStanding takes the greater of each number.
func (r *Replica) raiseStanding(news *replicapb.Standing) {
	old := standingOf(r.roster.known, news.Member)
	if news.Incarnation <= old.GetIncarnation() && news.FencedBelow <= old.GetFencedBelow() || r.hasLeft(news.Member) {
		return
	}
	list := slices.DeleteFunc(slices.Clone(r.roster.known), func(s *replicapb.Standing) bool { return s == old || r.hasLeft(s.Member) })
	r.roster.unsaved, r.roster.known = true, append(list, &replicapb.Standing{
		Member: news.Member, Incarnation: max(news.Incarnation, old.GetIncarnation()), FencedBelow: max(news.FencedBelow, old.GetFencedBelow()),
	})
}

// hasLeft is isRemoved by the applied table. Without a leader it is never true: a vouch may have given up even that table,
// and no leader may be there to say so until this replica has saved the claim of a member that the table lacks.
func (r *Replica) hasLeft(member uint64) bool {
	return r.Leader() != 0 && member != r.home.member && addedBy(member) <= r.members.GetVersion() && findMember(r.members, member) == nil
}

// hearStandings takes what a peer knows.
func (r *Replica) hearStandings(list ...*replicapb.Standing) {
	own := r.incarnationOf(r.home.member)
	for _, s := range list {
		r.raiseStanding(s)
	}
	if r.incarnationOf(r.home.member) > own && !r.standsAside() {
		r.startDoubt("this member has run on another machine or from another folder since")
		r.doubt.lost = false // it may have acknowledged nothing there
	}
}

// checkIncarnations reports whether a message is between the latest incarnations of two members.
func (r *Replica) checkIncarnations(from NodeID, w *replicapb.Raft) bool {
	sender, own := r.incarnationOf(w.From), r.incarnationOf(w.To)
	if w.FromIncarnation > sender || w.ToIncarnation > own {
		r.hearStandings(&replicapb.Standing{Member: w.From, Incarnation: w.FromIncarnation}, &replicapb.Standing{Member: w.To, Incarnation: w.ToIncarnation})
	}
	if w.FromIncarnation < sender {
		r.send(from, &replicapb.Message{Report: &replicapb.Report{Roster: r.roster.saved}})
	}
	return w.FromIncarnation >= sender && w.ToIncarnation <= own
}

// saveRoster writes the file in the background, if there is news.
func (r *Replica) saveRoster() {
	s := &r.roster
	if !s.unsaved || s.saving || r.err != nil {
		return
	}
	s.unsaved, s.saving = false, true
	file, f := &replicapb.Roster{Saves: s.saves + 1, List: s.known}, r.folder()
	r.background(func() error { return f.writeRoster(file) }, func() {
		s.saved, s.saves, s.saving = file.List, file.Saves, false
		if r.raft != nil { // otherwise the next start tells the witness
			r.noteSynced(r.writer.synced)
		}
		callers := s.callers
		s.callers = map[NodeID]*replicapb.RollCall{}
		for _, node := range slices.Sorted(maps.Keys(callers)) {
			r.report(node, callers[node])
		}
	})
}

func (r *Replica) loadRoster() error {
	file, err := r.folder().readRoster()
	r.roster = roster{known: file.GetList(), saved: file.GetList(), saves: file.GetSaves(), callers: map[NodeID]*replicapb.RollCall{}}
	return err
}

func (f folder) writeRoster(roster *replicapb.Roster) error {
	data, _ := roster.MarshalVT() // never fails
	return durable.WriteFile(f.fs, f.path(rosterName), binary.BigEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)))
}

// readRoster gives nil for a file that is missing or damaged. The witness then puts the replica in doubt, and its peers tell it all again.
func (f folder) readRoster() (*replicapb.Roster, error) {
	var data []byte
	if file, err := f.fs.Open(f.path(rosterName)); err == nil {
		data, _ = io.ReadAll(file) // What cannot be read fails the checksum.
		_ = file.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	roster, end := new(replicapb.Roster), len(data)-crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.Checksum(data[:end], castagnoli) || roster.UnmarshalVT(data[:end]) != nil {
		roster = nil
	}
	return roster, nil
}
