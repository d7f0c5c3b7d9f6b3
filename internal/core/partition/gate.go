package partition

import (
	"slices"
	"time"
)

// gate holds the commands of one kind that the intake paces.
type gate struct {
	// held has a line for each client, and the lines take turns.
	held queue
	// credit is how many effects may be let in.
	credit int
}

func newGate() gate { return gate{held: queue{lines: map[lineName]*line{}}} }

// next takes the first command of the line whose turn it is.
func (g *gate) next() *Request {
	q := &g.held
	l := q.order[0]
	r := g.takeFrom(l)
	if q.order = q.order[1:]; len(l.requests) > 0 {
		q.order = append(q.order, l)
	}
	return r
}

// takeFrom leaves it to its caller to take an empty line out of the order.
func (g *gate) takeFrom(l *line) *Request {
	q, r := &g.held, l.pop()
	q.len--
	q.bytes -= r.weight
	q.countHeavy(r, -1)
	if len(l.requests) == 0 {
		delete(q.lines, l.name)
	}
	return r
}

func (l *leader) holdAt(g *gate, r *Request) {
	others := l.queue.memory() + l.intake.memory() - g.held.memory()
	if r.since = l.host.Mono(); g.held.hasRoom(r, r.since, l.queueLimit-others) {
		g.held.add(r)
	} else {
		l.refuseAsOverloaded(r)
	}
}

// admitFrom queues the held commands that there is credit for.
func (l *leader) admitFrom(g *gate) {
	if l.queue.len+len(l.inFlight) == 0 { // No entry would bring more.
		g.credit = max(g.credit, l.pacing.Least)
	}
	for g.held.len > 0 && g.credit > 0 {
		r := g.next()
		g.credit -= len(r.command.Effects)
		l.enqueueWithinLimit(r)
	}
}

// reviewGate follows each entry. It bounds the credit, and refuses what has been held for too long.
func (l *leader) reviewGate(g *gate, open bool, now time.Duration) {
	if open {
		g.credit = entryRequests
	}
	g.credit = min(max(g.credit, min(g.credit, 0)+l.pacing.Least), entryRequests)
	g.held.order = slices.DeleteFunc(g.held.order, func(held *line) bool {
		for len(held.requests) > 0 && now-held.requests[0].since >= intakeTimeout {
			l.refuseAsOverloaded(g.takeFrom(held))
		}
		return len(held.requests) == 0
	})
}
