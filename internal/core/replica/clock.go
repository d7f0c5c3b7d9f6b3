package replica

import (
	"math"
	"slices"
	"time"

	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/replica/replicapb"
)

const (
	clockTicks = second / 2 // between two rounds of reading the group's clocks
	// A round that has no majority when the next begins takes answers until it is this old. It is as long as a resting leader's round lasts.
	lateRoundTime = int64(RestTime / time.Microsecond)
	// maxSkew is how far apart two clocks may be and both count as right.
	maxSkew = int64(250 * time.Millisecond / time.Microsecond)
	// A wall clock that leaps ahead of the monotonic one by more than leastSleep may show that the machine has slept.
	leastSleep = 4 * maxSkew
	// A monotonic clock may gain or lose one part in driftParts, which is twice what Linux will slew it by.
	driftParts = 1000
	// stallTime is the most that the steady clock gains while a leader does not run, or waits longer for a commit than it has of late.
	// Nobody could renew a lease meanwhile. It is far above any healthy commit, and leaves a worker most of its lease.
	stallTime = 500 * time.Millisecond
	// recentTicks is for how long a slow commit shows that others like it are the leader's pace, and no stall.
	recentTicks = 30 * second
)

// Stamp is the time of an entry. Neither of its clocks ever goes back.
type Stamp struct {
	Time   int64 // Unix microseconds; jumps only to a time that a majority's clocks have reached
	Steady int64 // microseconds; never advances faster than real time, and stands while a leader is stalled, so leases count on it
	Lag    int64 // microseconds by which Time may yet jump to catch up; a delay must allow for it
	// Ceiling is no earlier than the true time, even where Lag falls short. A fast clock can put it far ahead.
	Ceiling int64
	Term    uint64
}

// stamp is a Stamp as it is logged, in microseconds.
type stamp struct {
	time, steady, lag int64
	ceiling           int64 // the true time was no later than this
}

func (s stamp) inTerm(term uint64) Stamp {
	return Stamp{Time: s.time, Steady: s.steady, Lag: s.lag, Ceiling: s.ceiling, Term: term}
}

// clock makes a leader's stamps. Any majority of readings holds one from a
// right clock. So the majority-th latest is not ahead of the true time, and the
// majority-th earliest is not behind it. journal/design/log-time.md has the argument.
type clock struct {
	last stamp  // of the last applied entry
	term uint64 // of that entry
	seen int64  // a monotonic time after it was made

	// The newest stamped entry to reach the log, and when. A new leader often
	// applies its predecessor's last entry only after the election.
	newest  position
	arrived int64
	// recalled is the arrival that an earlier process has noted, or 0. Its monotonic clock may have had another origin.
	recalled int64

	// All of these are offsets from the leader's monotonic clock.
	offset  stamp
	reached int64   // what a majority's clocks have reached
	nearby  []int64 // for each reading from reached up: the most that a right clock shows, if that one is right
	second  int64   // the same for the latest reading that is well below the ceiling
	agedTo  int64   // the monotonic time up to which they allow for drift
	own     int64   // this node's wall clock, when offset.ceiling was measured
	heard   bool    // reached and offset.ceiling were measured in this term

	// told is the latest time that this replica has stamped or told in its present term as leader.
	told int64
	// stalledFrom is the monotonic time from which the steady clock stands, unless the leader has served again by then.
	stalledFrom int64
	// waited counts the ticks since the leader last served, so a freeze adds none. slowest is the most of late, from the tick slowestAt.
	waited, slowest, slowestAt int64
	// toldSteady is the latest steady time of this term. The allowance for drift must not take a clock back that stands.
	toldSteady int64

	round clockRound
	late  clockRound // the round before, for as long as neither has a majority
}

// clockRound is one reading of the group's clocks. Readings of different rounds
// are never mixed: two clocks that were wrong in turn would make a majority.
type clockRound struct {
	id       uint64
	tick     int64
	asked    int64 // monotonic
	own      int64 // the offset of this node's wall clock then
	unread   []NodeID
	majority int
	earliest []int64 // each node's offset if it read its clock as the answer arrived
	latest   []int64 // and if it read it as the question left
}

func (round *clockRound) hasMajority() bool { return len(round.earliest) >= round.majority }

// observe takes note of an entry that has been applied.
func (c *clock) observe(entry position, at stamp, mono time.Duration) {
	c.last, c.term, c.seen = at, entry.term, mono.Microseconds()
	if entry.term == c.newest.term && entry.index <= c.newest.index { // One leader made both, in this order.
		c.seen = c.arrived
	}
}

