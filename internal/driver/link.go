package driver

import (
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/transport"
)

const (
	// sweepEvery is how often attempts are checked for their time-outs.
	sweepEvery = 250 * time.Millisecond
	// While there are only long waits, or none, up to this many sweeps are made as one.
	napSweeps = 20
	// The Driver moves on from a node through which nothing has worked for nodePatience, or one
	// partition has not for partitionPatience. The fault may lie elsewhere, and a move sends every
	// outstanding request again, so the second is long, and the first doubles while moves don't help.
	nodePatience      = 750 * time.Millisecond
	partitionPatience = 10 * time.Second
)

// link is one connection to one node.
type link struct {
	addr     string
	conn     *transport.Conn
	greeting *api.Answer
	early    [][]byte      // what came along with the greeting
	used     chan struct{} // has a token if an attempt has begun since supervise last looked
	broken   chan struct{} // closed when nothing more will be received
	replaced chan struct{} // closed when the Driver has another link, or is closed
}

// keepConnected keeps the Driver connected until it is closed, and closes it if its token has ended.
func (d *Driver) keepConnected(current *link) {
	for patience := nodePatience; current != nil; {
		patience = d.supervise(current, patience)
		next, err := d.dial(d.life, d.candidates(current.addr))
		if next != nil {
			d.useLink(next)
		} else if isBadToken(err) { // or else the Driver has been closed
			d.end(&givenUpError{Refusal(err), ErrClosed})
		}
		for _, lane := range d.routes.Load().lanes {
			lane.trouble.end()
		}
		d.trouble.end()
		old := current
		d.running.Go(func() { d.retireLink(old) })
		current = next
	}
}

// retireLink ends a link's attempts, so that they are made again on the next. If the link still works,
// commands with a deadline first get time for their refusals to arrive, which keeps their outcomes
// known, unless their partition proves to work on the next: see noteOutcome.
func (d *Driver) retireLink(l *link) {
	for _, lane := range d.routes.Load().lanes {
		lane.abortAttempts(func(c *call) bool { return c.link == l && (!c.hasDeadline || c.wire.Command == nil) })
	}
	select {
	case <-l.broken:
	case <-d.life.Done():
	case <-time.After(firstPatience):
	}
	// Close comes first: whatever was sent on this link is then in a lane, to be found.
	_ = l.conn.Close()
	<-l.broken
	close(l.replaced)
	for _, lane := range d.routes.Load().lanes {
		lane.abortAttempts(func(c *call) bool { return c.link == l })
	}
}

func (d *Driver) useLink(l *link) {
	d.adoptLayout(l.greeting.Layout)
	d.link.Store(l)
	go d.receive(l)
}

// supervise times attempts out, and returns when the link should be replaced, with the patience for the next.
func (d *Driver) supervise(l *link, patience time.Duration) time.Duration {
	for nap := false; ; {
		sweeps := d.awaitSweep(l, nap)
		if sweeps == 0 {
			return nodePatience
		}
		nap = true
		d.finders.sweep()
		routes := d.routes.Load()
		stuck := false
		for _, lane := range routes.lanes {
			awaited, urgent := lane.sweep(sweeps)
			if awaited || urgent {
				nap = false
			}
			if awaited { // A node that is cut off takes seconds to refuse a request, so waiting counts as trouble.
				d.trouble.begin()
			}
			if lane.worksOn.Load() == l {
				patience = nodePatience
			}
			if lane.trouble.tick() > partitionPatience {
				stuck = true
			}
		}
		if d.trouble.tick() > patience {
			stuck = true
		}
		if stuck && len(routes.layout.Nodes) > 1 {
			return min(2*patience, partitionPatience)
		}
	}
}

// awaitSweep returns how many sweeps are due, or 0 if the link or the Driver has ended. A nap ends
// with the first sweep after an attempt has begun.
func (d *Driver) awaitSweep(l *link, nap bool) int64 {
	var slept int64
	if nap {
		began := time.Now()
		select {
		case <-d.life.Done():
		case <-l.broken:
		case <-l.used:
		case <-time.After((napSweeps - 1) * sweepEvery):
		}
		slept = min(int64(time.Since(began)/sweepEvery), napSweeps-1)
	}
	select {
	case <-d.life.Done():
	case <-l.broken:
	case <-time.After(sweepEvery):
		return slept + 1
	}
	return 0
}

func (d *Driver) receive(l *link) {
	defer close(l.broken)
	var a api.Answer
	var err error
	for messages := l.early; err == nil; messages, err = l.conn.Receive() {
		for _, message := range messages {
			a = api.Answer{}
			if a.UnmarshalVTUnsafe(message) != nil {
				return
			}
			if a.Layout != nil {
				d.adoptLayout(a.Layout)
			} else if lane := d.routes.Load().lanes[laneOf(a.Tag)]; lane != nil {
				lane.endAttempt(a.Tag, answer{
					heard: true, reply: a.Reply, index: a.Index, partition: a.Partition, resent: a.Resent, withheld: int(a.Withheld),
				})
			}
		}
	}
}

// streak measures, in sweeps, for how long requests have done nothing but fail or wait.
type streak struct{ sweeps atomic.Int64 }

func (s *streak) begin() { s.sweeps.CompareAndSwap(0, 1) }

func (s *streak) end() {
	if s.sweeps.Load() != 0 { // every success comes here, and should not write to shared memory
		s.sweeps.Store(0)
	}
}

// tick counts one more sweep, and says how long the streak has lasted.
func (s *streak) tick() time.Duration {
	n := s.sweeps.Load()
	if n == 0 || !s.sweeps.CompareAndSwap(n, n+1) {
		return 0
	}
	return time.Duration(n) * sweepEvery
}

// noteOutcome counts an attempt for or against the current link. Once a partition has worked on that,
// its attempts that still wait on an older link are made again.
func (d *Driver) noteOutcome(on *link, lane *lane, worked bool) {
	if on != d.link.Load() {
		return
	}
	if worked {
		d.trouble.end()
		lane.trouble.end()
		if lane.worksOn.Load() != on && lane.worksOn.Swap(on) != on {
			lane.abortAttempts(func(c *call) bool { return c.link != d.link.Load() })
		}
	} else {
		d.trouble.begin()
		lane.trouble.begin()
	}
}
