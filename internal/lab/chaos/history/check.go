package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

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
	c.checkCharges()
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
