package placement

import (
	"cmp"
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
)

// maxRefused bounds a partition's list of refused items. A replica needs one only until its state is flushed past the entry.
const maxRefused = 256

// Refuse adds to a partition the item on which its quarantined replicas have died, and returns their quarantine.
// The statuses must have been taken under this very layout, so that no replica has been reopened since.
//
// Refusing changes what a committed entry does. That loses nothing if no replica has ever applied the entry, since only
// then can anybody have heard of it, or of a later one. So every replica must show that, and be unable to apply it now.
func Refuse(layout *api.Layout, statuses Statuses, wish *api.Refuse) (*api.Quarantine, *api.Error) {
	p, err := reopenable(layout, wish.Partition)
	if err != nil {
		return nil, err
	}
	if p.Slot == api.DirectorySlot { // It could take the order only once it had opened again by itself, and had applied the entry.
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "the directory cannot refuse an entry of its own: restart its nodes with a build that has the bug fixed")
	}
	s := newSurvey(layout, statuses)
	q, err := s.findQuarantine(p, wish.Index)
	if err != nil {
		return nil, err
	}
	risk, err := s.checkUnapplied(p, q.Item.Index)
	if err != nil {
		return nil, err
	}
	switch q.Item.Kind {
	case api.EntryItem_KIND_NONE:
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "the replicas died outside of any command, so there is nothing to refuse: "+
			"restart them with a build that has the bug fixed, and run `keelson cluster reopen %d`", p.Id)
	case api.EntryItem_KIND_MESSAGE, api.EntryItem_KIND_DUE_ROW:
		risk = fmt.Sprintf("the replicas died in %s, which an earlier entry had promised, and which would be dropped", q.Description)
	case api.EntryItem_KIND_SENT_WRITE:
		risk = fmt.Sprintf("the replicas died in %s, whose step is recorded as done, and which would become a dead letter", q.Description)
	}
	silent := slices.DeleteFunc(slices.Clone(p.Hosts()), func(id uint32) bool { return s.nodes[id].replica(p.Id).GetEverApplied() != nil })
	if mayBeMajority(silent, p.Nodes) || mayBeMajority(silent, slices.DeleteFunc(slices.Clone(p.Hosts()), func(id uint32) bool { return slices.Contains(p.Arriving, id) })) {
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "nodes %v do not say whether they have applied entry %d, and the others are no majority of partition %d, "+
			"so those nodes could go on without the refusal: bring one back, or see `keelson cluster recover`", silent, q.Item.Index, p.Id)
	}
	if risk != "" && !wish.Force {
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "%s: a fixed build and `keelson cluster reopen %d` lose nothing, and --force accepts the risk", risk, p.Id)
	}
	addRefusal(p, q.Item, silent)
	return q, nil
}

// mayBeMajority is true if the voters have no majority without the silent nodes.
func mayBeMajority(silent, voters []uint32) bool {
	others := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool { return slices.Contains(silent, id) })
	return len(voters) > 0 && 2*len(others) <= len(voters)
}

// addRefusal drops the same entry's refusals of later items, since this one can renumber those. No replica
// has applied the entry, so that is safe, and if such an item still kills, it is named again.
func addRefusal(p *api.Partition, item *api.EntryItem, silent []uint32) {
	sameEntry := func(other *api.EntryItem) bool { return other.Term == item.Term && other.Index == item.Index }
	if slices.ContainsFunc(p.Refused, func(other *api.EntryItem) bool { return sameEntry(other) && other.Number == item.Number }) {
		return
	}
	added := &api.EntryItem{Term: item.Term, Index: item.Index, Kind: item.Kind, Number: item.Number, Serial: 1, Silent: silent}
	if len(p.Refused) > 0 {
		added.Serial += p.Refused[len(p.Refused)-1].Serial
	}
	kept := slices.DeleteFunc(slices.Clone(p.Refused), func(other *api.EntryItem) bool { return sameEntry(other) && other.Number > item.Number })
	p.Refused = append(kept[max(len(kept)+1-maxRefused, 0):], added)
}

// Reopen ends the quarantine of all of a partition's replicas.
func Reopen(layout *api.Layout, partition uint32) *api.Error {
	p, err := reopenable(layout, partition)
	if err == nil {
		p.Reopenings++
	}
	return err
}

func reopenable(layout *api.Layout, partition uint32) (*api.Partition, *api.Error) {
	p := layout.Partition(partition)
	if p == nil {
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "the cluster has no partition %d: see `keelson cluster status`", partition)
	}
	return p, nil
}

// findQuarantine returns the quarantine of a replica that has died on this entry. If the entry uses up memory little
// by little, they may name different items. It then takes the earliest, since refusing one can renumber those after it.
func (s *survey) findQuarantine(p *api.Partition, index uint64) (*api.Quarantine, *api.Error) {
	var found []*api.Quarantine
	for _, id := range p.Hosts() {
		if q := s.nodes[id].replica(p.Id).GetQuarantine(); q.GetItem().GetIndex() == index && q.GetReopenings() == p.Reopenings {
			found = append(found, q)
		}
	}
	if index == 0 || len(found) == 0 {
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "no replica of partition %d is quarantined for entry %d: see `keelson cluster status`", p.Id, index)
	}
	return slices.MinFunc(found, func(a, b *api.Quarantine) int { return cmp.Compare(a.Item.Number, b.Item.Number) }), nil
}

// checkUnapplied fails if a replica has applied the entry, or may be about to. It returns a risk if that cannot be known of one.
func (s *survey) checkUnapplied(p *api.Partition, index uint64) (risk string, err *api.Error) {
	var lives uint64
	for _, id := range p.Hosts() {
		lives = max(lives, s.nodes[id].replica(p.Id).GetEverApplied().GetLives())
	}
	for _, id := range p.Hosts() {
		switch r := s.nodes[id].replica(p.Id); {
		case r.GetEverApplied() == nil:
			risk = fmt.Sprintf("node %d does not say whether it has applied entry %d, and may have acknowledged it", id, index)
		case r.EverApplied.AtLeast >= index:
			return "", api.Errorf(api.Code_CODE_CONFLICT, "node %d has applied entry %d, so clients may have heard of it, and it cannot be refused: "+
				"give the quarantined replicas more memory or a fixed build, and run `keelson cluster reopen %d`", id, index, p.Id)
		case r.Quarantine == nil && (r.Leader != 0 || r.CommitIndex >= index),
			r.Quarantine != nil && r.Quarantine.Reopenings < p.Reopenings:
			return "", api.Errorf(api.Code_CODE_UNAVAILABLE, "node %d may be about to apply entry %d: try again in a moment", id, index)
		case r.EverApplied.AtMost >= index:
			risk = fmt.Sprintf("node %d has rebooted, has moved or has only just been given its replica, and cannot show that it never applied entry %d", id, index)
		case r.EverApplied.Lives < lives:
			risk = fmt.Sprintf("node %d has an old folder: it may have run on another machine since, and applied entry %d there", id, index)
		}
	}
	// A majority that is open could elect a leader at any moment.
	if s.group(p.Id).hasQuorum(s) {
		return "", api.Errorf(api.Code_CODE_UNAVAILABLE, "most replicas of partition %d are open, and may yet apply entry %d: try again in a moment", p.Id, index)
	}
	return risk, nil
}
