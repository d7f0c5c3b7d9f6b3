// Package check holds a record to each of Keelson's promises. It talks to no cluster.
//
// A check finds fault only with what no order of events could explain. So a request counts as
// having taken effect anywhere between its Start and its End, and one with an unknown outcome at
// any time after its Start, or never.
package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

// history is one cluster's record, by kind and in the order in which operations began.
type history struct {
	ops map[record.Kind][]*record.Op
	// restored is the record of the cluster that was made from a backup, or nil.
	restored *history
}

func newHistory(ops []*record.Op) *history {
	return &history{ops: groupBy(ops, func(op *record.Op) record.Kind { return op.Kind })}
}

// of lists the operations of some kinds whose names have a prefix.
func (h *history) of(prefix string, kinds ...record.Kind) (ops []*record.Op) {
	for _, kind := range kinds {
		ops = append(ops, where(h.ops[kind], func(op *record.Op) bool { return strings.HasPrefix(op.Name, prefix) })...)
	}
	slices.SortStableFunc(ops, func(a, b *record.Op) int { return int(a.Start - b.Start) })
	return ops
}

// audited lists what the audit got to read.
func (h *history) audited(prefix string, kind record.Kind) []*record.Op {
	return where(acked(h.of(prefix, kind)), func(op *record.Op) bool { return op.Client == record.Auditor })
}

// vouches lists those for the load's cluster. A drill's has a longer name, and was for another cluster.
func (h *history) vouches() []*record.Op {
	return where(h.ops[record.Fault], func(fault *record.Op) bool { return fault.Name == record.Vouch })
}

// slack is how much sooner than asked a time may end: log time counts milliseconds, a leader's clock
// may gain one part in a thousand, and log time may jump to other machines' clocks.
func (h *history) slack(span time.Duration) time.Duration {
	return time.Millisecond + span/1000 + h.ops[record.Begin][0].Span
}

// leaseSlack is slack without the jump, which must not shorten a lease.
func leaseSlack(span time.Duration) time.Duration { return time.Millisecond + span/1000 }

// at converts from the time of day.
func (h *history) at(t time.Time) time.Duration {
	begin := h.ops[record.Begin][0]
	return begin.Start + t.Sub(time.Unix(0, begin.Number))
}

func where(ops []*record.Op, keep func(*record.Op) bool) (kept []*record.Op) {
	for _, op := range ops {
		if keep(op) {
			kept = append(kept, op)
		}
	}
	return kept
}

func acked(ops []*record.Op) []*record.Op {
	return where(ops, func(op *record.Op) bool { return op.Outcome == record.OK })
}

// possible lists the requests that may have applied.
func possible(ops []*record.Op) []*record.Op {
	return where(ops, func(op *record.Op) bool { return op.Outcome != record.NotApplied })
}

func groupBy[K comparable](ops []*record.Op, key func(*record.Op) K) map[K][]*record.Op {
	groups := map[K][]*record.Op{}
	for _, op := range ops {
		groups[key(op)] = append(groups[key(op)], op)
	}
	return groups
}

func name(op *record.Op) string  { return op.Name }
func key(op *record.Op) string   { return op.Key }
func value(op *record.Op) string { return op.Value }

// first maps each key to the first operation that has it.
func first[K comparable](ops []*record.Op, key func(*record.Op) K) map[K]*record.Op {
	firsts := map[K]*record.Op{}
	for _, op := range slices.Backward(ops) {
		firsts[key(op)] = op
	}
	return firsts
}

// finding is what one check has looked at, and what was wrong with it.
type finding struct {
	judged   int
	breaches []string
	// undecided means that the check gave up on some part.
	undecided bool
}

// require counts one judgment, and notes a breach unless it holds.
func (f *finding) require(holds bool, format string, args ...any) {
	f.judged++
	if !holds {
		f.breach(format, args...)
	}
}

func (f *finding) breach(format string, args ...any) {
	f.breaches = append(f.breaches, fmt.Sprintf(format, args...))
}

// inRealTimeOrder requires that of any two writes, listed as they took effect, the later did not
// end before the earlier began.
func (f *finding) inRealTimeOrder(writes []*record.Op) {
	var lastBegun *record.Op
	for _, write := range writes {
		if lastBegun != nil && write.Outcome == record.OK && write.End < lastBegun.Start {
			f.breach("%v took effect after %v", write, lastBegun)
		}
		if lastBegun == nil || write.Start > lastBegun.Start {
			lastBegun = write
		}
	}
}
