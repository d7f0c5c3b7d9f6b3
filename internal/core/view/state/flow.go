package state

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A Flow is a set of deadlines that may wait for each other, such as the timers of one workflow or the leases of
// one queue. As in fair queueing, flows take turns, so that a backlog in one does not delay the others.
//
// All flows share one index, ordered by time and then by flow, and one main scan of it. So a flow needs no
// row and no scan of its own while it keeps up. When the main scan runs out of budget, it sets the flow at which it
// stopped aside as late, and from then on steps over that flow's rows. Each late flow has a scan of its own, and
// a share of every entry's budget, until it has caught up.
//
// The invariant is that a deadline's time is no earlier than where the main scan begins, unless it is due, its flow is
// late, and it is no earlier than where that flow's scan begins.
type Flow uint64

// FlowOf names the flow of a table's rows that have some name in common. Its lowest bit is clear.
func FlowOf(table Table, namespace, name string) Flow {
	return Flow(table).Within(namespace).Within(name)
}

// Within names a further flow after this one. A flow has a retry budget and a place in line, so nobody must be
// able to make up a name for another's. That takes a cryptographic hash, which needs no key that replicas would have to share.
func (f Flow) Within(name string) Flow {
	var buffer [128]byte
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(buffer[:0], uint64(f)), name...))
	return Flow(binary.BigEndian.Uint64(sum[:])) &^ 1
}

// flowNames remembers some results of Flow.Within, since a few flows are named again and again.
type flowNames [64]struct {
	outer, flow Flow
	name        string
}

// FlowOf is the function of that name, for the present namespace.
func (tx *Tx) FlowOf(table Table, name string) Flow {
	return tx.Within(tx.Within(Flow(table), tx.Namespace), name)
}

// Within is Flow.Within, but seldom has to hash.
func (tx *Tx) Within(outer Flow, name string) Flow {
	known := &tx.agendas.flowNames[(xxhash.Sum64String(name)+uint64(outer))%uint64(len(tx.agendas.flowNames))]
	if known.flow == 0 || known.outer != outer || known.name != name {
		known.outer, known.name, known.flow = outer, strings.Clone(name), outer.Within(name)
	}
	return known.flow
}

// WithRetryBudget gives a flow for the retries of outside calls. Such a flow has a budget, which is a token
// bucket: a retry takes a token, and both time and calls that succeed bring new ones. So a service that is down
// is tried at a low, steady rate, however many runs wait for it.
func (f Flow) WithRetryBudget() Flow { return f | 1 }

func (f Flow) hasRetryBudget() bool { return f&1 != 0 }

const (
	// maxLateFlows bounds the head's size and an entry's scans. Further flows stay in the main scan, in the order of their times.
	maxLateFlows = 32
	// maxSeeks bounds how often one scan jumps over the rows of other flows. It is above maxLateFlows,
	// so that a scan always gets past at least one millisecond.
	maxSeeks = 4 * maxLateFlows

	// A retry budget is counted in the milliseconds that it takes to refill. It holds retryBurst retries, and a retry
	// costs retryCostMs. A success earns more than that, so that the rate multiplies once the service is back.
	retryBurst     = 1000
	retryCostMs    = 10
	successEarnsMs = 13
	// Retries get at least an entry's budget divided by retriesShare, on top of it if need be.
	retriesShare = 4
)

// RescheduleIn is Reschedule for a deadline in a flow of the caller's choice.
func (tx *Tx) RescheduleIn(flow Flow, row Key, from, to int64) {
	if from == to {
		return
	}
	if from != 0 {
		tx.agenda(Deadlines).Delete(Place{uint64(from), uint64(flow), row})
	}
	if to == 0 {
		return
	}
	tx.agenda(Deadlines).Insert(Place{uint64(to), uint64(flow), row}, nil)
	if to < tx.head.PassedDeadlinesMs {
		tx.head.PassedDeadlinesMs = to
	}
	if to < tx.head.PassedPacedDeadlinesMs {
		tx.head.PassedPacedDeadlinesMs = to
	}
	start := &tx.head.DeadlinesFromMs
	if late := tx.lateFlow(flow); late != nil && to <= tx.Now {
		start = &late.FromMs
	}
	*start = min(*start, to)
}

// lateFlow is nil for a flow that the main scan handles.
func (tx *Tx) lateFlow(flow Flow) *viewpb.LateFlow {
	for _, late := range tx.head.LateFlows {
		if Flow(late.Flow) == flow {
			return late
		}
	}
	return nil
}

