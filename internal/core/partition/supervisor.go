package partition

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/storage/witness"
)

// supervisor is the partition's view.Supervisor. It records how far each entry has come where the next process
// can read it, and refuses the items that an operator has named in the layout.
type supervisor struct {
	progress *witness.Progress
	refused  []*api.EntryItem

	// These are of the present entry: the numbers of its refused items, and whether a process has already died on it.
	numbers []uint32
	suspect bool
}

// refusals is what a partition's replica must know of the refused items.
func refusals(layout *api.Layout, partition uint32) replica.Refusals {
	of := func(p *api.Partition) (list []replica.Refusal) {
		for _, item := range p.GetRefused() {
			list = append(list, replica.Refusal{Index: item.Index, Serial: item.Serial, Silent: item.Silent})
		}
		return list
	}
	p := layout.Partition(partition)
	all := replica.Refusals{Own: of(p)}
	if p.GetParent() != 0 {
		all.Parents = of(layout.Partition(p.Parent))
	}
	return all
}

// Track has the partition record its progress in p, which outlives the process. Call it before the first Advance.
func (p *Partition) Track(progress *witness.Progress) {
	p.supervisor.progress = progress
	p.noteHistory()
}

func (s *supervisor) begin(term, index uint64) {
	s.numbers = s.numbers[:0]
	for _, item := range s.refused {
		if item.Term == term && item.Index == index {
			s.numbers = append(s.numbers, item.Number)
		}
	}
	s.suspect = s.progress.Begin(term, index)
	s.Enter(view.Item{})
}

func (s *supervisor) Enter(item view.Item) (refused bool) {
	if s.suspect { // A death in between leaves no description, and never another item's.
		text := item.String()
		s.progress.Describe("")
		defer s.progress.Describe(text)
	}
	s.progress.SetItem(uint32(item.Kind), item.Number)
	return slices.Contains(s.numbers, item.Number)
}

// noteHistory precedes each entry, which may end the process, and follows each Advance.
func (p *Partition) noteHistory() {
	p.supervisor.progress.NoteLives(p.Lives())
	if p.InDoubt() {
		p.supervisor.progress.ForgetBoot()
	}
}

// noteBoot waits until the replica serves, since only then does its log hold all that an earlier life may have applied.
func (p *Partition) noteBoot() {
	if progress := p.supervisor.progress; !progress.KnowsBoot() && p.Serving() {
		progress.NoteBoot(p.Status().LastIndex)
	}
}
