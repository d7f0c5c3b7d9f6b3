package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Promise is something that Keelson says of itself.
type Promise int

// The first six are the design's, in its order. The others come from the SDK's documentation.
const (
	Durable Promise = iota
	Linearizable
	Ordered
	StepsOnce
	OneHolder
	CatchesUp
	Minority
	Sessions
	Watches
	Groups
	JobOrder
	Atomic
	Idempotent
	NeverEarly
	RunsEnd
	Bookings
	Honest
	Scans
	Counts
	Relayed
	Seamless
	promises
)

func (p Promise) String() string {
	return [promises]string{
		Durable:      "1. an acknowledged write survives",
		Linearizable: "2. keys are linearizable",
		Ordered:      "3. a stream has one order, and no gaps",
		StepsOnce:    "4. a recorded step runs and applies once",
		OneHolder:    "5. a job has one holder, and an ack is final",
		CatchesUp:    "6. a lost disk catches up before it answers",
		Minority:     "a minority refuses requests",
		Sessions:     "stale reads never go back",
		Watches:      "a watch sees each change once, in order",
		Groups:       "a consumer group skips no record",
		JobOrder:     "jobs keep their order and their attempts",
		Atomic:       "transactions are atomic",
		Idempotent:   "a retry or an idempotency key applies once",
		NeverEarly:   "no timer, delay, lease or TTL ends early",
		RunsEnd:      "a run starts once, and ends as it should",
		Bookings:     "bookings reserve and charge once",
		Honest:       `"not applied" is true`,
		Scans:        "a scan has each key once, in order",
		Counts:       "a queue's counts are right",
		Relayed:      "what steps send arrives once, in order",
		Seamless:     "a split without faults causes no error",
	}[p]
}

// Verdict is what a record says of one promise.
type Verdict struct {
	Promise Promise
	Checked int      // operations
	Broken  []string // each time that it was
}

// grain is the slack given to durations, since the cluster counts whole milliseconds.
const grain = 2 * time.Millisecond

// Check judges a record that ends with the final reads of a healed cluster. The result is indexed by Promise.
func Check(ops []Op) []Verdict {
	c := &checker{ops: slices.Clone(ops), verdicts: make([]Verdict, promises)}
	for p := range promises {
		c.verdicts[p].Promise = p
	}
	slices.SortStableFunc(c.ops, func(a, b Op) int { return cmp.Compare(a.Return, b.Return) })
	c.checkKeys()
	c.checkCounters()
	c.checkExpiry()
	c.checkStreams()
	c.checkQueues()
	c.checkRuns()
	c.checkSteps()
	c.checkBookings()
	c.checkProbes()
	c.checkScans()
	c.checkCounts()
	c.checkMirrors()
	c.checkCalm()
	return c.verdicts
}

type checker struct {
	ops      []Op // by Return
	verdicts []Verdict
}

// hold counts one check of a promise.
func (c *checker) hold(p Promise, holds bool, broken string, evidence ...any) {
	c.verdicts[p].Checked++
	if !holds {
		c.fail(p, broken, evidence...)
	}
}

func (c *checker) fail(p Promise, broken string, evidence ...any) {
	for _, e := range evidence {
		broken += fmt.Sprintf("\n\t%v", e)
	}
	c.verdicts[p].Broken = append(c.verdicts[p].Broken, broken)
}

// holdOutcome compares what a writer was told with what became of its write.
func (c *checker) holdOutcome(op Op, applied bool) {
	switch op.Outcome {
	case Done:
		c.hold(Durable, applied, "an acknowledged write is gone", op)
	case NotApplied:
		c.hold(Honest, !applied, "a write that was not applied had an effect", op)
	}
}

// byName groups the ops of some kinds.
func (c *checker) byName(kinds ...Kind) map[string][]Op {
	groups := map[string][]Op{}
	for _, op := range c.ops {
		if slices.Contains(kinds, op.Kind) {
			groups[op.Name] = append(groups[op.Name], op)
		}
	}
	return groups
}

// done picks the ops of one kind that succeeded.
func done(ops []Op, kind Kind) (picked []Op) {
	for _, op := range ops {
		if op.Kind == kind && op.Outcome == Done {
			picked = append(picked, op)
		}
	}
	return picked
}

// highWater is the highest of some numbers, as it stood at any time.
type highWater []mark

type mark struct {
	number uint64
	by     Op
}

// raise takes ops in the order of their Return.
func (h *highWater) raise(number uint64, by Op) {
	if len(*h) == 0 || number > (*h)[len(*h)-1].number {
		*h = append(*h, mark{number, by})
	}
}

func (h highWater) before(t Time) mark {
	i, _ := slices.BinarySearchFunc(h, t, func(m mark, t Time) int { return cmp.Compare(m.by.Return, t) })
	if i == 0 {
		return mark{}
	}
	return h[i-1]
}

// expectedCodes are the errors that a well-formed request may meet.
var expectedCodes = []string{"", "conflict", "lease_lost", "not_found", "wrong_status", "overloaded", "unavailable"}

func (c *checker) checkProbes() {
	for _, op := range c.ops {
		switch op.Kind {
		case Isolated:
			c.hold(Minority, op.Outcome != Done, "a node that was cut off served a request", op)
		case Comeback:
			c.hold(CatchesUp, op.Outcome != Done || op.Value == op.Expect, "a node answered from its lost disk", op)
		}
		if !slices.Contains(expectedCodes, op.Code) {
			c.fail(Honest, "a good request got an error that no fault excuses", op)
		}
	}
}