// setAside makes a flow late, if there is room for one more.
func (tx *Tx) setAside(flow Flow, from int64) bool {
	if len(tx.head.LateFlows) == maxLateFlows {
		return false
	}
	tx.head.LateFlows = append(tx.head.LateFlows, &viewpb.LateFlow{Flow: uint64(flow), FromMs: from})
	return true
}

// HasLateFlows is false if all retry budgets are whole, so that NoteSuccess would do nothing.
func (tx *Tx) HasLateFlows() bool { return len(tx.head.LateFlows) > 0 }

// IsLate tells whether a flow has a backlog, or is one of retries.
func (tx *Tx) IsLate(flow Flow) bool { return tx.lateFlow(flow) != nil }

// NoteSuccess adds to a flow's retry budget for a call that has succeeded.
func (tx *Tx) NoteSuccess(flow Flow) {
	if late := tx.lateFlow(flow); late != nil {
		late.RefilledAtMs = max(late.RefilledAtMs-successEarnsMs, 0)
	}
}

// nextRetryAt is the time from which a flow's budget allows a retry.
func nextRetryAt(late *viewpb.LateFlow) int64 { return late.RefilledAtMs - (retryBurst-1)*retryCostMs }

// retriesAllowed is how many retries a flow's budget holds.
func (tx *Tx) retriesAllowed(late *viewpb.LateFlow) int {
	return int(max(retryBurst*retryCostMs-max(late.RefilledAtMs-tx.Now, 0), 0) / retryCostMs)
}

// WaitingRetries calls visit with the oldest due row of each flow that has a retry budget. It is a query.
func (tx *Tx) WaitingRetries(visit func(row Key, at int64)) {
	for _, late := range tx.head.LateFlows {
		if !Flow(late.Flow).hasRetryBudget() {
			continue
		}
		if due, _ := tx.collectLate(late, 1); len(due) > 0 && !tx.foreign(due[0].Rest) {
			row := due[0].Rest
			tx.Enter(row.Namespace())
			visit(row, due[0].time())
		}
	}
}

// NextDueIn is the time of a flow's first deadline, and 0 if it has none. It walks over those of other flows, so it is for tests.
func (tx *Tx) NextDueIn(flow Flow) int64 {
	start := tx.head.DeadlinesFromMs
	if late := tx.lateFlow(flow); late != nil {
		start = min(start, late.FromMs)
	}
	from := timePlace(start)
	for c := tx.agenda(Deadlines).seek(&from, &LastPlace); c.row != nil; c.next(&LastPlace) {
		if c.row.flow() == flow {
			return c.row.time()
		}
	}
	return 0
}

// nextDeadline leaves out the late flows that have no row due. The main scan stops at their next rows, as at any others.
func (tx *Tx) nextDeadline() int64 {
	next := tx.head.DeadlinesFromMs
	for _, late := range tx.head.LateFlows {
		if late.FromMs <= tx.head.NowMs {
			next = min(next, max(late.FromMs, nextRetryAt(late)))
		}
	}
	return next
}

// runFlows handles an entry's deadlines. Retries are only promised not to be early, so they get what the others have
// left of the budget. But they always get some, or a long wave of timers would keep them out.
func (tx *Tx) runFlows(budget int, handle Due) {
	head := &tx.head
	left := tx.takeTurns(false, budget, handle)
	tx.takeTurns(true, max(left, (budget+retriesShare-1)/retriesShare), handle)
	head.LateFlows = slices.DeleteFunc(head.LateFlows, func(late *viewpb.LateFlow) bool {
		if late.FromMs > tx.Now {
			delete(tx.agendas.lookouts, Flow(late.Flow))
		}
		return late.FromMs > tx.Now && late.RefilledAtMs <= tx.Now
	})
	// The budget may not reach the last flows, so each must sometimes be the first.
	if flows := head.LateFlows; len(flows) > 1 {
		first := flows[0]
		copy(flows, flows[1:])
		flows[len(flows)-1] = first
	}
}

