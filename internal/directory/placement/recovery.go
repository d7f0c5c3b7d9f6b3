package placement

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
)

// Recover finds the groups that have lost their majority, and the heir of each. If the wish is confirmed,
// it edits the layout to say so, version and all. It needs a status for every node, and the newest layout
// that any of them has. journal/design/lost-majority.md has the reasons.
func Recover(layout *api.Layout, statuses Statuses, wish *api.Recover) (*api.Recovery, *api.Error) {
	r := &round{survey: newSurvey(layout, statuses)}
	directory := r.groups[len(r.groups)-1]
	headless := !directory.hasQuorum(r.survey)
	if headless {
		if refusal := r.repeatDivisions(); refusal != nil {
			return nil, refusal
		}
	}
	s := newSurvey(layout, statuses)
	recovery, refusal := s.assess(headless)
	if refusal == nil {
		refusal = s.checkWish(recovery, wish)
	}
	if refusal != nil {
		return nil, refusal
	}
	if wish.Confirm {
		if headless {
			layout.LeapPastLost(wish.OperatorTimeMs)
			SuspendTokens(layout)
		} else {
			layout.Version++
		}
		layout.Recovered, layout.Configured, recovery.LayoutVersion = layout.Version, layout.Version, layout.Version
		s.bequeath(recovery.Groups)
		s.giveUp(wish.GiveUp, headless)
	}
	return recovery, nil
}

// repeatDivisions divides the partitions that the lost directory may have divided, since their logs may hold the fork.
// journal/bugs/K15-a-recovery-renumbers-splits.md shows that there are no others, and that the halves get the same ids.
func (r *round) repeatDivisions() *api.Error {
	for _, g := range r.groups {
		if g.Splitting {
			if n := g.unaware(); n != nil {
				return api.Errorf(api.Code_CODE_CONFLICT, "node %d has yet to save the layout in which %v is about to be split: "+
					"try again, or stop the node and give it up too if its disk has failed", n.Id, g)
			}
			r.divide(g)
		}
		for _, id := range g.Hosts() {
			if end := r.nodes[id].replica(g.Id).GetSlotEnd(); end != 0 && end < g.SlotEnd {
				return api.Errorf(api.Code_CODE_CONFLICT, "on node %d, %v has given slots %d-%d away in a split that no node's layout has: "+
					"bring back a node that knows of it, or restore a backup into a new cluster", id, g, end, g.SlotEnd-1)
			}
		}
	}
	return nil
}

// assess lists the stricken groups, and the silent nodes that would have to be given up. headless says that the directory is stricken.
func (s *survey) assess(headless bool) (*api.Recovery, *api.Error) {
	recovery, stricken := new(api.Recovery), map[uint32]*api.StrickenGroup{}
	// In the order of their ids, so that the old half of a split comes before the new.
	for _, g := range slices.SortedFunc(slices.Values(s.groups), func(a, b *group) int { return cmp.Compare(a.Id, b.Id) }) {
		if g.hasQuorum(s) || s.isBeingBorn(g) {
			continue
		}
		found, refusal := s.findHeir(g, stricken[g.Parent])
		if refusal != nil {
			return nil, refusal
		}
		stricken[g.Id], recovery.Groups = found, append(recovery.Groups, found)
	}
	if len(stricken) == 0 {
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "a majority of every group answers, so there is nothing to recover: "+
			"`keelson cluster status` says what a group waits for, and `keelson cluster vouch` ends a wait for a dead node")
	}
	for _, n := range s.layout.Nodes {
		// Without the directory, any silent node may have a newer layout than ours.
		needed := headless || slices.ContainsFunc(s.groups, func(g *group) bool { return stricken[g.Id] != nil && g.IsOn(n.Id) })
		if needed && !s.nodes[n.Id].answers() {
			recovery.Silent = append(recovery.Silent, n.Id)
		}
	}
	return recovery, nil
}

// hasQuorum tells whether a group can go on without a recovery. It is the one test of that, for the status, a vouch and a recovery.
//
// It judges by the newest table that any replica knows. A voter counts even while its disk is unproven. One whose disk is known
// to be old counts only if every voter is there, since nothing but their reports can bring it back. Those of an overtaken group never count.
func (g *group) hasQuorum(s *survey) bool {
	newest, counted, sound := g.countDisks(s)
	if lacksVoter(newest, counted) {
		counted = sound
	}
	return isQuorum(counted, newest) && !g.isOvertaken(s)
}

func isQuorum(present []uint64, table *api.Holding) bool {
	return isMajority(present, table.GetVoters()) && (len(table.OldVoters) == 0 || isMajority(present, table.OldVoters))
}

