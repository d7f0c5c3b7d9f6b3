package state

import (
	"math"

	"keelson.dev/keelson/api"
)

// On nearly full disks the leader decides what goes into the log, and is told how many bytes each entry has written.
// Deadlines come without being asked for, so the entry says how bad the shortage is, and this file holds them back.

const (
	// shortPhaseWork takes the place of PhaseWork where a few bytes of log can write many more.
	shortPhaseWork = 256 << 10
	// While deadlines are held back, an entry looks at about passedPerEntry of them.
	passedPerEntry = 2048
)

// Bears tells whether the present entry may do work that bears some shortage. Before format 14 it does all that is due.
func (tx *Tx) Bears(worst api.Shortage) bool { return tx.Shortage <= worst || !tx.HasFormat(14) }

// Written counts the bytes of all rows that have been written, like Work.
func (tx *Tx) Written() int { return tx.meter.written }

// NoteFreed counts the bytes of a job that is gone. Its pop has kept them in a reply for a while, and need not have waited for that.
func (tx *Tx) NoteFreed(bytes int) { tx.meter.freed += bytes }

// Freed is the sum of all NoteFreed.
func (tx *Tx) Freed() int { return tx.meter.freed }

// BeginPacedPhase is BeginPhase for work that may write far more than the leader has foreseen.
func (tx *Tx) BeginPacedPhase() {
	if tx.BeginPhase(); !tx.Bears(api.NoShortage) {
		tx.meter.phaseFrom -= PhaseWork - shortPhaseWork
	}
}

// RunDeadlines is RunDue for Deadlines. In a total shortage it handles only the rows of the tables that go on, and while the pace allows
// of those that go on in turn. It leaves the others in place.
func (tx *Tx) RunDeadlines(budget int, goesOn, goesOnInTurn func(Table) bool, handle Due) {
	head := &tx.head
	if tx.Bears(api.SevereShortage) {
		head.PassedDeadlinesMs, head.PassedPacedDeadlinesMs = 0, 0
		tx.RunDue(Deadlines, budget, handle)
		return
	}
	if head.PassedDeadlinesMs == 0 {
		start := head.DeadlinesFromMs
		for _, late := range head.LateFlows {
			start = min(start, late.FromMs)
		}
		head.PassedDeadlinesMs, head.PassedPacedDeadlinesMs = start, start
	}
	run := func(passed *int64, wanted func(Table) bool) {
		var due []Place
		due, *passed = tx.passDeadlines(*passed, budget, wanted)
		tx.handleDue(Deadlines, due, passed, budget, handle)
	}
	tx.BeginPacedPhase()
	run(&head.PassedDeadlinesMs, goesOn)
	if tx.Bears(api.TotalShortage) {
		run(&head.PassedPacedDeadlinesMs, goesOnInTurn)
	}
}

// passDeadlines is collectDue for the rows of some tables. It steps over whole flows, each of which is of one table.
func (tx *Tx) passDeadlines(start int64, limit int, wanted func(Table) bool) (due []Place, next int64) {
	s, from, to := tx.agenda(Deadlines), timePlace(start), timePlace(tx.Now+lookAheadMs(tx.gapMs))
	tx.agendas.due.reset()
	for c, passed := s.seek(&from, &to), 0; c.row != nil; {
		switch at := c.row.time(); {
		case passed >= passedPerEntry && at > start:
			return due, at
		case !wanted(c.row.Rest.Table()):
			beyond := afterFlow(at, c.row.flow())
			c, passed = s.seek(&beyond, &to), passed+1
		case at > tx.Now || len(due) == limit:
			return due, at
		default:
			due = tx.agendas.due.add(c.row.Place)
			c.next(&to)
		}
	}
	return due, to.time()
}

// NextDeadlineTurn is NextDue for Deadlines, without those that are held back.
func (tx *Tx) NextDeadlineTurn() int64 { return max(tx.nextDeadline(), tx.head.PassedDeadlinesMs) }

// NextHeldDeadline is a time before which none is due that NextDeadlineTurn leaves out, and that an entry would handle in some shortage.
func (tx *Tx) NextHeldDeadline(in api.Shortage) (at int64, held bool) {
	switch held = tx.head.PassedDeadlinesMs != 0; {
	case held && in < api.TotalShortage:
		return tx.nextDeadline(), held
	case held && in == api.TotalShortage:
		return tx.head.PassedPacedDeadlinesMs, held
	}
	return math.MaxInt64, held
}