// takeTurns divides a budget equally among the flows that have a retry budget, or among the main scan and
// the other late flows. It divides again what some have not used, and returns what none could use.
func (tx *Tx) takeTurns(retries bool, budget int, handle Due) (left int) {
	takesPart := func(late *viewpb.LateFlow) bool { return Flow(late.Flow).hasRetryBudget() == retries }
	waiting := func(from int) (n int) {
		for _, late := range tx.head.LateFlows[from:] {
			if takesPart(late) {
				n++
			}
		}
		return n
	}
	for before := 0; budget > 0 && budget != before; {
		before = budget
		share := func(among int) int { return (budget + among - 1) / among }
		if !retries {
			budget -= tx.runMainScan(share(1+waiting(0)), handle)
		}
		for i, late := range tx.head.LateFlows {
			if budget > 0 && takesPart(late) {
				budget -= tx.runLateFlow(late, share(waiting(i)), handle)
			}
		}
	}
	return budget
}

// runMainScan handles the due rows of the flows that are not late, and returns how many rows they touched.
func (tx *Tx) runMainScan(budget int, handle Due) (rows int) {
	start := &tx.head.DeadlinesFromMs
	if *start > tx.Now || tx.PhaseSpent() {
		return 0
	}
	var due []Place
	// It collects one more than it can handle, to learn which flow is in the way.
	due, *start = tx.collectDeadlines(*start, tx.Now+lookAheadMs(tx.gapMs), budget+1, func(at int64, flow Flow) (Place, bool) {
		// A retry budget is kept with a late flow, so retries are always handled as late.
		if tx.lateFlow(flow) != nil || flow.hasRetryBudget() && tx.setAside(flow, at) {
			return afterFlow(at, flow), true
		}
		return Place{}, false
	})
	rows, left := tx.handleDue(Deadlines, due, start, budget, handle)
	if len(left) > 0 {
		// Nothing of that flow lies before start, although a handler may have added a row before the one that was left.
		tx.setAside(left[0].flow(), *start)
	}
	return rows
}

// runLateFlow handles the due rows of one late flow, and returns how many rows they touched.
func (tx *Tx) runLateFlow(late *viewpb.LateFlow, budget int, handle Due) (rows int) {
	own := Flow(late.Flow)
	if own.hasRetryBudget() {
		budget = min(budget, tx.retriesAllowed(late))
	}
	if late.FromMs > tx.Now || budget == 0 || tx.PhaseSpent() {
		return 0
	}
	var due []Place
	due, late.FromMs = tx.collectLate(late, budget)
	rows, left := tx.handleDue(Deadlines, due, &late.FromMs, budget, handle)
	if handled := len(due) - len(left); handled > 0 && late.FromMs <= tx.Now {
		tx.noteHandled(&due[handled-1])
	}
	if own.hasRetryBudget() && rows > 0 {
		late.RefilledAtMs = max(late.RefilledAtMs, tx.Now) + int64(rows)*retryCostMs
	}
	return rows
}

// collectLate is collectDue for one late flow.
func (tx *Tx) collectLate(late *viewpb.LateFlow, limit int) (due []Place, next int64) {
	own := Flow(late.Flow)
	return tx.collectDeadlines(late.FromMs, tx.Now+1, limit, func(at int64, flow Flow) (Place, bool) {
		switch {
		case flow < own:
			return Place{Major: uint64(at), Minor: uint64(own)}, true
		case flow > own:
			return Place{Major: uint64(at + 1), Minor: uint64(own)}, true
		}
		return Place{}, false
	})
}

// afterFlow lies just beyond a flow's deadlines of one millisecond.
func afterFlow(at int64, flow Flow) Place {
	next, carry := bits.Add64(uint64(flow), 1, 0)
	return Place{Major: uint64(at) + carry, Minor: next}
}

// collectDeadlines copies up to limit of the places that are due, between two times. skipTo gives false for a row that is
// wanted, and otherwise the place to go on from. No other row that is wanted is due before next.
func (tx *Tx) collectDeadlines(start, horizon int64, limit int, skipTo func(at int64, flow Flow) (Place, bool)) (due []Place, next int64) {
	s, from, to := tx.agenda(Deadlines), timePlace(start), timePlace(horizon)
	tx.agendas.due.reset()
	for c, seeks := s.seek(&from, &to), 0; c.row != nil; {
		at := c.row.time()
		if at > tx.Now || seeks == maxSeeks {
			return due, at
		}
		if beyond, skip := skipTo(at, c.row.flow()); skip {
			c, seeks = s.seek(&beyond, &to), seeks+1
			continue
		}
		if len(due) == limit {
			return due, at
		}
		due = tx.agendas.due.add(c.row.Place)
		c.next(&to)
	}
	return due, horizon
}
