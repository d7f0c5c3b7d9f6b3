package history

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the search for one key's linearization. Running out of it is a failure.
const searchTimeout = time.Minute

// register is a key's state. Versions tell the order of its writes, and holding the search to that
// order keeps it short however many requests were under way at once.
type register struct {
	writes int // how many of key.values it has had
	reads  int // of the latest
}

// step is the model: it tells whether an op can come next, and what state it leaves.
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
