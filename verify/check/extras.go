package check

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

// leeway is how much later than its time something may end or be heard of, on a crowded machine.
const leeway = 500 * time.Millisecond

// Each add to a counter is the same request, so none is a different one under a key that its route has seen.
func idempotencyKeysAreKeptByRoute(h *history, f *finding) {
	for _, add := range h.of(record.Counters+"{twin", record.Add) {
		f.require(add.Code != "idempotency_mismatch", "%v", add)
	}
}

// No request of the load lasts for a minute, so none has a reason to be given up as too old.
func noRequestIsTooOld(h *history, f *finding) {
	for _, ops := range h.ops {
		for _, op := range where(ops, func(op *record.Op) bool { return op.Client != "" && op.Outcome == record.Unknown }) {
			f.require(op.Code != "too_old", "%v", op)
		}
	}
}

// The TTL began before the put was answered, and the read took effect after it was sent.
func keysExpireInTime(h *history, f *finding) {
	puts := first(acked(h.of(record.Overdue, record.Put)), name)
	for _, get := range acked(h.of(record.Overdue, record.Get)) {
		if put := puts[get.Name]; put != nil && get.Start > put.End+put.Span+h.slack(put.Span)+leeway {
			f.require(get.Value == "", "%v began %v after the TTL of %v", get, get.Start-put.End-put.Span, put)
		}
	}
}

// Each job is acked at once. A lease that is refused so soon, after a pop that took longer than it lasts, ran out on its way.
func popsInTransactionsGiveLiveLeases(h *history, f *finding) {
	acks := first(h.of(record.TxQueue, record.Ack), key)
	for _, pop := range acked(h.of(record.TxQueue, record.Pop)) {
		if ack := acks[pop.Key]; ack != nil {
			f.require(ack.Code != "lease_lost" || ack.End-pop.End > pop.Span/8 || pop.End-pop.Start < pop.Span, "%v gave a lease that was over: %v", pop, ack)
		}
	}
}

func popsInTransactionsFindReadyJobs(h *history, f *finding) {
	for _, op := range h.ops[record.PopAll] {
		if op.Outcome == record.OK || op.Code == "too_large" {
			f.require(op.Number == 0, "%v says that no job is ready", op)
		}
	}
}

// Each of an invoice's two branches makes its old call or its new one.
func branchesTakeOnePath(h *history, f *finding) {
	calls := groupBy(h.ops[record.Called], name)
	for id, run := range runs(h, record.Invoice) {
		made := first(calls[id], key)
		oneOf := func(a, b string) bool { return (made[a] == nil) != (made[b] == nil) }
		f.require(run.Value == "completed" && oneOf(record.Label, record.Weigh) && oneOf(record.Fax, record.Warn), "%v made the calls %v", run, calls[id])
	}
}

// A trip needs a second or so. One whose code still runs this long after the audit began is going round.
const longestTrip = 30 * time.Second

// The key is no longer busy once the audit has given up waiting, so a history alone would not show a run that went round until then.
func stepsFailElsewhereToo(h *history, f *finding) {
	attempts, auditBegan := groupBy(h.ops[record.Leased], name), h.ops[record.Unschedule]
	for id, run := range runs(h, record.Trip) {
		if all := attempts[id]; all != nil && auditBegan != nil && all[len(all)-1].Start > auditBegan[0].Start+longestTrip {
			f.breach("%v went round %d times, until %v", run, len(all), all[len(all)-1])
		}
		leg, _ := outcome(run, record.Away)
		_, undone := outcome(run, record.Undo)
		f.require(run.Value == "failed" && leg.Error != "" && undone, "%v has the steps %v", run, run.Items)
	}
}

