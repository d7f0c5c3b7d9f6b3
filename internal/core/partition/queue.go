package partition

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// queue is the requests that wait for an entry. While they all fit in the next, it is first come,
// first served. When they don't, it decides who waits and who is refused:
//
//   - Each client's session has a line, and lines take turns. One that floods only waits for itself. See also bystanders.
//   - All that moves runs on stands in one line, whose turn is worth runsWeight rounds of the others'.
//     So an overloaded partition finishes what it has begun, and new work waits where it is cheapest.
//   - Workers' renewals have such a line too. If they waited among the steps a lease could lapse, and
//     all of its runs would be claimed and replayed on top of the overload.
//   - So have the relay's batches. A step that has overtaken a message is sent again and again until that
//     has arrived. If batches waited among the steps, those repeats could keep out the very messages that end them.
type queue struct {
	// lines has none that is empty, and order has the same ones, by whose turn comes first.
	lines map[lineName]*line
	order []*line

	len, bytes int
	added      uint64
	// heavy has the bytes of the commands that are not light, by namespace.
	heavy map[string]int

	bystanders bystanders

	// entries counts those that were taken, and lastExhausted is that count when one last used up its budget.
	entries, lastExhausted uint64
	// costlyUntil has the clients whose commands have lately used up budgets, each with the count at which that is forgotten.
	costlyUntil map[lineName]uint64
}

type line struct {
	name     lineName
	requests []*Request
	bytes    int
}

// lineName is a session, or one of the three shared lines.
type lineName string

const (
	runsLine     lineName = "runs"
	renewalsLine lineName = "renewals"
	relayLine    lineName = "relay"
)

func lineOf(cmd *api.Command) lineName {
	if cmd.Step != nil {
		return runsLine
	}
	for _, effect := range cmd.Effects {
		switch effect.Kind.(type) {
		case *api.Effect_Claim, *api.Effect_Yield, *api.Effect_Finish, *api.Effect_Probation:
			return runsLine
		case *api.Effect_Renew:
			return renewalsLine
		}
	}
	return lineName(cmd.Id.Session)
}

// hasRoom bounds a client's line by how long its first request has waited. A shared line is bounded so only once it is very long:
// its requests are for work that has begun, and each would only come again. Clients' lines also get equal
// shares of half the queue, which keeps the rest free for newcomers and the shared lines.
// A queue that is full still has some room for the relay's batches, and beyond that for renewals.
// A queue may hold as much as all of its node's queues have left. Past that, it takes about an entry from each namespace.
func (q *queue) hasRoom(r *Request, now time.Duration, nodeLeft int) bool {
	l, shares := q.lines[r.line], 2*len(q.lines)
	switch {
	case l != nil && now-l.requests[0].since > queueDelay && (!l.name.isShared() || l.hasHalfOfQueue()):
		return false
	case r.line == renewalsLine:
		return q.len < queuedRequests+2*entryRequests && q.bytes < queuedBytes+6*api.MaxCommandBytes
	case r.line == relayLine:
		return q.len < queuedRequests+entryRequests && q.bytes < queuedBytes+2*api.MaxCommandBytes
	case q.memory() > nodeLeft && q.isCrowdedBy(r.command.Namespace):
		return false
	case r.line == runsLine:
		// It has no share to keep to.
	case l != nil && (len(l.requests)*shares >= queuedRequests || l.bytes*shares >= queuedBytes),
		// One request can be more than a share. A namespace could bring that about with many clients, so others need not keep to it.
		q.bytes >= queuedBytes/2 && r.weight*shares >= queuedBytes && q.isCrowdedBy(r.command.Namespace):
		return false
	}
	return q.len < queuedRequests && q.bytes < queuedBytes
}

func (l *line) hasHalfOfQueue() bool {
	return 2*len(l.requests) >= queuedRequests || 2*l.bytes >= queuedBytes
}

// memory is about what the queued requests take.
func (q *queue) memory() int { return q.bytes + q.len*waitingRequestBytes }

