package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// searchBytes is about how much of the log one read of the search takes.
const searchBytes = 2 << 20

// tableSearch finds the tables of members among the committed entries that have yet to be applied, and reads each entry at most once.
// To apply those may take minutes, and neither a roll call nor a campaign needs more of them than their tables.
// journal/design/old-disks.md has the proof that rests on it.
type tableSearch struct {
	// The replica has heard of every table up to searched. lastFound is the index of the last that the search has met.
	searched, lastFound uint64
	// wanted is true until the search has caught up with the commit index, or a read has failed.
	wanted, reading bool
	// standing is true within a call in which Raft may begin a campaign.
	standing bool
}

// tablesKnownTo is an index up to which the log has no table that is newer than newestTable.
func (r *Replica) tablesKnownTo() uint64 { return max(r.tables.searched, r.applied.index) }

// searchTables goes only as far as the disk has the log, as applying does with a table (mayApplyEntry).
func (r *Replica) searchTables() {
	s := &r.tables
	for s.wanted && !s.reading && r.raft != nil && r.err == nil {
		first, last := r.tablesKnownTo()+1, min(r.commit, r.writer.durable())
		switch {
		case first > last:
			s.wanted = false
		case r.log.InMemory(first):
			entries, _ := r.log.Entries(first, last+1, maxApplyBytes) // They are in range.
			r.findTables(entries)
		default:
			r.searchDisk(first, last)
		}
	}
}

func (r *Replica) searchDisk(first, last uint64) {
	log, read := r.log, r.log.ReadLater(first, last, searchBytes)
	r.tables.reading = true
	var entries []*raftpb.Entry
	r.background(func() error {
		entries, _ = read() // They may have been dropped meanwhile. If they are damaged, applying finds that.
		return nil
	}, func() {
		if r.tables.reading = false; r.log == log {
			r.findTables(entries)
		}
	})
}

// findTables stops before a table that it cannot read, which is left to applying.
func (r *Replica) findTables(entries []*raftpb.Entry) {
	s := &r.tables
	s.wanted = len(entries) > 0
	for _, e := range entries {
		if e.GetIndex() != r.tablesKnownTo()+1 {
			continue
		}
		if e.GetType() == raftpb.EntryConfChangeV2 {
			entry, err := ReadEntry(e)
			if err != nil || entry.Members == nil || entry.Format > r.cfg.Knows {
				s.wanted = false
				return
			}
			entry.Members.At, s.lastFound = position{e.GetTerm(), e.GetIndex()}.proto(), e.GetIndex()
			r.hearOf(entry.Members)
		}
		s.searched = e.GetIndex()
	}
}

// mayStand makes a call in which Raft may begin a campaign. Unless it leads, it reads entries there only to look for a table that is not applied.
func (r *Replica) mayStand(call func()) {
	r.tables.standing = r.raft.BasicStatus().RaftState != raft.StateLeader
	call()
	r.tables.standing = false
}

// Raft's look before a campaign asks only for an entry's type.
var (
	standInForTable = &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum()}
	standInForOther = &raftpb.Entry{}
)

// entriesBeforeCampaign answers that look from the search. Raft would read all of a laggard's log on the loop, at each time-out.
// Where much is still to be searched there may be a table, so that campaign is left out.
func (r *Replica) entriesBeforeCampaign(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	s := &r.tables
	s.wanted = true
	switch {
	case lo <= s.lastFound:
	case lo > r.applied.index && lo <= s.searched:
		return slices.Repeat([]*raftpb.Entry{standInForOther}, int(min(hi, s.searched+1)-lo)), nil
	case lo <= r.applied.index:
		return r.log.Entries(lo, min(hi, r.applied.index+1), maxSize)
	case r.log.InMemory(lo) || r.log.BytesAfter(lo-1)-r.log.BytesAfter(hi-1) <= behindBytes:
		return r.log.Entries(lo, hi, maxSize)
	}
	return []*raftpb.Entry{standInForTable}, nil
}