// countDisks gives the copy with the newest table, the members whose disks are there, and those of them that may be current.
func (g *group) countDisks(s *survey) (newest *api.Holding, present, sound []uint64) {
	for _, id := range g.Hosts() {
		if r := s.nodes[id].replica(g.Id); r.GetHolding() != nil {
			present = append(present, r.MemberId)
			if !r.Holding.Lost && !g.hasFenced(s, r) {
				sound = append(sound, r.MemberId)
			}
			if newest == nil || CompareTables(r.Holding, newest) > 0 {
				newest = r.Holding
			}
		}
	}
	return newest, present, sound
}

func lacksVoter(table *api.Holding, present []uint64) bool {
	absent := func(voter uint64) bool { return !slices.Contains(present, voter) }
	return slices.ContainsFunc(slices.Concat(table.GetVoters(), table.GetOldVoters()), absent)
}

// CompareTables puts the older first, as the replicas do. One that was given up may have the higher version.
func CompareTables(a, b *api.Holding) int {
	return cmp.Or(cmp.Compare(a.TableRecoveries, b.TableRecoveries), cmp.Compare(a.TableEra, b.TableEra), cmp.Compare(a.Table, b.Table))
}

// hasFenced tells whether a vouch has given up a replica's disk. The replica itself learns that only from a leader.
func (g *group) hasFenced(s *survey, r *api.ReplicaStatus) bool {
	fences := func(f *api.Fence) bool { return f.Member == r.MemberId && r.Holding.LastTerm < f.Below }
	return slices.ContainsFunc(g.Hosts(), func(id uint32) bool {
		peer := s.nodes[id].replica(g.Id).GetHolding()
		return peer.GetRecoveries() == r.Holding.Recoveries && slices.ContainsFunc(peer.GetFences(), fences)
	})
}

func isMajority(present, voters []uint64) bool {
	count := 0
	for _, id := range voters {
		if slices.Contains(present, id) {
			count++
		}
	}
	return 2*count > len(voters)
}

// isBeingBorn is true of the new half of a split while the old half is able to make it.
func (s *survey) isBeingBorn(g *group) bool {
	if g.Parent == 0 || g.OtherHalf != g.Parent {
		return false
	}
	parent := s.group(g.Parent)
	return parent.hasQuorum(s) && slices.ContainsFunc(parent.members, func(n *node) bool { return n.replica(parent.Id).GetSlotEnd() > g.Slot })
}

// findHeir is given the group that g was split from, if that is stricken too.
func (s *survey) findHeir(g *group, parent *api.StrickenGroup) (*api.StrickenGroup, *api.Error) {
	found := &api.StrickenGroup{Partition: g.Id}
	for _, id := range g.Hosts() {
		switch r := s.nodes[id].replica(g.Id); {
		case r.GetLeader() != 0:
			return nil, api.Errorf(api.Code_CODE_CONFLICT, "node %d says that node %d leads %v, so its majority may only be out of this node's reach: "+
				"mend the network, or try again if the nodes have only just failed", id, r.Leader, g)
		case r.GetRole() == "stopped":
			return nil, api.Errorf(api.Code_CODE_CONFLICT, "the replica of %v on node %d is not open, and may hold the most: "+
				"mend it, or stop the node and give it up too (%s)", g, id, r.Problem)
		case r.GetHolding().GetLastIndex() > 0:
			found.Survivors = append(found.Survivors, &api.Survivor{Node: id, Holding: r.Holding, Damaged: r.Damage != ""})
		}
	}
	// Damage only breaks a tie, and not once a recovery has named an heir, which may be just beginning to take writes.
	flaws := func(s *api.Survivor) int { return choose(s.Damaged && s.Holding.Recoveries >= g.Recoveries, 1, 0) }
	slices.SortStableFunc(found.Survivors, func(a, b *api.Survivor) int {
		return cmp.Or(compareHoldings(b.Holding, a.Holding), cmp.Compare(flaws(a), flaws(b)))
	})
	switch {
	case len(found.Survivors) > 0:
		found.Heir = found.Survivors[0].Node
	case g.Slot == api.DirectorySlot:
		found.Heir = s.layout.Nodes[slices.IndexFunc(s.layout.Nodes, func(n *api.Node) bool { return s.nodes[n.Id].answers() })].Id
	case g.Parent != 0 && parent != nil && s.nodes[parent.Heir].replica(g.Parent).GetSlotEnd() > g.Slot:
		found.Heir = parent.Heir
	case slices.ContainsFunc(g.members, func(n *node) bool { return n.answers() && n.replica(g.Id) == nil }):
		return nil, api.Errorf(api.Code_CODE_CONFLICT, "a replica of %v has yet to be opened, as just after a split: try again", g)
	default:
		return nil, api.Errorf(api.Code_CODE_NOT_FOUND, "no node that answers has a copy of %v, so the cluster cannot be recovered: "+
			"bring one of nodes %v back with its disk, or restore a backup into a new cluster; "+
			"`keelson cluster vouch --salvage` lets the partitions that wait for it go on", g, g.Hosts())
	}
	return found, nil
}

