package check

import (
	"slices"
	"time"

	"keelson.dev/keelson/verify/record"
)

// A job must be given back if its partition can be told within five seconds. It surely could if the
// client or node that made the pops got an answer from there after each, and never had to wait for this long.
const longestSilence = 2 * time.Second

// Each of these queues has one job, with one attempt. It is judged unless docs/guarantees.md lets a lease
// count: when the partition was out of reach, an answer over HTTP was lost, or the node could not know of a hang-up.
func abandonedPopsCostNoAttempt(h *history, f *finding) {
	finals := first(h.audited(record.Fragile, record.Dead), name)
	cuts := where(h.ops[record.Fault], func(op *record.Op) bool { return slices.Contains(record.Cuts, op.Name) })
	for queue, ops := range groupBy(h.of(record.Fragile, record.Offer, record.Poll, record.HangUp, record.Reach), name) {
		seen := slices.ContainsFunc(acked(ops), func(op *record.Op) bool { return op.Kind == record.Poll && op.Value != "" })
		if final := finals[queue]; inTouchThroughout(ops) && !hangUpWasHeldBack(ops, cuts) && (seen || final != nil) {
			f.require(seen || final.Items == nil, "the job of %s is a dead letter that nobody saw, after %v", queue, ops)
		}
	}
}

// A hang-up comes first, and its news has until the next pop or push to arrive.
func hangUpWasHeldBack(ops, cuts []*record.Op) bool {
	next := slices.IndexFunc(ops, func(op *record.Op) bool { return op.Kind == record.Poll || op.Kind == record.Offer })
	return ops[0].Kind == record.HangUp && next > 0 && slices.ContainsFunc(cuts, (&record.Op{Start: ops[0].Start, End: ops[next].Start}).Overlaps)
}

func inTouchThroughout(ops []*record.Op) bool {
	heard := ops[0].Start
	for _, op := range ops {
		switch op.Kind {
		case record.Poll:
			if op.Code == "no_answer" {
				return false
			}
		case record.Reach:
			if op.Outcome != record.OK || op.End-heard > longestSilence {
				return false
			}
			heard = op.End
		}
	}
	return true
}
