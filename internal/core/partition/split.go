package partition

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A split is decided in the directory, and carried out by whichever leader first sees that the
// layout has given some of its slots away. Until then it goes on serving them. See journal/design/splits.md.

// Slots are those that the state holds. A child has none until its first entry.
func (p *Partition) Slots() (from, end uint32) {
	if config := p.views.Config(); config.Partition == p.id {
		return config.Slot, config.SlotEnd
	}
	return 0, 0
}

// Sweeping tells whether the state still has rows of the other half of a split.
func (p *Partition) Sweeping() bool { return p.views.Sweeping() }

// WillFork tells whether this replica is yet to make the folder of a child that begins at a slot.
func (p *Partition) WillFork(slot uint32) bool {
	from, end := p.Slots()
	return p.Forking() || from <= slot && slot < end
}

// expectSplit follows each change of the layout or of the slots.
func (p *Partition) expectSplit() {
	p.ExpectFork(p.layout.Partition(p.id).GetSplitting() || p.owedSplit() != nil)
}

// owedSplit is the first split that the layout has and the log has not, or nil. Each takes the top
// of what is left, and its child may have been split again since.
func (p *Partition) owedSplit() *viewpb.Split {
	_, end := p.Slots()
	if end == 0 {
		return nil
	}
	owner := p.layout.Owner(end - 1)
	for owner != nil && owner.Parent != 0 && owner.Id != p.id {
		if owner.Parent == p.id {
			return &viewpb.Split{Partition: owner.Id, Slot: owner.Slot, SlotEnd: end}
		}
		owner = p.layout.Partition(owner.Parent)
	}
	return nil
}

// foundingSlots are a first partition's own, and those of all that have come from it.
func foundingSlots(layout *api.Layout, first *api.Partition) (from, end uint32) {
	end = first.SlotEnd
	for next := layout.Owner(end); next.GetParent() != 0; next = layout.Owner(end) {
		end = next.SlotEnd
	}
	return first.Slot, end
}

// splitEntry makes the entry of an owed split, unless one is on its way.
func (l *leader) splitEntry() *batch {
	split := l.owedSplit()
	if split == nil || slices.ContainsFunc(l.inFlight, func(b *batch) bool { return b.splits }) {
		return nil
	}
	b := &batch{entry: &viewpb.Entry{Split: split}, splits: true, proposedAt: l.host.Mono()}
	if !l.livesElsewhere(l.layout.Partition(split.Partition)) {
		b.child = split.Partition
	}
	return b
}

// livesElsewhere is true of a child that this group has founded in entries that it has lost, and that has since moved to a node
// outside the group. To found it again would make a rival of it. But one that a recovery has made anew may need the fork as its heir.
func (l *leader) livesElsewhere(child *api.Partition) bool {
	if child.OtherHalf == l.id || child.Recoveries > l.layout.Partition(l.id).Recoveries {
		return false
	}
	members := l.Status().Members
	return slices.ContainsFunc(child.Hosts(), func(node uint32) bool {
		return !slices.ContainsFunc(members, func(m replica.Member) bool { return m.Node == node && !m.Learner })
	})
}

// afterSplit ends every wait, since what it is for may now happen in the other half.
func (p *Partition) afterSplit() {
	p.rate = rate{}
	p.reads.wakeAll()
	if l := p.leader; l != nil {
		for _, r := range l.polls.takeAny(every) {
			l.enqueue(r)
		}
		// The other half may take a cancel, of which a reply that is held back here would know nothing.
		for _, r := range l.remoteSteps.takeAny(every) {
			l.release(r, nil)
		}
	}
}

// followSplit keeps the work going by which the other half leaves the state, and gives the next entry its results.
func (l *leader) followSplit(b *batch) {
	if !l.views.Sweeping() {
		return
	}
	var work func() error
	if !l.scouting {
		work, b.entry.SweepTo = l.views.Scout()
		l.besideLoop(work, &l.scouting)
	}
	if !l.recounting && !slices.ContainsFunc(l.inFlight, func(b *batch) bool { return b.deducts }) {
		work, b.entry.Deductions = l.views.Recount()
		l.besideLoop(work, &l.recounting)
		b.deducts = b.entry.Deductions != nil
	}
}

func (p *Partition) besideLoop(work func() error, running *bool) {
	if work == nil {
		return
	}
	var err error
	views := p.views
	*running = true
	p.host.Go(func() { err = work() }, func() {
		if *running = false; err != nil && p.views == views {
			p.Fail(err)
		}
	})
}