// The step's own code takes a twentieth of its time-out. So it can fail only if its worker stood still during an attempt.
func soundStepsDoNotFail(h *history, f *finding) {
	attempts, standstills := groupBy(h.ops[record.Leased], name), slices.Concat(h.of(record.PauseWorker, record.Fault), h.ops[record.Suspended])
	for id, run := range runs(h, record.Rush) {
		frozen := slices.ContainsFunc(attempts[id], func(attempt *record.Op) bool {
			return slices.ContainsFunc(standstills, (&record.Op{Start: attempt.Start, End: attempt.End + record.RushTimeout}).Overlaps)
		})
		if run.Value == "completed" || !frozen {
			f.require(run.Value == "completed", "%v has the steps %v", run, run.Items)
		}
	}
}

// A fork's id is that of its source with more behind the braces, and it copies the source's charge.
func chargesAreRefundedOnce(h *history, f *finding) {
	refunds := where(h.ops[record.Called], func(call *record.Op) bool { return call.Key == record.Refund })
	for _, calls := range groupBy(refunds, func(call *record.Op) string { return strings.SplitAfter(call.Name, "}")[0] }) {
		f.require(len(first(calls, value)) == 1, "one charge was refunded under several keys: %v", calls)
	}
}

// A terminate may cross the start of a call. But one that was answered well before the code came to the call does not.
func noCallBeginsAfterATerminate(h *history, f *finding) {
	calls := groupBy(h.ops[record.Acted], name)
	for _, terminate := range where(acked(h.of(record.Dawdler, record.Control)), byAClient) {
		late := where(calls[terminate.Name], func(call *record.Op) bool { return call.Start > terminate.End+leeway })
		f.require(late == nil, "%v came after %v", late, terminate)
	}
}

// One client uses each id, and nothing of its own is under way when it starts a run with a policy.
func replacingStartsReplace(h *history, f *finding) {
	for _, starts := range groupBy(h.of(record.Roamer, record.Launch), name) {
		for i, start := range starts[1:] {
			if start.Outcome == record.OK || start.Code == "already_exists" {
				f.require(start.Number == 1 && start.UID != starts[i].UID, "%v did not replace the run of %v", start, starts[i])
			}
		}
	}
}

// A chime is named after its schedule and its time. Only a schedule's first form is frequent enough for a time to fall in its life.
func schedulesStandOnlyAsAsked(h *history, f *finding) {
	requests := groupBy(h.of(record.Chime, record.Plan, record.Unplan), name)
	for id := range runs(h, record.Chime) {
		schedule, stamp, _ := strings.Cut(id, "@")
		t, err := time.Parse(time.RFC3339, stamp)
		schedule, due := strings.Trim(schedule, "{}"), h.at(t)
		f.require(err == nil && slices.ContainsFunc(possible(requests[schedule]), func(plan *record.Op) bool {
			ended := plan.Outcome == record.OK && slices.ContainsFunc(acked(requests[schedule]), func(next *record.Op) bool {
				return next.Start > plan.End && next.End+h.slack(0) < due
			})
			return plan.Kind == record.Plan && plan.Start-leeway < due && !ended && plan.Span == time.Second
		}), "the run %s was due at %d, against %v", id, due, requests[schedule])
	}
}

func writesAfterAVouchAreKept(h *history, f *finding) { looksAreRight(h, f, record.VouchForOldDisk) }
func raisedRetentionKeepsWhatIsThere(h *history, f *finding) {
	looksAreRight(h, f, record.RaiseRetention)
}
func liftedRetentionKeepsRecords(h *history, f *finding) { looksAreRight(h, f, record.LiftRetention) }

func looksAreRight(h *history, f *finding, drill string) {
	for _, look := range where(acked(h.ops[record.Look]), func(op *record.Op) bool { return op.Name == drill }) {
		f.require(slices.Contains(look.Items, record.Item{Value: look.Value}), "%v should have found one of %v", look, look.Items)
	}
}

// Every step of an exercise must succeed, so one that could not go on breaks its promise too.
func exerciseWentRight(h *history, f *finding, exercise string) {
	looksAreRight(h, f, exercise)
	for _, op := range h.ops[record.Fault] {
		if op.Name == exercise {
			f.require(op.Outcome == record.OK, "%s could not go on: %s", exercise, op.Error)
		}
	}
}
