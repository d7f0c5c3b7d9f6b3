package history

import (
	"cmp"
	"slices"
)

// job is what is known of one job.
type job struct {
	push Op
	ops  []Op
	pops []Op // by fencing token
	acks []Op // those that applied
	dead bool
}

func (c *checker) checkQueues() {
	appended := map[string]bool{}
	for _, kept := range done(c.ops, Kept) {
		for _, value := range kept.Values {
			appended[value] = true
		}
	}
	lines := map[string][]*job{}
	for _, ops := range c.byName(Push, Pop, Extend, Release, Ack, Dead) {
		i := slices.IndexFunc(ops, func(op Op) bool { return op.Kind == Push })
		if i < 0 {
			c.fail(OneHolder, "a job came out that nobody pushed", ops[0])
			continue
		}
		for n, op := range ops {
			// The stream tells what became of an ack in a transaction.
			if op.Kind == Ack && op.Outcome == Unknown && op.Value != "" {
				ops[n].Outcome = NotApplied
				if appended[op.Value] {
					ops[n].Outcome = Done
				}
			}
		}
		j := &job{push: ops[i], ops: ops, pops: done(ops, Pop), acks: done(ops, Ack), dead: len(done(ops, Dead)) > 0}
		slices.SortFunc(j.pops, func(a, b Op) int { return cmp.Compare(a.Number, b.Number) })
		c.checkFate(j)
		c.checkLeases(j)
		if j.push.Value != "" {
			lines[j.push.Value] = append(lines[j.push.Value], j)
		}
	}
	for _, line := range lines {
		c.checkOrder(line)
	}
}

// checkFate relies on the queue having been drained.
func (c *checker) checkFate(j *job) {
	maybeAcked := slices.ContainsFunc(j.ops, func(op Op) bool { return op.Kind == Ack && op.Outcome != NotApplied })
	if j.push.Outcome == NotApplied {
		c.holdOutcome(j.push, j.dead || len(j.pops) > 0)
	} else if j.push.Outcome == Done || len(j.pops) > 0 {
		c.hold(Durable, j.dead || maybeAcked, "a job vanished", j.ops)
	}
	for _, ack := range j.acks {
		final := len(j.acks) == 1 && !j.dead && len(j.pops) > 0 && j.pops[len(j.pops)-1].Number == ack.Number
		c.hold(OneHolder, final, "a job came back after its ack, or was acked by a former holder", j.ops)
	}
}

func (c *checker) checkLeases(j *job) {
	for i, pop := range j.pops {
		c.hold(JobOrder, pop.Attempt <= j.push.Attempt, "a job had too many attempts", j.push, pop)
		if j.push.Span > 0 {
			c.hold(NeverEarly, pop.Return >= j.push.Call.Add(j.push.Span-grain), "a delayed job came early", j.push, pop)
		}
		until := c.heldUntil(j, pop)
		if i+1 == len(j.pops) {
			break
		}
		next := j.pops[i+1]
		c.hold(OneHolder, next.Number > pop.Number && next.Attempt > pop.Attempt, "one lease was given out twice", pop, next)
		c.hold(OneHolder, next.Return >= until, "a job had two live leases", j.ops)
		for _, extend := range done(j.ops, Extend) {
			if extend.Number == pop.Number {
				c.hold(OneHolder, extend.Call <= next.Return, "a former holder extended its lease", next, extend)
			}
		}
	}
}

// heldUntil is how long a holder could count on its lease.
func (c *checker) heldUntil(j *job, pop Op) Time {
	until := pop.Call.Add(pop.Span - grain)
	for _, op := range j.ops {
		switch {
		case op.Number != pop.Number || op.Kind == Pop:
		case op.Code == "lease_lost":
			c.hold(NeverEarly, op.Return >= until, "a lease ended early", j.ops)
		case op.Kind == Extend && op.Outcome == Done:
			until = max(until, op.Call.Add(op.Span-grain))
		case op.Kind == Release && op.Outcome != NotApplied:
			return min(until, op.Call)
		}
	}
	return until
}

// checkOrder takes the jobs of one order key, which one client pushed one after the other.
func (c *checker) checkOrder(line []*job) {
	slices.SortFunc(line, func(a, b *job) int { return cmp.Compare(a.push.Call, b.push.Call) })
	var busy Op // the latest request that found an earlier job still there
	for _, j := range line {
		if len(j.pops) > 0 {
			c.hold(JobOrder, j.pops[0].Return >= busy.Call, "a job overtook an earlier one with its order key", busy, j.pops[0])
		}
		for _, op := range j.ops {
			// A push without an answer may have applied after the next one.
			if j.push.Outcome == Done && op.Outcome == Done && op.Kind != Dead && op.Call > busy.Call {
				busy = op
			}
		}
	}
}

// checkCounts holds the ready jobs of a queue that nobody consumes between the pushes that were
// acknowledged before the count began, and those that were sent before it ended.
func (c *checker) checkCounts() {
	for _, ops := range c.byName(PushIdle, Count) {
		var sent, acknowledged []Time
		for _, op := range ops {
			if op.Kind == PushIdle && op.Outcome != NotApplied {
				sent = append(sent, op.Call)
				if op.Outcome == Done {
					acknowledged = append(acknowledged, op.Return)
				}
			}
		}
		slices.Sort(sent)
		for _, count := range done(ops, Count) {
			least, _ := slices.BinarySearch(acknowledged, count.Call)
			most, _ := slices.BinarySearch(sent, count.Return)
			holds := uint64(least) <= count.Number && count.Number <= uint64(most) && count.Value == count.Expect
			c.hold(Counts, holds, "a queue's counts are wrong; the bounds on its ready jobs follow", count, least, most)
		}
	}
}
