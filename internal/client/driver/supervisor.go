package driver

import (
	"context"
	"slices"
	"time"
)

const (
	// sweepEvery is how often attempts are checked for their time-outs.
	sweepEvery = 250 * time.Millisecond
	// While there are only long waits, or none, up to this many sweeps are made as one.
	napSweeps = 20
	// The Driver leaves a link through which nothing has worked for nodePatience, and its main link also if one
	// partition has not for partitionPatience. The fault may lie elsewhere, and a move sends every outstanding
	// request again, so the second is long, and for the main link the first doubles while moves don't help.
	nodePatience      = 750 * time.Millisecond
	partitionPatience = 10 * time.Second
	// provenSweeps is for how long a success speaks for a link. It is less than a leader that is cut off goes on leading.
	provenSweeps = 1
)

// supervisor is the state of the one goroutine that times attempts out, and decides which links the Driver has.
// This file has how it leaves those that fail, and direct.go how it opens and closes the direct ones.
type supervisor struct {
	*Driver
	main *link
	// links are all that are not retired, the main one included.
	links []*link
	// now counts sweeps.
	now int64
	// mainPatience is nodePatience for the present main link.
	mainPatience time.Duration
	directLinks
	leaseLink leaseLinkPlan
}

// supervise keeps the Driver connected until it is closed, and closes it if its token has ended.
func (s *supervisor) supervise() {
	sweep := time.NewTimer(sweepEvery)
	defer sweep.Stop()
	// A nap ends with the first sweep after an attempt has begun. wake is nil unless one is going on.
	var wake <-chan struct{}
	var napBegan time.Time
	var slept int64
	for s.life.Err() == nil {
		select {
		case <-s.life.Done():
		case <-s.linkFailed:
			s.leave((*link).hasFailed)
		case result := <-s.dialed:
			s.finishDial(result)
		case <-wake:
			wake, slept = nil, min(int64(time.Since(napBegan)/sweepEvery), napSweeps-1)
			sweep.Reset(sweepEvery)
		case <-sweep.C:
			busy := s.sweep(slept + 1)
			if wake, slept = nil, 0; !busy {
				wake, slept, napBegan = s.attempted, napSweeps-1, time.Now()
			}
			sweep.Reset(time.Duration(slept+1) * sweepEvery)
		}
	}
	for _, l := range s.links {
		s.running.Go(func() { s.retireLink(l) })
	}
}

// sweep lets some sweeps' time pass. It reports whether the next must follow without a nap.
func (s *supervisor) sweep(sweeps int64) (busy bool) {
	s.now += sweeps
	s.finders.sweep()
	for _, l := range s.links {
		l.arriving = l.trickled.Swap(false) || l.conn.InSlowMessage()
		l.pending, l.awaited, l.excused = false, false, l.arriving
		l.slowness.sweep(s.now)
		busy = busy || l.arriving
	}
	if !busy {
		s.slowAnswer.clear()
	}
	routes, partitionStuck := s.routes.Load(), false
	for _, lane := range routes.lanes {
		prompt, urgent := lane.sweep(sweeps)
		s.countUse(lane.leader.node.Load(), prompt)
		busy = busy || urgent
		if lane.trouble.tick() > partitionPatience {
			partitionStuck = true
		}
	}
	for _, l := range s.links {
		if l.worked.Swap(false) {
			l.workedAt = s.now
		}
		busy = busy || l.awaited
	}
	if s.main.workedAt == s.now {
		s.mainPatience = nodePatience
	}
	s.leave(func(l *link) bool {
		if l.excused {
			l.trouble.end()
		}
		trouble := l.trouble.tick() - l.slowness.extra()
		if l != s.main {
			return trouble > nodePatience || routes.layout.Removed(l.node)
		}
		return (trouble > s.mainPatience || partitionStuck && !l.excused) && len(routes.layout.Nodes) > 1
	})
	s.planLinks()
	s.planLeaseLink()
	return busy
}

// leave stops using the links that have failed. It asks about each once.
func (s *supervisor) leave(hasFailed func(*link) bool) {
	var failed []*link
	s.links = slices.DeleteFunc(s.links, func(l *link) bool {
		if !hasFailed(l) {
			return false
		}
		failed = append(failed, l)
		return true
	})
	if len(failed) == 0 {
		return
	}
	for _, l := range failed {
		if l.forLeases {
			s.backOffLeaseLink(l.workedAt-l.openedAt > usePeriod)
			continue
		}
		s.backOff(l.node, l.workedAt-l.openedAt > usePeriod)
		for _, lane := range s.routes.Load().lanes {
			lane.leader.forget(l.node)
		}
	}
	if slices.Contains(failed, s.main) {
		s.replaceMain()
	}
	s.publish()
	for _, l := range failed {
		l.retired.Store(true)
		s.running.Go(func() { s.retireLink(l) })
	}
}

// replaceMain takes a direct link that works, or else dials until a node answers. Calls go on
// using the old link meanwhile.
func (s *supervisor) replaceMain() {
	old := s.main
	s.mainPatience = min(2*s.mainPatience, partitionPatience)
	if old.isBroken() {
		s.mainPatience = nodePatience
	}
	defer func() {
		for _, lane := range s.routes.Load().lanes {
			lane.trouble.end()
		}
	}()
	addrs := s.candidates(old.addr)
	for _, addr := range addrs {
		if i := slices.IndexFunc(s.links, func(l *link) bool { return l.addr == addr && s.isProven(l) }); i >= 0 {
			s.main = s.links[i]
			return
		}
	}
	// Nothing watches the direct links during a dial, so they are given up if that takes long.
	brief, cancel := context.WithTimeout(s.life, nodePatience)
	defer cancel()
	var next *link
	var err error
	if len(s.links) > 0 {
		next, _ = s.dial(brief, addrs)
	}
	if next == nil {
		s.leave(func(*link) bool { return true })
		next, err = s.dial(s.life, addrs)
	}
	if next != nil {
		next.slowness.inherit(&old.slowness)
		s.main = next
		s.add(next)
	} else if isBadToken(err) { // or else the Driver has been closed
		s.end(&givenUpError{Refusal(err), ErrClosed})
	}
}

// isProven tells whether a link has just worked, or just been opened. One that is merely open may well lead to a
// node that has lost the lead by being cut off, and which would be of no use for the main link.
func (s *supervisor) isProven(l *link) bool {
	return !l.forLeases && !l.draining && !l.hasFailed() &&
		!l.refused.Load() && (l.worked.Load() || s.now-l.workedAt <= provenSweeps)
}

// add takes a new link into use.
func (s *supervisor) add(l *link) {
	l.openedAt, l.workedAt, l.neededAt = s.now, s.now, s.now
	if s.main != nil {
		l.slowness.inherit(&s.main.slowness)
	}
	s.links = append(s.links, l)
	s.adoptLayout(l.greeting.Layout)
	s.publish()
	s.closeOutdatedLinks() // The news may have come since its greeting was checked.
	go s.receive(l)
}

// publish tells callers which links they may use.
func (s *supervisor) publish() {
	next := &paths{main: s.main, byNode: map[uint32]*link{}}
	for _, l := range s.links {
		switch {
		case l.draining:
		case l.forLeases:
			next.forLeases = l
		case l == s.main || l.node != s.main.node:
			next.byNode[l.node] = l
		}
	}
	s.paths.Store(next)
}