// isCrowdedBy tells whether a namespace's lines have more commands than fit in an entry.
func (q *queue) isCrowdedBy(namespace string) bool {
	bytes, requests := 0, 0
	for _, l := range q.order {
		if l.requests[0].command.GetNamespace() == namespace {
			if bytes, requests = bytes+l.bytes, requests+len(l.requests); bytes >= 2*entryBytes || requests >= entryRequests {
				return true
			}
		}
	}
	return false
}

func (q *queue) lineFor(r *Request) *line {
	l := q.lines[r.line]
	if l == nil {
		l = &line{name: r.line}
		q.lines[r.line] = l
		q.order = append(q.order, l)
	}
	return l
}

func (q *queue) add(r *Request) {
	l := q.lineFor(r)
	q.added++
	r.number = q.added
	l.requests = append(l.requests, r)
	l.bytes += r.weight
	q.len++
	q.bytes += r.weight
	q.countHeavy(r, +1)
}

func (r *Request) isPop() bool {
	return r.command.GetStep() == nil && len(r.command.GetEffects()) == 1 && r.command.Effects[0].GetPop() != nil
}

func (r *Request) isHeavy() bool {
	return r.weight > lightBytes && r.line != relayLine && r.line != renewalsLine
}

func (q *queue) countHeavy(r *Request, sign int) {
	if !r.isHeavy() {
		return
	}
	if q.heavy == nil {
		q.heavy = map[string]int{}
	}
	namespace := r.command.GetNamespace()
	if q.heavy[namespace] += sign * r.weight; q.heavy[namespace] == 0 {
		delete(q.heavy, namespace)
	}
}

// noteCostly is given the commands of an entry that has used up its budget, and the work of those that it reached. One that
// was left out is taken to be as costly as its like, or a crowd of clients would be found out only a few in each entry.
func (q *queue) noteCostly(requests []*Request, work []int) {
	if q.costlyUntil == nil || len(q.costlyUntil) > costlyClients {
		q.costlyUntil = map[lineName]uint64{}
	}
	q.lastExhausted = q.entries
	type likeness struct{ namespace, kind, name string }
	costly := map[likeness]bool{}
	for i, r := range requests {
		if r.line == runsLine || r.line == renewalsLine {
			continue
		}
		like := likeness{namespace: r.command.Namespace}
		if effects := r.command.Effects; len(effects) > 0 {
			like.kind, like.name = effects[0].Describe()
		}
		if reached := i < len(work); reached && work[i] >= costlyWork || !reached && costly[like] {
			q.costlyUntil[r.line], costly[like] = q.entries+costlyEntries, true
		}
	}
}

// putBack returns to the front of their lines the commands that an entry had no budget for.
//
// An entry applies its commands in the order of their numbers. The line that used up the budget gets new numbers, and the
// others keep theirs. So one client's costly commands take turns with other clients', and cannot keep those waiting.
// Its pops move to a line of their own, since one may take many entries to pass a backlog that a new limit holds back.
func (q *queue) putBack(requests []*Request, costly lineName) {
	back := map[lineName][]*Request{}
	for _, r := range requests {
		r.leftOut, r.overtakes = true, r.line == renewalsLine && costly != renewalsLine
		if r.line == costly {
			q.added++
			r.number = q.added
			if r.isPop() {
				r.line = lineOf(r.command) + " pops"
			}
		}
		l := q.lineFor(r)
		back[r.line] = append(back[r.line], r)
		l.bytes += r.weight
		q.len++
		q.bytes += r.weight
		q.countHeavy(r, +1)
	}
	for name, requests := range back {
		q.lines[name].requests = append(requests, q.lines[name].requests...)
	}
}

func (q *queue) fillsEntry() bool { return q.len >= entryRequests || q.bytes >= entryBytes }

// take removes one entry's requests. They are in the order in which they came, which turns count on.
// Light requests still go into an entry that heavy ones have filled, or each would wait for a whole round of those.
func (q *queue) take() []*Request { return q.takeUpTo(math.MaxInt) }

