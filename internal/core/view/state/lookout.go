package state

import "math"

// Timers and lines tell which rows will soon be needed, so those can be fetched off the loop. Nothing here counts as work.

const (
	// lookoutRows is how many rows a lookout names at once. It stays one or two such batches ahead of its reader.
	lookoutRows = 512
	// An agenda's lookout goes lookoutMs ahead, in steps, so that most entries need no scan for it.
	lookoutMs     = 250
	lookoutStepMs = 50
)

// Unmetered runs reads that only some replicas make, and so must neither count as work nor exhaust a budget.
func (tx *Tx) Unmetered(read func()) {
	meter := tx.meter
	tx.meter.abortAt = math.MaxInt
	read()
	tx.meter = meter
}

// lookout goes through a sequence ahead of a reader. It sees only the store's rows, since what a fresh one leads to is in memory.
type lookout struct {
	// Its last full batch began at waitsFor, and it has come as far as reached.
	waitsFor, reached Place
}

// LookAhead shows want the rows that a reader at a place will soon come to, each about once. want may call Tx.Want, and nothing else.
func (s *Sequence) LookAhead(reader Place, want func(at Place, value []byte)) {
	if s.abbreviate(&reader); s.stored > 0 || !s.knownTo.is(&LastPlace) {
		s.lookout.advance(s, &reader, &LastPlace, want)
	}
}

// Want is Tx.Want for one of the sequence's rows.
func (s *Sequence) Want(at Place) {
	var buffer [keyRoom]byte
	s.table.tx.Want(s.appendKey(buffer[:0], &at))
}

func (l *lookout) advance(s *Sequence, reader, to *Place, want func(at Place, value []byte)) {
	if l.reached.before(reader) {
		l.reached.set(reader)
	}
	if reader.before(&l.waitsFor) || !l.reached.before(to) {
		return
	}
	t, rows := s.table, 0
	began, end := l.reached.clone(), s.appendKey(nil, to)
	t.store().ScanUnder(t.keyOf(s, &l.reached), end, func(key, value []byte) bool {
		at, ok := s.placeOf(key)
		if ok {
			want(at, value)
			l.reached.set(&at)
			l.reached.Rest = append(l.reached.Rest, 0)
		}
		rows++
		return rows < lookoutRows
	})
	if rows == lookoutRows {
		l.waitsFor = began
		t.tx.store.WantRange(t.keyOf(s, &l.reached), end, lookoutRows)
	} else if !to.is(&LastPlace) {
		l.reached.set(to)
	}
}

// wantDue names the rows that will be the next to be handled. A flow with a backlog has a lookout of its own.
func (tx *Tx) wantDue(agenda Table) {
	s := tx.agenda(agenda)
	// An idle agenda's scan may begin far ahead. It comes back for a new row, which a lookout does not.
	horizon := (tx.agendaNow(agenda)/lookoutStepMs+1)*lookoutStepMs + lookoutMs
	reader, to := timePlace(min(*tx.agendaStart(agenda), horizon)), timePlace(horizon)
	s.lookout.advance(s, &reader, &to, func(at Place, _ []byte) {
		if late := tx.lateFlow(at.flow()); late == nil || late.FromMs > tx.Now {
			tx.Want(at.Rest)
		}
	})
	if agenda != Deadlines {
		return
	}
	for _, late := range tx.head.LateFlows {
		if flow := Flow(late.Flow); late.FromMs <= tx.Now {
			reader, l := timePlace(late.FromMs), tx.agendas.lookouts[flow]
			if l.handled.time() == late.FromMs { // A wave may have any number of rows in one millisecond.
				reader = l.handled
			}
			l.advance(s, &reader, &to, func(at Place, _ []byte) {
				if at.flow() == flow {
					tx.Want(at.Rest)
				}
			})
			tx.agendas.lookouts[flow] = l
		}
	}
}

// flowLookout is that of a late flow.
type flowLookout struct {
	lookout
	handled Place
}

func (tx *Tx) noteHandled(last *Place) {
	l := tx.agendas.lookouts[last.flow()]
	l.handled.set(last)
	tx.agendas.lookouts[last.flow()] = l
}
