package state

import (
	"bytes"
	"math"
)

// An agenda is an index of rows by the time at which they need attention. A deadline gets no log
// entry of its own: every entry handles a capped share of whatever is due, so a great many at once
// are a backlog between live commands and not a flood.
//
// There are four. Deadlines holds what somebody waits for: timers, delays and jobs' leases. LeaseEnds
// holds workers' leases, which must not wait behind a wave of those. The other two hold clean-up, which may
// be late, and must never stand in front of a timer. Their times are on the aging clock, and not in log time.
// Chores wait for the RetentionClock. LocalChores do not, so they are only for what no setting of the cluster could keep.
// Deadlines are divided into flows that take turns: see flow.go. The others are handled in the order of their times.
//
// Each agenda is one sequence. A place in it has a time, the flow if it is a deadline, and the key of a row.
var _ = [...]Table{Sequenced(Deadlines, 2), Sequenced(LeaseEnds, 1), Sequenced(Chores, 1), Sequenced(LocalChores, 1)}

func (tx *Tx) agenda(agenda Table) *Sequence { return tx.Sequence(Key{byte(agenda)}) }

func timePlace(at int64) Place { return Place{Major: uint64(at)} }

func (p *Place) time() int64 { return int64(p.Major) }
func (p *Place) flow() Flow  { return Flow(p.Minor) }

// Due handles a row whose time has come, in that row's namespace. The row is already off the agenda, and its key is valid until the next Enter.
// Handling another row may have moved or removed it since, so the handler compares at with the
// time that the row itself remembers. It touches at most about StepRows rows, or fewer if ShouldYield says so,
// schedules itself again if there is more to do, and returns how many it touched. Batch helps with that.
type Due func(tx *Tx, row Key, at int64) (rows int)

// StepRows bounds the work of one call of a Due.
const StepRows = 128

// Reschedule moves a row on an agenda. A time of 0 means that it is not on it.
// A deadline is put in the one flow of its row's table and namespace.
func (tx *Tx) Reschedule(agenda Table, row Key, from, to int64) {
	if from == to {
		return
	}
	if agenda == Deadlines {
		tx.RescheduleIn(tx.flowOf(row), row, from, to)
		return
	}
	if from != 0 {
		tx.agenda(agenda).Delete(Place{Major: uint64(from), Rest: row})
	}
	if to != 0 {
		tx.agenda(agenda).Insert(Place{Major: uint64(to), Rest: row}, nil)
		start := tx.agendaStart(agenda)
		*start = min(*start, to)
	}
}

func (tx *Tx) flowOf(row Key) Flow {
	return tx.Within(tx.Within(Flow(row.Table()), tx.namespaceOf(row)), "")
}

// HasDeadline tells whether Reschedule has given a row this time, which has yet to be handled.
func (tx *Tx) HasDeadline(row Key, at int64) bool {
	_, found := tx.agenda(Deadlines).Get(Place{uint64(at), uint64(tx.flowOf(row)), row})
	return found
}

// namespaceOf is Key.Namespace, but allocates only if that differs from the last one.
func (tx *Tx) namespaceOf(row Key) string {
	if name := row[1:bytes.IndexByte(row, 0)]; string(name) != tx.agendas.namespace {
		tx.agendas.namespace = string(name)
	}
	return tx.agendas.namespace
}

// agendaStart is where an agenda's scan begins, so that it never walks over the rows it has deleted.
func (tx *Tx) agendaStart(agenda Table) *int64 {
	switch agenda {
	case Deadlines:
		return &tx.head.DeadlinesFromMs
	case LeaseEnds:
		return &tx.head.LeaseEndsFromMs
	case LocalChores:
		return &tx.head.LocalChoresFromMs
	}
	return &tx.head.ChoresFromMs
}

// agendaNow reads an agenda's clock.
func (tx *Tx) agendaNow(agenda Table) int64 {
	switch agenda {
	case Chores:
		return tx.RetentionClock()
	case LocalChores:
		return tx.Aging()
	}
	return tx.Now
}

// NextDue is a log time before which nothing on the agenda is due.
func (tx *Tx) NextDue(agenda Table) int64 {
	switch agenda {
	case Deadlines:
		return tx.nextDeadline()
	case Chores, LocalChores: // Chores also wait until the settings are known to have been current at that time.
		return *tx.agendaStart(agenda) + (tx.Now - tx.Aging())
	}
	return *tx.agendaStart(agenda)
}