// takeUpTo is take for an entry that must not pass a size. Renewals may, or leases could lapse.
func (q *queue) takeUpTo(bytes int) []*Request {
	if q.len == 0 {
		return nil
	}
	q.surveyNamespaces()
	mostRequests, fullBytes := q.entrySize()
	taken, size := make([]*Request, 0, min(q.len, mostRequests)), 0
	deferring := q.beginEntry()
	// While entries run out of budget, more of the costly clients' commands would only take the places of others'.
	rationed, costly := deferring && q.fillsEntry() && q.entries-q.lastExhausted <= undeferredEvery, 0
	fits := func(r *Request) bool {
		return len(taken) < cap(taken) && (size < fullBytes || r.weight <= lightBytes) && (costly < costlyRequests || !q.isCostly(r)) &&
			(size+r.weight <= bytes || r.line == renewalsLine)
	}
	var passed []*line // They keep their places.
	for len(taken) < cap(taken) && len(q.order) > 0 {
		l := q.order[0]
		q.order = q.order[1:]
		if !fits(q.nextInTurn(l).requests[0]) {
			passed = append(passed, l)
			continue
		}
		for n := q.share(l); n > 0 && len(l.requests) > 0; n-- {
			from := q.nextInTurn(l)
			if !fits(from.requests[0]) {
				break
			}
			r := from.pop()
			if from != l && len(from.requests) == 0 {
				isEmptied := func(other *line) bool { return other == from }
				q.order, passed = slices.DeleteFunc(q.order, isEmptied), slices.DeleteFunc(passed, isEmptied)
				delete(q.lines, from.name)
			}
			taken = append(taken, r)
			size += r.weight
			q.countHeavy(r, -1)
			if rationed && q.isCostly(r) {
				costly++
			}
		}
		if len(l.requests) > 0 {
			q.order = append(q.order, l)
		} else {
			delete(q.lines, l.name)
		}
	}
	q.order = slices.Insert(q.order, 0, passed...)
	q.len -= len(taken)
	q.bytes -= size
	slices.SortFunc(taken, func(a, b *Request) int { return cmp.Compare(a.turn(), b.turn()) })
	if deferring {
		q.deferCostly(taken)
	}
	return taken
}

// nextInTurn gives the line whose first request is next in l's turn. That is l itself, except that a step never overtakes
// a batch of the relay: its worker may have been told of an outcome in that batch, and the step would then be too early.
func (q *queue) nextInTurn(l *line) *line {
	if l.name == runsLine {
		if batches := q.lines[relayLine]; batches != nil && batches.requests[0].number < l.requests[0].number {
			return batches
		}
	}
	return l
}

// beginEntry tells whether costly clients give way in the next entry. Now and then they do not, so that they cannot be kept out for ever.
func (q *queue) beginEntry() (deferring bool) {
	q.entries++
	if q.entries-q.lastExhausted >= costlyEntries {
		q.costlyUntil = nil
	}
	return len(q.costlyUntil) > 0 && q.entries%undeferredEvery != 0
}

func (q *queue) isCostly(r *Request) bool { return q.costlyUntil[r.line] > q.entries }

// deferCostly moves the commands of costly clients to the end of an entry. Otherwise a cheap command would wait for
// as many entries as there are such clients.
func (q *queue) deferCostly(taken []*Request) {
	rank := func(r *Request) int {
		if q.isCostly(r) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(taken, func(a, b *Request) int { return rank(a) - rank(b) })
}

// turn orders the requests of an entry. It is their number, with two exceptions, since an entry's budget may not
// reach its last commands. A command that fills an entry by itself goes last, unless it has been left out before.
// A renewal that has been left out goes first, or its lease could lapse. It does not if renewals used up the budget
// themselves, or a flood of costly ones would keep out all other commands.
func (r *Request) turn() uint64 {
	switch {
	case r.overtakes:
		return 0
	case !r.leftOut && r.weight >= entryBytes && !r.isRelay:
		return r.number + 1<<63
	}
	return r.number
}

// share is how many requests a line may put into an entry before the next line has its turn.
func (q *queue) share(l *line) int {
	switch requests, bytes := q.entrySize(); {
	case q.len < requests && q.bytes < bytes:
		return len(l.requests)
	case l.name.isShared():
		return runsWeight * max(len(q.lines)-1, q.bystanders.turns())
	}
	return q.bystanders.turnOf(l)
}

func (l *line) pop() *Request {
	r := l.requests[0]
	l.requests[0] = nil
	l.requests = l.requests[1:]
	l.bytes -= r.weight
	return r
}
