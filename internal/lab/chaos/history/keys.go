package history

import (
	"maps"
	"slices"
)

// key is what is known of one key.
type key struct {
	ops      []Op
	versions map[string]uint64 // of the values that anyone saw
	seenAt   map[string]Time   // when that first was
	changes  map[int][]Op      // by watcher
	deletes  []uint64          // their versions, rising
	values   []string          // by version, after the absence that it began with
	reads    map[string]int    // those that the search must place, by value
}

func (c *checker) checkKeys() {
	for _, ops := range c.byName(Get, StaleGet, Put, Swap, Change) {
		k := c.learnKey(ops)
		c.checkWrites(k)
		c.checkWatches(k)
		c.checkSessions(k)
		c.checkLinearizable(k)
	}
}

func (c *checker) learnKey(ops []Op) *key {
	k := &key{ops: ops, versions: map[string]uint64{}, seenAt: map[string]Time{}, changes: map[int][]Op{}, reads: map[string]int{}}
	first := map[uint64]Op{}
	for _, op := range ops {
		if op.Kind == Change {
			k.changes[op.Client] = append(k.changes[op.Client], op)
		}
		if op.Outcome != Done || op.Number == 0 {
			continue
		}
		if earlier, seen := first[op.Number]; seen {
			if earlier.Value != op.Value {
				c.fail(Linearizable, "one version has two values", earlier, op)
			}
			continue
		}
		first[op.Number] = op
		if op.Value == "" {
			k.deletes = append(k.deletes, op.Number)
			continue
		}
		c.hold(Idempotent, k.versions[op.Value] == 0, "one write has two versions", first[k.versions[op.Value]], op)
		k.versions[op.Value], k.seenAt[op.Value] = op.Number, op.Return
	}
	slices.Sort(k.deletes)
	k.values = []string{""}
	for _, version := range slices.Sorted(maps.Keys(first)) {
		k.values = append(k.values, first[version].Value)
	}
	return k
}

func (c *checker) checkWrites(k *key) {
	written := map[string]bool{"": true}
	for _, op := range k.ops {
		if (op.Kind == Put || op.Kind == Swap) && op.Value != "" {
			written[op.Value] = true
			c.holdOutcome(op, k.versions[op.Value] != 0)
		}
	}
	for _, op := range k.ops {
		if op.Outcome == Done && !written[op.Value] {
			c.fail(Linearizable, "a value was read that nobody wrote", op)
		}
	}
}

func (c *checker) checkWatches(k *key) {
	for _, changes := range k.changes {
		var last Op
		for _, change := range changes {
			c.hold(Watches, change.Number > last.Number, "a change came twice, or out of order", last, change)
			last = change
		}
		if len(changes) < len(k.versions)+len(k.deletes) {
			c.fail(Watches, "a watch missed changes of a key: this many", len(k.versions)+len(k.deletes)-len(changes), last)
		}
	}
}

func (c *checker) checkSessions(k *key) {
	seen := map[int]highWater{}
	for _, op := range k.ops {
		if op.Outcome != Done || op.Kind == Change {
			continue
		}
		session := seen[op.Client]
		floor, version := session.before(op.Call), k.versions[op.Value]
		if op.Value == "" && floor.number > 0 {
			// The oldest absence that the session may see is the first delete from its floor on.
			if i, _ := slices.BinarySearch(k.deletes, floor.number); i < len(k.deletes) {
				version = k.deletes[i]
			}
		}
		if op.Kind == StaleGet {
			c.hold(Sessions, version >= floor.number, "a stale read went back", floor.by, op)
		}
		session.raise(version, op)
		seen[op.Client] = session
	}
}

func (c *checker) checkCounters() {
	for name, ops := range c.byName(Add, Sum) {
		byKey, bySum, maybe := map[string]Op{}, map[uint64]Op{}, map[string]bool{}
		var sums highWater
		for _, op := range ops {
			if op.Kind == Add && op.Outcome != NotApplied {
				maybe[op.Value] = true
			}
		}
		for _, op := range done(ops, Add) {
			if first, repeat := byKey[op.Value]; repeat {
				c.hold(Idempotent, first.Number == op.Number, "a repeat did not get the first answer", first, op)
				continue
			}
			other, taken := bySum[op.Number]
			c.hold(Durable, !taken, "two adds left the same sum", other, op)
			byKey[op.Value], bySum[op.Number] = op, op
			sums.raise(op.Number, op)
		}
		for _, sum := range done(ops, Sum) {
			c.hold(Durable, sum.Number >= max(uint64(len(byKey)), sums.before(sum.Call).number), "a counter lost adds", name, len(byKey), sum)
			c.hold(Idempotent, sum.Number <= uint64(len(maybe)), "a counter has more than was added", name, len(maybe), sum)
		}
	}
}

func (c *checker) checkExpiry() {
	for _, ops := range c.byName(PutWithTTL, Expiry) {
		for _, lend := range done(ops, PutWithTTL) {
			for _, gone := range done(ops, Expiry) {
				c.hold(NeverEarly, gone.Return >= lend.Call.Add(lend.Span-grain), "a key expired early", lend, gone)
			}
		}
	}
}
