package witness

import (
	"math"
	"sync/atomic"
	"unsafe"
)

// Progress records what a replica is applying. An entry that exhausts memory or stack ends the process with
// no chance to say why, and would do so again at every start. Since Progress lives in shared memory, the next
// process can still see where the last one died. Recording takes no system call.
//
// One goroutine at a time may write to it. Current may be called from any.
type Progress struct {
	// index is 0 between entries.
	term, index, item atomic.Uint64

	// applied is the highest index that was applied whole since the machine booted.
	applied atomic.Uint64
	// No entry from this index on was applied before the machine booted. It is 0 until that is known.
	unappliedAtBoot atomic.Uint64

	// suspect is the entry on which the last deaths processes have died, all in a row.
	suspect, deaths uint64
	// description is of the present item, and is written only while the suspect is applied.
	description      [512]byte
	descriptionBytes int

	// lives comes last, since a page that an earlier release has left ends before it.
	lives atomic.Uint64
}

// Position is an item of an entry. Kind and Number are 0 outside of any item.
type Position struct {
	Term, Index  uint64
	Kind, Number uint32
}

// Begin starts an entry, and tells whether a process has already died on it.
func (p *Progress) Begin(term, index uint64) (suspect bool) {
	p.term.Store(term)
	p.item.Store(0)
	p.index.Store(index)
	return index == p.suspect
}

// SetItem moves on within the entry. An atomic store would wait for all of the last item's writes to reach the cache.
// A plain one of an aligned word is also seen whole, and outlives the process just the same.
//
//go:norace
func (p *Progress) SetItem(kind, number uint32) {
	*(*uint64)(unsafe.Pointer(&p.item)) = uint64(kind)<<32 | uint64(number)
}

// Describe keeps the start of a text about the present item.
func (p *Progress) Describe(text string) { p.descriptionBytes = copy(p.description[:], text) }

// End finishes the entry. It must be called before anybody is told of what the entry did.
func (p *Progress) End() {
	index := p.index.Load()
	if index > p.applied.Load() {
		p.applied.Store(index)
	}
	if index == p.suspect {
		p.Acquit()
	}
	p.index.Store(0)
}

// Abandon leaves an entry that has stopped the replica without ending the process, as a failed disk does.
func (p *Progress) Abandon() { p.index.Store(0) }

// Current is what is being applied. Its Index is 0 if nothing is.
func (p *Progress) Current() Position {
	item := p.item.Load()
	return Position{p.term.Load(), p.index.Load(), uint32(item >> 32), uint32(item)}
}

// CountDeath is called before a replica is opened. If the last process died within an entry, it returns
// where, and how many processes in a row have died on that entry. Otherwise deaths is 0.
func (p *Progress) CountDeath() (at Position, description string, deaths uint64) {
	at = p.Current()
	if at.Index == 0 {
		return at, "", 0
	}
	if at.Index != p.suspect {
		p.Acquit()
		p.suspect = at.Index
	}
	p.deaths++
	p.index.Store(0)
	return at, string(p.description[:p.descriptionBytes]), p.deaths
}

// Acquit forgets the deaths that have been counted.
func (p *Progress) Acquit() { p.suspect, p.deaths, p.descriptionBytes = 0, 0, 0 }

// KnowsBoot tells whether NoteBoot has been called since the machine booted.
func (p *Progress) KnowsBoot() bool { return p.unappliedAtBoot.Load() != 0 }

// NoteBoot records that nothing after an index was applied here before the machine booted.
func (p *Progress) NoteBoot(lastIndex uint64) { p.unappliedAtBoot.Store(lastIndex + 1) }

// ForgetBoot is for a replica in doubt, which may have applied anything on another machine.
func (p *Progress) ForgetBoot() { p.unappliedAtBoot.Store(0) }

// NoteLives keeps replica.Lives for a time when the replica is closed.
func (p *Progress) NoteLives(lives uint64) {
	if p.lives.Load() != lives {
		p.lives.Store(lives)
	}
}

// Lives is what NoteLives was last given.
func (p *Progress) Lives() uint64 { return p.lives.Load() }

// EverApplied bounds the highest index that this node has ever applied, unless it has since run on another machine. Its peers' Lives show that.
func (p *Progress) EverApplied() (atLeast, atMost uint64) {
	atLeast = p.applied.Load()
	if !p.KnowsBoot() {
		return atLeast, math.MaxUint64
	}
	return atLeast, max(atLeast, p.unappliedAtBoot.Load()-1)
}
