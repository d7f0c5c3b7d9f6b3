package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for one key's linearization. Running out of it is a failure.
const searchTimeout = time.Minute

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

// register is a key's state. Versions tell the order of its writes, and holding the search to that
// order keeps it short however many requests were under way at once.
type register struct {
	writes int // how many of key.values it has had
	reads  int // of the latest
}

func (k *key) step(state, input, _ any) (bool, any) {
	r, op := state.(register), input.(Op)
	value, ended := k.values[r.writes], r.writes+1 == len(k.values)
	matches := op.Kind == Put || value == op.Expect
	switch {
	case op.Kind == Get:
		return value == op.Value, register{r.writes, r.reads + 1}
	case op.Outcome == NotApplied:
		return !matches, r
	case !ended && matches && op.Value == k.values[r.writes+1]:
		// A value never comes back, so all who read it must have done so by now.
		return value == "" || r.reads == k.reads[value], register{writes: r.writes + 1}
	case op.Outcome == Unknown:
		return ended, r // it did nothing
	}
	return matches && value == "" && op.Value == "", r
}

func (c *checker) checkLinearizable(k *key) {
	var ops []Op
	for _, op := range k.ops {
		write := op.Kind == Put || op.Kind == Swap
		switch {
		case write && op.Outcome == Unknown && op.Value == "":
			op.Return = math.MaxInt64
		case write && op.Outcome == Unknown && k.versions[op.Value] != 0:
			// The watches tell which of these applied, which spares the search from trying both.
			op.Outcome, op.Return = Done, k.seenAt[op.Value]
		case (write || op.Kind == Get) && op.Outcome == Done:
		case op.Kind == Swap && op.Outcome == NotApplied && op.Code == "conflict":
		default:
			continue
		}
		ops = append(ops, op)
	}
	c.verdicts[Linearizable].Checked += len(ops)
	var calls []porcupine.Operation
	for _, op := range withoutEnclosingReads(k.withoutPlainConflicts(ops)) {
		if op.Kind == Get {
			k.reads[op.Value]++
		}
		calls = append(calls, porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)})
	}
	model := porcupine.Model{Init: func() any { return register{} }, Step: k.step}
	if result := porcupine.CheckOperationsTimeout(model, calls, searchTimeout); result != porcupine.Ok {
		c.fail(Linearizable, "no order of a key's operations explains their answers", k.ops[0].Name, result)
	}
}

// withoutPlainConflicts drops each lost swap that has a place in any order of the rest: beside an
// operation within its time that found or left another value, or at its own end, if a later value than
// it expected had been seen by then. So the verdict is the same, and the search need not try their subsets.
func (k *key) withoutPlainConflicts(ops []Op) []Op {
	return slices.DeleteFunc(slices.Clone(ops), func(lost Op) bool {
		expected := k.versions[lost.Expect]
		return lost.Outcome == NotApplied && slices.ContainsFunc(ops, func(op Op) bool {
			return op.Outcome == Done && op.Return <= lost.Return && op.Value != lost.Expect &&
				(op.Call >= lost.Call || expected != 0 && k.versions[op.Value] > expected)
		})
	})
}

// withoutEnclosingReads drops each read whose time encloses that of another with the same answer. It
// fits wherever that one does, so the verdict is the same. But after a wrong turn, the search would
// try every subset of the reads that had waited out one outage.
func withoutEnclosingReads(ops []Op) (kept []Op) {
	slices.SortFunc(ops, func(a, b Op) int { return cmp.Compare(b.Call, a.Call) })
	firstReturn := map[string]Time{} // by value, among the reads that began no earlier
	for _, op := range ops {
		if op.Kind == Get {
			if inner, ok := firstReturn[op.Value]; ok && inner <= op.Return {
				continue
			}
			firstReturn[op.Value] = op.Return
		}
		kept = append(kept, op)
	}
	return kept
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
	for _, ops := range c.byName(Lend, Expiry) {
		for _, lend := range done(ops, Lend) {
			for _, gone := range done(ops, Expiry) {
				c.hold(NeverEarly, gone.Return >= lend.Call.Add(lend.Span-grain), "a key expired early", lend, gone)
			}
		}
	}
}
