package history

import (
	"slices"
	"strconv"
)

func (c *checker) checkStreams() {
	for name, ops := range c.byName(Append, Effect, End, Record, Handled, Kept, Tally) {
		final := done(ops, Kept)
		if len(final) != 1 {
			c.fail(Ordered, "a stream has no single final read to be judged by", name)
			continue
		}
		kept := final[0].Values
		c.checkAppends(name, ops, kept)
		c.checkEnds(ops)
		c.checkFollowers(ops, kept)
		c.checkGroup(ops, kept)
		for _, op := range done(ops, Tally) {
			c.hold(Atomic, op.Expect == strconv.FormatUint(op.Number, 10), "a stream and the key that counts it differ", op)
		}
	}
}

func (c *checker) checkAppends(name string, ops []Op, kept []string) {
	// Blame for a record that nobody owns up to goes to the steps, if any step wrote here.
	once := Idempotent
	if len(done(ops, Effect)) > 0 {
		once = StepsOnce
	}
	unclaimed := map[string]int{}
	for offset, value := range kept {
		_, twice := unclaimed[value]
		c.hold(once, !twice, "a record was appended twice", name, value)
		unclaimed[value] = offset
	}
	for _, op := range ops {
		if op.Kind != Append && op.Kind != Effect {
			continue
		}
		offset, applied := unclaimed[op.Values[0]]
		for _, value := range op.Values {
			delete(unclaimed, value)
		}
		counted := op.Expect == "" || op.Expect == strconv.Itoa(offset)
		if op.Kind == Effect {
			c.hold(StepsOnce, applied && counted, "a recorded step's effect is missing, or is not the one recorded", op, offset)
			continue
		}
		c.holdOutcome(op, applied)
		if !applied {
			continue
		}
		whole := slices.Equal(op.Values, kept[offset:min(offset+len(op.Values), len(kept))])
		c.hold(Ordered, whole && (op.Outcome != Done || op.Number == uint64(offset)), "an append is torn, or not where it was said to be", op, offset)
		if op.Expect != "" {
			c.hold(Atomic, counted, "an append applied although its condition did not hold", op, offset)
		}
	}
	for value := range unclaimed {
		c.fail(once, "a stream has a record that no request or history tells of", name, value)
	}
}

// checkEnds holds offsets to the order of real time.
func (c *checker) checkEnds(ops []Op) {
	var ends highWater
	for _, op := range ops {
		if op.Outcome == Done && (op.Kind == Append || op.Kind == End) {
			floor := ends.before(op.Call)
			c.hold(Ordered, op.Number >= floor.number, "a stream's end went back", floor.by, op)
			ends.raise(op.Number+uint64(len(op.Values)), op)
		}
	}
}

func isKept(op Op, kept []string) bool {
	return op.Number < uint64(len(kept)) && kept[op.Number] == op.Value
}

func (c *checker) checkFollowers(ops []Op, kept []string) {
	next := map[int]uint64{}
	for _, op := range done(ops, Record) {
		c.hold(Ordered, op.Number == next[op.Client] && isKept(op, kept), "a follower skipped, repeated or misread a record", op, next[op.Client])
		next[op.Client] = op.Number + 1
	}
}

func (c *checker) checkGroup(ops []Op, kept []string) {
	next := uint64(0)
	for _, op := range done(ops, Handled) {
		c.hold(Groups, op.Number <= next && isKept(op, kept), "a group skipped or misread a record", op, next)
		next = max(next, op.Number+1)
	}
}

// checkMirrors compares each inbox with the stream whose records were sent to it.
func (c *checker) checkMirrors() {
	kept := c.byName(Kept)
	for _, mirror := range done(c.ops, Mirror) {
		copies, originals := done(kept[mirror.Name], Kept), done(kept[mirror.Expect], Kept)
		if len(copies) != 1 || len(originals) != 1 {
			c.fail(Relayed, "a stream has no single final read to be judged by", mirror)
			continue
		}
		got, sent := copies[0].Values, originals[0].Values
		for i := range max(len(got), len(sent)) - 1 { // each ends with a seal of its own
			c.hold(Relayed, i < min(len(got), len(sent)) && got[i] == sent[i], "a message is lost, repeated or out of order at this offset", mirror, i)
		}
	}
}
