package stream

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// group is a consumer group: one row, which knows its streams only by name, wherever they live.
//
// Nothing happens to it but in a member's sync or at the end of a lease, and a sync only ever gives streams to the member
// that sent it. A member with more than its share is told to release the rest, and owns them until
// it has, so no two live members ever read one stream. A position goes back only with a new epoch of its stream.
type group struct {
	viewpb.Group
}

// loadGroup leaves out the members whose leases have run out.
func loadGroup(tx *state.Tx, name string) *group {
	g := new(group)
	tx.Load(groupKey(tx, name), &g.Group)
	g.dismiss(func(m *viewpb.Group_Member) bool { return m.LeaseEndMs <= tx.Steady })
	return g
}

// SyncGroup saves a member's progress, renews its lease and tells it what to read.
func SyncGroup(tx *state.Tx, sync *api.SyncGroup) (*api.SyncGroupResult, *api.Error) {
	g := loadGroup(tx, sync.Group)
	result := new(api.SyncGroupResult)
	// The row is small beside what it costs to decode, search and share out its streams.
	tx.Spend((len(g.Streams) + len(g.Members) + len(sync.AddStreams)) * api.RowWorkBytes)
	g.add(sync.AddStreams)
	holding := make(map[*viewpb.Group_Stream]bool)
	for _, position := range sync.Holding {
		holding[g.advance(sync.Member, position)] = true
	}
	for _, position := range sync.Releasing {
		if s := g.advance(sync.Member, position); s != nil {
			s.Owner = ""
			delete(holding, s)
		}
	}
	if sync.Leave {
		g.dismiss(func(m *viewpb.Group_Member) bool { return m.Name == sync.Member })
	} else if sync.Stopping || !g.isStopping(sync.Member) {
		m := g.renew(sync.Member, tx.LeaseEnd(cmp.Or(sync.LeaseMs, api.DefaultGroupLease.Milliseconds())))
		if sync.Stopping {
			m.Stopping = true
			g.keepOnly(sync.Member, holding)
		} else {
			result.Assigned = g.assign(sync.Member, holding)
		}
	}
	if err := g.checkLimits(sync.Group); err != nil {
		return nil, err
	}
	g.save(tx, sync.Group)
	return result, nil
}

// save also asks for an entry at the first end of a lease. Queries go by the last entry's time, and an idle partition makes few.
func (g *group) save(tx *state.Tx, name string) {
	key, due := groupKey(tx, name), g.ScheduledMs
	for _, m := range g.Members {
		if end := tx.FromSteady(m.LeaseEndMs); due == 0 || end < due {
			due = end
		}
	}
	if len(g.Members) == 0 {
		due = 0
	}
	tx.Reschedule(state.Deadlines, key, g.ScheduledMs, due)
	g.ScheduledMs = due
	if len(g.Members)+len(g.Streams) == 0 {
		tx.Delete(key)
	} else {
		tx.Save(key, &g.Group)
	}
}

// GroupDue drops the members whose leases have run out.
func GroupDue(tx *state.Tx, key state.Key, at int64) int {
	parts := key.Parts()
	name := parts.Name()
	if g := loadGroup(tx, name); g.ScheduledMs == at {
		tx.Spend((len(g.Streams) + len(g.Members)) * api.RowWorkBytes)
		g.ScheduledMs = 0 // It is already off the agenda.
		g.save(tx, name)
	}
	return 1
}

// DescribeGroup lists a group's live members, and its streams with their positions.
func DescribeGroup(tx *state.Tx, q *api.DescribeGroup) *api.GroupInfo {
	g := loadGroup(tx, q.Group)
	info := &api.GroupInfo{Group: q.Group}
	for _, m := range g.Members {
		info.Members = append(info.Members, m.Name)
	}
	for _, s := range g.Streams {
		info.Streams = append(info.Streams, &api.GroupInfo_Stream{Stream: s.Name, Offset: s.Offset, Owner: s.Owner, Epoch: s.Epoch})
	}
	return info
}

func (g *group) add(streams []string) {
	for _, name := range streams {
		if i, ok := find(g.Streams, name); !ok {
			g.Streams = slices.Insert(g.Streams, i, &viewpb.Group_Stream{Name: name})
		}
	}
}