// compareHoldings puts the copy that has less first.
func compareHoldings(a, b *api.Holding) int {
	return cmp.Or(cmp.Compare(a.Recoveries, b.Recoveries), cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// dropsUnconfirmedSince is the first format whose builds obey Recover.drop_unconfirmed.
const dropsUnconfirmedSince = 9

// checkWish makes sure that the operator gives up every node that the recovery takes for gone, and none that answers.
func (s *survey) checkWish(recovery *api.Recovery, wish *api.Recover) *api.Error {
	for _, id := range wish.GiveUp {
		switch n := s.nodes[id]; {
		case n == nil && (id == 0 || !s.layout.Removed(id)): // one that is removed may be named again
			return api.Errorf(api.Code_CODE_NOT_FOUND, "the cluster has no node %d: see `keelson cluster status`", id)
		case n != nil && n.answers():
			return api.Errorf(api.Code_CODE_CONFLICT, "node %d answers, so it cannot be given up", id)
		}
	}
	for _, g := range recovery.Groups {
		if wish.DropUnconfirmed && s.nodes[g.Heir].status.Build.GetNewestFormat() < dropsUnconfirmedSince {
			return api.Errorf(api.Code_CODE_CONFLICT, "node %d is an heir, and its build would keep its unconfirmed entries: upgrade it first", g.Heir)
		}
	}
	for _, id := range recovery.Silent {
		if wish.Confirm && !slices.Contains(wish.GiveUp, id) {
			return api.Errorf(api.Code_CODE_CONFLICT, "node %d is silent, and may hold what the survivors lack: bring it back, or give it up too", id)
		}
	}
	return nil
}

// bequeath raises each group's count of recoveries above that of every copy, also of one that its parent may yet make.
func (s *survey) bequeath(stricken []*api.StrickenGroup) {
	for _, found := range stricken {
		g := s.group(found.Partition)
		if g.Parent != 0 {
			g.Recoveries = max(g.Recoveries, s.group(g.Parent).Recoveries)
		}
		if len(found.Survivors) > 0 {
			g.Recoveries = max(g.Recoveries, found.Survivors[0].Holding.Recoveries)
		}
		g.Recoveries++
		s.noteLeap(g, found)
		// The first wins a tie, should the command be repeated just as this heir begins to take writes.
		s.settleOn(g, append([]uint32{found.Heir}, without(g.Hosts(), found.Heir)...))
	}
}

// noteLeap records how far the heir's numbers will leap, for a later heir that misses this recovery. See ReachedMs.
func (s *survey) noteLeap(g *group, found *api.StrickenGroup) {
	if len(found.Survivors) > 0 {
		g.LeaptMs = max(g.LeaptMs, found.Survivors[0].Holding.ClockMs)
	} else if g.Parent != 0 { // It is yet to be forked from the parent's heir.
		g.LeaptMs = max(g.LeaptMs, s.group(g.Parent).LeaptMs)
	}
}

// giveUp takes nodes out of the cluster at once, so that no node which hears of it lets them near a group again.
func (s *survey) giveUp(gone []uint32, headless bool) {
	isGone := func(id uint32) bool { return slices.Contains(gone, id) }
	var keys []string
	for _, n := range s.layout.Nodes {
		if isGone(n.Id) {
			keys = append(keys, n.Keys...)
		}
	}
	s.removeNodes(func(n *api.Node) bool { return isGone(n.Id) })
	RevokeKeys(s.layout, keys)
	for _, g := range s.groups {
		// A group may have been told of a move that only the lost directory knew.
		if headless || slices.ContainsFunc(g.Hosts(), isGone) {
			s.settleOn(g, slices.DeleteFunc(g.Hosts(), isGone))
		}
	}
}

// settleOn keeps every copy that there is until the group is whole. The controller then sets its size right.
func (s *survey) settleOn(g *group, nodes []uint32) {
	g.Nodes, g.Arriving, g.Leaving, g.Placed = nodes, slices.Clone(nodes), nil, s.layout.Version
}