// takeOver continues from the last stamp. Of the time since, the steady clock counts only what this machine's monotonic
// clock has seen pass. Wall clocks prove nothing to it: that they were set forward looks just like an outage.
func (c *clock) takeOver(mono time.Duration, term uint64) {
	now := mono.Microseconds()
	c.age(now)
	passed := now - c.seen - mostDrift(now-c.seen)
	if then := min(c.last.time, c.last.ceiling); c.recalled != 0 && c.seen == c.recalled && then+passed > now+c.offset.ceiling {
		// That is more than even the fastest clock of a majority allows, so the origin has changed, and the witness shows nothing.
		passed = max(now+c.reached-then, 0)
	}
	if format.VouchedBetween(c.term, term) {
		// Numbers are about to leap by log time. If that was ahead, the vouch has waited for the clocks to pass it, and it must not run on meanwhile.
		passed = min(passed, max(now+c.reached-c.last.time, 0))
	}
	c.told, c.toldSteady, c.stalledFrom, c.waited = 0, c.last.steady, now+stallTime.Microseconds(), 0
	c.offset.steady = c.last.steady + passed - now
	c.offset.time = max(c.last.time+passed-now, c.reached)
}

// age moves each offset to its safe side, by as much as the monotonic clock may have drifted.
func (c *clock) age(now int64) {
	drift := mostDrift(now - c.agedTo)
	c.agedTo += drift * driftParts
	c.offset.time -= drift
	c.offset.steady -= drift
	c.reached -= drift
	c.offset.ceiling += drift
}

func mostDrift(elapsed int64) int64 { return (elapsed + driftParts - 1) / driftParts }

// leaveOutStall takes the time for which the leader has been stalled out of the steady clock, for good.
func (c *clock) leaveOutStall(now int64) {
	if now > c.stalledFrom {
		c.offset.steady -= now - c.stalledFrom
		c.stalledFrom = now
	}
}

// watchForStall ends each Advance. A leader serves if that has applied an entry, or if none is left to apply.
// It is not stalled either while it has waited no longer than for a recent commit, or a slow disk would stretch every lease.
func (r *Replica) watchForStall(appliedBefore position) {
	if !r.leader.leading {
		return
	}
	c, now := &r.clock, r.host.Mono().Microseconds()
	c.leaveOutStall(now)
	if r.applied != appliedBefore || r.applied.index >= r.leader.proposed {
		if c.waited >= c.slowest || r.ticks-c.slowestAt > recentTicks {
			c.slowest, c.slowestAt = c.waited, r.ticks
		}
		c.waited = 0
	}
	if from := now + (r.Rest() + stallTime).Microseconds(); c.waited <= c.slowest || from < c.stalledFrom {
		c.stalledFrom = from
	}
}

func (c *clock) stamp(wall, now int64) stamp {
	c.leaveOutStall(now)
	c.age(now)
	// The monotonic clock stands still while a machine sleeps, and the ceiling must not. So it follows a jump
	// of the wall clock, until the next round. An error that the last round has outvoted is left out.
	ceiling := now + c.offset.ceiling
	jump := wall - now - c.own
	ceiling = max(ceiling, min(wall, ceiling+jump))
	c.told = max(c.told, c.last.time, now+c.offset.time)
	c.toldSteady = max(c.toldSteady, now+c.offset.steady)
	lag := c.lag()
	if jump > 2*maxSkew { // Any of the readings may have been right before it, and be out of date now.
		lag = max(lag, ceiling-c.told)
	}
	return stamp{time: c.told, steady: c.toldSteady, lag: lag, ceiling: ceiling}
}

// lag is how far log time may trail the true time. If a bare majority's clocks
// disagree, the latest is left out, or a fast one would hold timers up for as
// long as it is wrong. But any that is behind log time itself is surely slow.
// So if the true time is beyond the lag, it is close to the ceiling.
func (c *clock) lag() int64 {
	latest := c.offset.ceiling
	if i, _ := slices.BinarySearch(c.nearby, c.offset.time); i < len(c.nearby) {
		latest = min(latest, max(c.nearby[i], c.second))
	}
	return max(latest-c.offset.time, 0)
}

// Now returns what a leader would stamp now. Any other replica returns its last applied stamp.
func (r *Replica) Now() Stamp {
	if !r.leader.leading {
		return r.clock.last.inTerm(r.applied.term)
	}
	return r.stamp().inTerm(r.term)
}