// advance saves a position and returns its stream, if the member owns it.
func (g *group) advance(member string, position *api.Position) *viewpb.Group_Stream {
	i, ok := find(g.Streams, position.Stream)
	if !ok || g.Streams[i].Owner != member {
		return nil
	}
	s := g.Streams[i]
	if position.GetEpoch() > s.Epoch {
		s.Epoch, s.Offset, s.Provenance = position.GetEpoch(), position.Offset, position.Provenance
	} else if (position.Epoch == nil || *position.Epoch == s.Epoch) && position.Offset > s.Offset {
		s.Offset, s.Provenance = position.Offset, position.Provenance
	}
	s.Begun = s.Begun || position.Begun
	return s
}

func (g *group) renew(member string, leaseEnd int64) *viewpb.Group_Member {
	i, ok := find(g.Members, member)
	if !ok {
		g.Members = slices.Insert(g.Members, i, &viewpb.Group_Member{Name: member})
	}
	g.Members[i].LeaseEndMs = max(g.Members[i].LeaseEndMs, leaseEnd)
	return g.Members[i]
}

// isStopping is true of a member that only a sync with stopping renews. Any other has come late, or from a new life under the same name.
func (g *group) isStopping(member string) bool {
	i, ok := find(g.Members, member)
	return ok && g.Members[i].Stopping
}

// keepOnly frees the streams of a stopping member that it has never begun to read.
func (g *group) keepOnly(member string, holding map[*viewpb.Group_Stream]bool) {
	for _, s := range g.Streams {
		if s.Owner == member && !holding[s] {
			s.Owner = ""
		}
	}
}

// dismiss removes members, and frees their streams.
func (g *group) dismiss(gone func(*viewpb.Group_Member) bool) {
	if !slices.ContainsFunc(g.Members, gone) {
		return
	}
	g.Members = slices.DeleteFunc(g.Members, gone)
	for _, s := range g.Streams {
		if _, ok := find(g.Members, s.Owner); !ok {
			s.Owner = ""
		}
	}
}

// assign brings a member towards its share. It is asked to release only streams that it says it
// holds, since it would never release one whose assignment it has missed.
func (g *group) assign(member string, holding map[*viewpb.Group_Stream]bool) (assigned []*api.Position) {
	excess := g.excess(member)
	for _, s := range g.Streams {
		if s.Owner == "" && excess < 0 {
			s.Owner = member
			excess++
		}
		if holding[s] && excess > 0 {
			excess--
		} else if s.Owner == member {
			assigned = append(assigned, &api.Position{Stream: s.Name, Offset: s.Offset, Begun: s.Begun, Epoch: new(s.Epoch), Provenance: s.Provenance})
		}
	}
	return assigned
}

// excess is how many streams a member owns above its share. Shares differ by at most one. The
// larger ones stay with those who own that many already, so that as few streams move as can be, and
// any others go to whoever asks first. Members that are stopping do not count, nor do the streams that they still hold.
func (g *group) excess(member string) int {
	owned := make(map[string]int, len(g.Members))
	for _, s := range g.Streams {
		owned[s.Owner]++
	}
	streams, members := len(g.Streams), len(g.Members)
	for _, m := range g.Members {
		if m.Stopping {
			streams, members = streams-owned[m.Name], members-1
		}
	}
	share := streams / members
	rank := 0
	for _, m := range g.Members {
		if !m.Stopping && owned[m.Name] > share && (owned[member] <= share || m.Name < member) {
			rank++
		}
	}
	if rank < streams%members {
		share++
	}
	return owned[member] - share
}

// checkLimits also makes sure that the group can be described in one answer, whoever owns what.
func (g *group) checkLimits(name string) *api.Error {
	const framing = 32
	size, longest := 0, 0
	for _, m := range g.Members {
		size += len(m.Name) + framing
		longest = max(longest, len(m.Name))
	}
	for _, s := range g.Streams {
		size += len(s.Name) + longest + framing
	}
	if len(g.Streams) > api.MaxGroupStreams || len(g.Members) > api.MaxGroupMembers || size > api.MaxPageBytes {
		return api.Errorf(api.Code_CODE_TOO_LARGE, "the group %q would have %d streams, %d members and %d bytes of names, "+
			"and the limits are %d, %d and %d: split it in two",
			name, len(g.Streams), len(g.Members), size, api.MaxGroupStreams, api.MaxGroupMembers, api.MaxPageBytes)
	}
	return nil
}

func find[T interface{ GetName() string }](sorted []T, name string) (int, bool) {
	return slices.BinarySearchFunc(sorted, name, func(t T, name string) int { return cmp.Compare(t.GetName(), name) })
}

func groupKey(tx *state.Tx, name string) state.Key {
	return tx.Key(Groups).Name(name).In(api.NameSlot(tx.Namespace, name))
}
