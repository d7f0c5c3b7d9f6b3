package state

import (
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

// BeginPacedPhase is BeginPhase for work that may write far more than the leader has foreseen.
func (tx *Tx) BeginPacedPhase() {
	if tx.BeginPhase(); !tx.Bears(api.NoShortage) {
		tx.meter.phaseFrom -= PhaseWork - shortPhaseWork
	}
}

// RunDeadlines is RunDue for Deadlines. In a total shortage it handles only the rows of the tables that go on, and leaves the others in place.
func (tx *Tx) RunDeadlines(budget int, goesOn func(Table) bool, handle Due) {
	passed := &tx.head.PassedDeadlinesMs
	if tx.Bears(api.SevereShortage) {
		*passed = 0
		tx.RunDue(Deadlines, budget, handle)
		return
	}
	if *passed == 0 {
		*passed = tx.head.DeadlinesFromMs
		for _, late := range tx.head.LateFlows {
			*passed = min(*passed, late.FromMs)
		}
	}
	tx.BeginPacedPhase()
	var due []Place
	due, *passed = tx.passDeadlines(*passed, budget, goesOn)
	tx.handleDue(Deadlines, due, passed, budget, handle)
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

// NextHeldDeadline is a time before which none is due of the deadlines that NextDeadlineTurn leaves out, and 0 if it leaves out none.
func (tx *Tx) NextHeldDeadline() int64 {
	if next := tx.nextDeadline(); next < tx.head.PassedDeadlinesMs {
		return max(next, 1)
	}
	return 0
}