// stamp reads each clock once. If the ceiling saw a jump before Time did, retention would never count it.
func (r *Replica) stamp() stamp {
	wall, now := r.host.Wall().UnixMicro(), r.host.Mono().Microseconds()
	if len(r.peers) == 0 { // its own clock is the majority, so a jump need not wait for a round
		r.clock.offset.time = max(r.clock.offset.time, wall-now)
	}
	return r.clock.stamp(wall, now)
}

// AwaitsClocks is true of a leader whose machine may have slept since it last read the group's clocks. If its own is slow,
// only the others can show how late it may be. It asks them at once.
func (r *Replica) AwaitsClocks() bool {
	own := r.wallOffset()
	if len(r.peers) == 0 || own-r.clock.own <= leastSleep {
		return false
	}
	if own-r.clock.round.own > leastSleep {
		r.wake()
		r.askClocks()
	}
	return own-r.clock.own > leastSleep
}

func (r *Replica) wallOffset() int64 { return r.host.Wall().UnixMicro() - r.host.Mono().Microseconds() }

func (r *Replica) tickClock() {
	r.clock.waited++
	if r.ticks-r.clock.round.tick >= clockTicks {
		r.askClocks()
	} else if !r.clock.heard {
		r.sendClockQuestion()
	}
}

// askClocks asks only the voters, and in a joint table the new ones: every quorum has a majority of those.
func (r *Replica) askClocks() {
	r.clock.late = clockRound{}
	if !r.clock.round.hasMajority() {
		r.clock.late = r.clock.round
	}
	voters := confState(r.members).Voters
	r.clock.round = clockRound{id: r.rand.Uint64(), tick: r.ticks, asked: r.host.Mono().Microseconds(), majority: len(voters)/2 + 1}
	for _, id := range voters {
		r.clock.round.unread = append(r.clock.round.unread, nodeOf(id))
	}
	wall := r.host.Wall().UnixMicro()
	r.clock.round.own = wall - r.host.Mono().Microseconds()
	r.readClock(&r.clock.round, r.cfg.Node, wall)
	r.sendClockQuestion()
}

func (r *Replica) sendClockQuestion() {
	for _, node := range r.clock.round.unread {
		r.send(node, &replicapb.Message{Clock: &replicapb.Clock{Round: r.clock.round.id}})
	}
}

func (r *Replica) receiveClock(from NodeID, m *replicapb.Clock) {
	if m.Wall == nil {
		r.send(from, &replicapb.Message{Clock: &replicapb.Clock{Round: m.Round, Wall: new(r.host.Wall().UnixMicro())}})
	} else if m.Round == r.clock.round.id {
		r.readClock(&r.clock.round, from, *m.Wall)
	} else if m.Round == r.clock.late.id && r.mayFinishLateRound() {
		r.readClock(&r.clock.late, from, *m.Wall)
	}
}

// mayFinishLateRound is false if this node's clock was set since it was read, for another may have gone wrong in its turn.
func (r *Replica) mayFinishLateRound() bool {
	wall, now := r.host.Wall().UnixMicro(), r.host.Mono().Microseconds()
	jump := wall - now - r.clock.late.own
	return now-r.clock.late.asked < lateRoundTime && max(jump, -jump) < maxSkew
}

// readClock adds a node's reading to the round. From a majority on, each reading sets the offsets anew.
func (r *Replica) readClock(round *clockRound, node NodeID, wall int64) {
	c := &r.clock
	i := slices.Index(round.unread, node)
	if i < 0 {
		return
	}
	round.unread = slices.Delete(round.unread, i, i+1)
	round.earliest = append(round.earliest, wall-r.host.Mono().Microseconds())
	round.latest = append(round.latest, wall-round.asked)
	if !round.hasMajority() {
		return
	}
	majority := round.majority
	c.age(r.host.Mono().Microseconds())
	slices.Sort(round.earliest)
	slices.Sort(round.latest)
	furthest := round.earliest[len(round.earliest)-majority:] // the majority whose clocks are furthest on
	c.reached = furthest[0]
	c.offset.ceiling, c.own = round.latest[majority-1], round.own
	c.nearby, c.second = c.nearby[:0], math.MinInt64
	for _, earliest := range furthest {
		most := earliest + r.host.Mono().Microseconds() - round.asked + maxSkew
		c.nearby = append(c.nearby, most)
		if earliest < c.offset.ceiling-2*maxSkew {
			c.second = most
		}
	}
	c.offset.time = max(c.offset.time, c.reached)
	c.heard, c.late = true, clockRound{}
}
