package placement

import (
	"slices"

	"keelson.dev/keelson/api"
)

// A step in a log's unconfirmed entries may have been refused by a later leader, and then done at another site.
// Only its home has heard of that. So such entries are kept only once enough of home's replicas have denied it.

// homesOf lists the other partitions that may have a run with a step in a copy's unconfirmed entries.
func homesOf(layout *api.Layout, partition uint32, h *api.Holding) []uint32 {
	if h.Unconfirmed == 0 {
		return nil
	}
	homes := possibleHomes(layout, partition)
	if h.Tail == nil {
		return homes
	}
	owners := map[uint32]bool{}
	for _, slot := range h.Tail.HomeSlots {
		owners[layout.Owner(slot).GetId()] = true
	}
	return slices.DeleteFunc(homes, func(id uint32) bool { return !owners[id] })
}

// possibleHomes is homesOf for entries that nobody has seen. The directory takes no steps.
func possibleHomes(layout *api.Layout, partition uint32) (homes []uint32) {
	if layout.Partition(partition).GetSlot() == api.DirectorySlot {
		return nil
	}
	for _, p := range layout.DataPartitions() {
		if p.Id != partition {
			homes = append(homes, p.Id)
		}
	}
	return homes
}

// Denials has the nodes that know of no later leader, each with the partitions whose replicas it could not ask.
type Denials map[uint32][]uint32

// SilentHomes lists those of a log's Homes that may have heard of a later leader on replicas which have not answered.
// Replicas answer without a leader, so no two groups wait for each other.
func (end LogEnd) SilentHomes(layout *api.Layout, statuses Statuses, denials Denials) []uint32 {
	return denials.SilentAmong(layout, statuses)(end.Homes)
}

// SilentAmong is SilentHomes for the homes of many logs.
func (denials Denials) SilentAmong(layout *api.Layout, statuses Statuses) func(homes []uint32) []uint32 {
	var s *survey
	return func(homes []uint32) []uint32 {
		if len(homes) == 0 {
			return nil
		}
		if s == nil {
			s = newSurvey(layout, denials.narrow(statuses))
		}
		return slices.DeleteFunc(slices.Clone(homes), func(id uint32) bool { return s.hasDenied(s.group(id)) })
	}
}

// narrow gives statuses in which a node that has not denied is silent, and such a replica is stopped.
func (denials Denials) narrow(statuses Statuses) Statuses {
	narrowed := Statuses{}
	for id, status := range statuses {
		unasked, denies := denials[id]
		if !denies || status.Error != "" {
			continue
		}
		narrowed[id] = new(api.NodeStatus)
		for _, r := range status.Replicas {
			if slices.Contains(unasked, r.Partition) {
				r = &api.ReplicaStatus{Partition: r.Partition, Role: "stopped"}
			}
			narrowed[id].Replicas = append(narrowed[id].Replicas, r)
		}
	}
	return narrowed
}

// hasDenied needs a survey of narrowed statuses. It asks for the same majority as a recovery does, so a home that cannot answer can be recovered.
func (s *survey) hasDenied(home *group) bool {
	if home.hasQuorum(s) || s.isBeingBorn(home) && s.oldHalfDenies(home) {
		return true
	}
	// A group that is being recovered has no voters, but nobody is left to wait for once all of its hosts have answered.
	return !slices.ContainsFunc(home.Hosts(), func(id uint32) bool {
		r := s.nodes[id].replica(home.Id)
		if r == nil && home.Parent != 0 { // It has yet to be split off.
			r = s.nodes[id].replica(home.Parent)
		}
		return r == nil || r.Role == "stopped"
	})
}

// oldHalfDenies is for a home that is being split off. The old half answers for it on the nodes that have yet to make it, but not
// beside a copy that cannot answer, which may long have run. A majority must do, since the rest may be made only after an election.
func (s *survey) oldHalfDenies(home *group) bool {
	var unasked []uint64
	for _, id := range home.Hosts() {
		if r := s.nodes[id].replica(home.Id); r != nil && (r.Holding == nil || r.Holding.Lost) {
			unasked = append(unasked, s.nodes[id].replica(home.Parent).GetMemberId())
		}
	}
	table, _, sound := s.group(home.Parent).countDisks(s)
	return len(unasked) == 0 || isQuorum(slices.DeleteFunc(sound, func(member uint64) bool { return slices.Contains(unasked, member) }), table)
}

// CheckSalvage lets an operator do without silent homes only if no recovery can make them answer.
func CheckSalvage(layout *api.Layout, statuses Statuses) *api.Error {
	if _, refusal := newSurvey(layout, statuses).assess(false); refusal.GetCode() == api.Code_CODE_NOT_FOUND {
		return nil
	}
	return api.Errorf(api.Code_CODE_CONFLICT, "a salvage is only for a cluster that has no copy left of some partition: see `keelson cluster recover`")
}
