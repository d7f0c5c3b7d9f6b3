package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
	"keelson.dev/keelson/internal/storage/durable"
	"keelson.dev/keelson/internal/storage/raftlog"
	"keelson.dev/keelson/internal/storage/store"
)

// A member's folder goes only once a serving group is shown to hold all that it has acknowledged. Raft shows that, unless
// a vouch or a recovery lies between the two. Any other folder is kept for an operator, with the prefix of a diverged one.

// Served is how far a group has come that has a leader.
type Served struct {
	Term, Index uint64
	// EraStart is the term with which a vouch began the era of its last applied entry, or 0 if that is not known.
	EraStart uint64
}

// holds is true if no override separates the group from a member's folder, and both have their era from the same vouch.
func (s Served) holds(f folder, name string, files *store.FileCache) bool {
	terms, index := raftlog.KnownTerms(f.fs, f.path(name, logName))
	end := position{terms[len(terms)-1], index}
	if end == (position{}) { // The log says nothing, but the state may still say which history it is from.
		end = positionOf(f.peekState(name, files).GetApplied())
	}
	if covered := s.covers(end); !covered || s.EraStart == 0 {
		return covered
	}
	state := f.peekState(name, files)
	if state == nil {
		return end.term >= s.EraStart
	} else if eraOf(state.Applied.GetTerm()) == eraOf(end.term) {
		return eraStart(state.Lineage, end.term) == s.EraStart
	}
	return terms[slices.IndexFunc(terms, func(term uint64) bool { return eraOf(term) == eraOf(end.term) })] == s.EraStart
}

// peekState reads the state of a member's folder and changes nothing. It is nil if that fails, as in a damaged one.
func (f folder) peekState(name string, files *store.FileCache) (state *replicapb.State) {
	names, _ := f.fs.List(f.path(name))
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, statePrefix) }); len(names) == 0 {
		return nil
	}
	if survey, err := store.OpenSurvey(f.fs, f.path(name, slices.Max(names)), files); err == nil {
		state, _ = ReadState(survey)
		_ = survey.Close() // Nothing was written.
	}
	return state
}

// covers is true if no override separates the group from a log that ends there. A vouch begins an era, and a recovery leaps the index.
func (s Served) covers(end position) bool {
	// Rival vouches may choose the same era, but each draws its first term at random.
	if eraOf(s.Term) > 0 && (end.term > s.Term || format.VouchedBetween(end.term, s.Term)) {
		return false
	}
	return s.Term != 0 && eraOf(end.term) == eraOf(s.Term) && end.index/LeapSize == s.Index/LeapSize
}

// keepUnlessCovered judges one member's folder. One of which nothing can be read is covered only by a group that was never overridden.
func (cfg *Config) keepUnlessCovered(name string, group Served) (kept bool, _ error) {
	f := folder{cfg.FS, cfg.Dir}
	if group.holds(f, name, cfg.Store.FileCache) {
		return false, nil
	}
	aside := f.path(fmt.Sprintf("%s%s-%x", divergedPrefix, name, group.Index))
	for _, err := f.fs.Stat(aside); err == nil; _, err = f.fs.Stat(aside) {
		aside += "0" // The same folder has been put back.
	}
	if cfg.Logger != nil {
		cfg.Logger.Warn("a folder may hold writes that a vouch or a recovery gave up, and is kept until you delete it", "partition", cfg.Group, "folder", aside)
	}
	return true, durable.Rename(f.fs, f.path(name), aside)
}

// removeLeftovers deals with the folders of earlier members, once this replica is a voter with all the data.
func (r *Replica) removeLeftovers() {
	if len(r.leftover) == 0 || !r.Serving() {
		return
	}
	cfg, group := r.cfg, Served{r.applied.term, r.applied.index, eraStart(r.eras, r.applied.term)}
	for _, name := range r.leftover {
		cleared, path := name == r.cleared.name(), r.folder().path(name)
		r.background(func() error {
			if !cleared {
				if kept, err := cfg.keepUnlessCovered(name, group); kept {
					return err
				}
			}
			return cfg.FS.RemoveAll(path)
		}, func() {})
	}
	r.leftover = nil
}

// HasMembers tells whether a closed replica has a folder that KeepUncovered would judge.
func HasMembers(cfg Config) (bool, error) {
	homes, damaged, err := folder{cfg.FS, cfg.Dir}.members()
	return len(homes)+len(damaged) > 0, err
}

// KeepUncovered comes before a closed replica is deleted. Whoever does that must spare what begins with "diverged-".
func KeepUncovered(cfg Config, group Served) error {
	f := folder{cfg.FS, cfg.Dir}
	homes, names, err := f.members()
	for i, h := range homes {
		if i == len(homes)-1 && !group.holds(f, h.name(), cfg.Store.FileCache) {
			err = Detach(cfg)
		}
		names = append(names, h.name())
	}
	for _, name := range names {
		if err == nil {
			_, err = cfg.keepUnlessCovered(name, group)
		}
	}
	return err
}

// retryDamagedTicks separates the attempts to open a folder that no peer can replace.
const retryDamagedTicks = 5 * second

// retryNeededTicks does so where a peer has a copy, but cannot lead. They are rarer, since a recovery is refused during one.
const retryNeededTicks = 20 * second

var errIrreplaceable = errors.New("no peer has a copy to rebuild this replica from, so the folder that was set aside as damaged is tried again")

// checkReplaceable stops an empty replica if the folder that it has set aside is one that the group cannot do without. The fault may have passed.
func (r *Replica) checkReplaceable() {
	if r.log != nil || len(r.leftover) == 0 || r.ticks < retryDamagedTicks || r.incoming != nil || r.refusedOffer.clearing || r.isSuperseded() {
		return
	}
	h, _ := parseDamaged(slices.Max(r.leftover))
	mayHaveCopy := func(node NodeID) bool {
		report := r.doubt.reports[node]
		return node != r.cfg.Node && (report.Report == nil || report.Member != 0 && !findMember(r.newestTable, report.Member).GetLearner())
	}
	if !r.isRemoved(h.member) && (!slices.ContainsFunc(r.knownNodes(), mayHaveCopy) || r.ticks >= retryNeededTicks && r.newestTable != nil && r.tooFewToElect()) {
		r.Fail(errIrreplaceable)
	}
}

// tooFewToElect is true if this replica and the other empty ones leave the voters without a majority.
func (r *Replica) tooFewToElect() bool {
	lacksMajority := func(voters []uint64) bool {
		left := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
			report := r.doubt.reports[nodeOf(id)]
			return nodeOf(id) == r.cfg.Node || report.Report != nil && report.Member != id
		})
		return len(voters) > 0 && 2*len(left) <= len(voters)
	}
	table := confState(r.newestTable)
	return lacksMajority(table.Voters) || lacksMajority(table.VotersOutgoing)
}

// takeBack undoes the setting aside of the newest damaged folder.
func (r *Replica) takeBack() error {
	f, name := r.folder(), slices.Max(r.leftover)
	h, _ := parseDamaged(name)
	return durable.Rename(f.fs, f.path(name), f.path(h.name()))
}