// OverdueMs is for how long the first row of an agenda has been due.
func (tx *Tx) OverdueMs(agenda Table) int64 {
	overdue := max(tx.Now-tx.NextDue(agenda), 0)
	if agenda != Chores || overdue == 0 {
		return overdue
	}
	// While the RetentionClock stands still, so does the start of the scan, whether or not a row lies there.
	from, to := timePlace(tx.head.ChoresFromMs), timePlace(tx.Aging())
	if first := tx.agenda(Chores).seek(&from, &to).row; first != nil {
		return tx.Aging() - first.time()
	}
	return 0
}

// RunDue handles due rows, oldest first, until they have touched budget rows. It is one phase of the entry.
func (tx *Tx) RunDue(agenda Table, budget int, handle Due) {
	if agenda == Deadlines {
		tx.BeginPacedPhase()
		tx.runFlows(budget, handle)
	} else {
		tx.BeginPhase()
		tx.runInOrder(agenda, budget, handle)
	}
	if tx.Cold() {
		tx.wantDue(agenda)
	}
}

func (tx *Tx) runInOrder(agenda Table, budget int, handle Due) {
	start := tx.agendaStart(agenda)
	// A row with more to do schedules itself for now, and so comes again while the budget lasts.
	for budget > 0 && !tx.PhaseSpent() && *start <= tx.agendaNow(agenda) {
		var due []Place
		due, *start = tx.collectDue(agenda, budget)
		rows, _ := tx.handleDue(agenda, due, start, budget, handle)
		budget -= rows
	}
}

// handleDue takes places off their agenda and handles their rows, while the budget lasts. It returns how many
// rows were touched and the places that it has left, and moves start back to the first of those.
func (tx *Tx) handleDue(agenda Table, due []Place, start *int64, budget int, handle Due) (rows int, left []Place) {
	for i, place := range due {
		at, row := place.time(), place.Rest
		if rows >= budget || tx.PhaseSpent() {
			*start = min(*start, at)
			return rows, due[i:]
		}
		tx.Enter(tx.namespaceOf(row))
		tx.agenda(agenda).Delete(place)
		rows++
		if !tx.foreign(row) {
			rows += max(handle(tx, row, at)-1, 0)
		}
	}
	return rows, nil
}

// The search for the next due row has a horizon, or it would walk over all the deleted rows of the
// future, such as the timers that lost to a signal. A busy partition has many of those, and looks
// only a little way ahead. An idle one looks far, since each look costs it an entry.
const (
	minLookAheadMs = 250
	maxLookAheadMs = 10_000
	// lookAheadGaps is the horizon in between, in times the gap since the last entry.
	lookAheadGaps = maxLookAheadMs / minLookAheadMs
	// Once the looks are all that it logs, they grow further apart by this factor, up to an hour.
	idleLookAheadGaps = 8
	idleLookAheadMs   = 3_600_000
)

func lookAheadMs(gapMs int64) int64 {
	busy := max(min(gapMs, minLookAheadMs)*lookAheadGaps, minLookAheadMs)
	idle := min(gapMs*idleLookAheadGaps, idleLookAheadMs)
	return max(busy, idle)
}

// collectDue copies up to limit of the agenda's places that are due. No other is due before next.
func (tx *Tx) collectDue(agenda Table, limit int) (due []Place, next int64) {
	now := tx.agendaNow(agenda)
	horizon := now + lookAheadMs(tx.gapMs)
	switch agenda { // These have few deleted rows ahead, and so need not cost an idle partition any looks.
	case LeaseEnds:
		horizon = math.MaxInt64
	case LocalChores:
		horizon = math.MaxInt64 / 2 // NextDue adds to it.
	}
	from, to := timePlace(*tx.agendaStart(agenda)), timePlace(horizon)
	tx.agendas.due.reset()
	for c := tx.agenda(agenda).seek(&from, &to); c.row != nil; c.next(&to) {
		if at := c.row.time(); at > now || len(due) == limit {
			return due, at
		}
		due = tx.agendas.due.add(c.row.Place)
	}
	return due, horizon
}

// agendaMemory is what a Tx keeps for its agendas. No result depends on it.
type agendaMemory struct {
	due        dueList
	namespace  string
	flowNames  flowNames
	lookouts   map[Flow]flowLookout
	rehearsals []rehearsal
}

// dueList has copies of the places that were last collected, since those must outlive several items.
type dueList struct {
	places []Place
	rows   Key
}

func (l *dueList) reset() { l.places, l.rows = l.places[:0], l.rows[:0] }

func (l *dueList) add(at Place) (all []Place) {
	from := len(l.rows)
	l.rows = append(l.rows, at.Rest...)
	at.Rest = l.rows[from:len(l.rows):len(l.rows)]
	l.places = append(l.places, at)
	return l.places
}
