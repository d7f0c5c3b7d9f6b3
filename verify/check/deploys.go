package check

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

// The outside service acts once for each key. So each call that was ever begun must have one key, which is
// no other's, and must be in its run's history once. Otherwise somebody has paid twice, or for nothing.
func callsKeepTheirKeysThroughDeploys(h *history, f *finding) {
	calls := h.ops[record.Called]
	byPurpose, byKey := first(calls, stepOf), first(slices.Concat(charges(h), calls), value)
	for _, call := range calls {
		same, other := byPurpose[stepOf(call)], byKey[call.Value]
		f.require(same.Value == call.Value && stepOf(other) == stepOf(call), "%v against %v and %v", call, same, other)
	}
	byRun := groupBy(calls, name)
	for id, run := range runs(h, record.Sale, record.Invoice) {
		var made []string
		for purpose, call := range first(byRun[id], key) {
			made = append(made, purpose+":"+call.Value)
		}
		slices.Sort(made)
		f.require(slices.Equal(made, callResults(run)), "%v made the calls %q, and has the steps %v", run, made, run.Items)
	}
}

// callResults are those of a sale, sorted. Each is the call's purpose and its key.
func callResults(run *record.Op) (results []string) {
	for _, item := range run.Items {
		if slices.Contains(record.Purposes, item.Name) {
			results = append(results, item.Value)
		}
	}
	slices.Sort(results)
	return results
}

// Each version changes a sale in two places.
func versionsApplyWholeOrNotAtAll(h *history, f *finding) {
	for _, run := range runs(h, record.Sale) {
		made := map[string]int{}
		for _, result := range callResults(run) {
			made[record.StepOf(result)]++
		}
		always := []int{made[record.Pay], made[record.Notify], made[record.Pack], made[record.Label], made[record.Settle], made[record.Warn] + made[record.Fax]}
		f.require(run.Value == "completed" && slices.Equal(always, slices.Repeat([]int{1}, len(always))) && made[record.Insure] == made[record.Weigh],
			"%v made the calls %v", run, made)
	}
}

// Every change in the load's code is behind a version, so a run that is blocked, however briefly, is Keelson's doing.
func noRunIsBlocked(h *history, f *finding) {
	for ; h != nil; h = h.restored {
		f.judged += len(acked(h.ops[record.History]))
		for _, blocked := range h.ops[record.Blocked] {
			f.breach("%v", blocked)
		}
	}
}

// An operator resumes what it finds paused, so that all work can end. That must hide nothing, so each pause needs a reason.
func noRunNeedsAnOperator(h *history, f *finding) {
	controls, vouchesFor := meddlings(h), vouchesInARunsLife(h)
	forkMayBeHeld, called := reasonsToHoldAFork(h), first(charges(h), name)
	for id, pauses := range pausesFound(h) {
		holds := map[bool]int{}
		for i, found := range pauses {
			switch {
			case isHeld(found):
				holds[mayHaveNewKey(found)]++
				held := holds[mayHaveNewKey(found)]
				reasons := where(vouchesFor(id, found.Number), func(vouch *record.Op) bool { return vouch.Start < found.Start })
				f.require(held <= len(reasons), "%v is hold number %d, and %d vouches came in the run's life", found, held, len(reasons))
			case isHeldAsAFork(found):
				beforeItsCall := called[id] == nil || called[id].Start >= found.Start
				f.require(forkMayBeHeld(id) && beforeItsCall && !slices.ContainsFunc(pauses[:i], isHeldAsAFork), "%v has no reason, or is not the first of %v", found, pauses)
			default:
				f.require(wasAskedFor(found, controls[id], true), "%v came after %v", found, controls[id])
			}
		}
	}
	if h.restored == nil {
		return
	}
	// The backup may be from between a pause and its resume. The restore may hold each run once more,
	// and that hold also stands for any vouch that had yet to hold it.
	for id, pauses := range pausesFound(h.restored) {
		inTheBackup := min(len(vouchesFor(id, pauses[0].Number)), 1)
		overNewKeys := len(where(pauses, mayHaveNewKey))
		f.require(max(overNewKeys, len(where(pauses, isHeld))-overNewKeys) <= 1+inTheBackup && len(where(pauses, isHeldAsAFork)) <= 1, "the restored cluster held a run again: %v", pauses)
		for _, found := range pauses {
			f.require(isHeld(found) || isHeldAsAFork(found) && forkMayBeHeld(id) || wasAskedFor(found, controls[id], false), "in the restored cluster, %v came after %v", found, controls[id])
		}
	}
}

// vouchesInARunsLife gives the vouches that may each hold a run once, since a lost history could have had it.
// A courier's start is not recorded under its id, so the Unix nanosecond at which it began stands in.
// A relative is in doubt if its family is.
func vouchesInARunsLife(h *history) func(id string, began int64) []*record.Op {
	vouches := h.vouches()
	requests := groupBy(h.of("", record.Start, record.Launch, record.Fork), name)
	return func(id string, began int64) []*record.Op {
		return where(vouches, func(vouch *record.Op) bool {
			if starts := possible(requests[record.FounderOf(id)]); starts != nil {
				return slices.ContainsFunc(starts, func(start *record.Op) bool { return sentAt(h, start) < lostAt(h, vouch)+leeway })
			}
			return h.at(time.Unix(0, began)) < lostAt(h, vouch)+longestRequest
		})
	}
}

// sentAt is when a request says that it was first sent. Over HTTP that is by its node's clock, which may be slow.
// If that is fast, the request counts as having been retried for as long as it can be.
func sentAt(h *history, request *record.Op) time.Duration {
	slow := time.Duration(0)
	for _, fault := range h.ops[record.Fault] {
		if fault.Node == request.Node && (fault.Name == record.WrongTime || fault.Name == record.SetClock && fault.Overlaps(request)) {
			if slow = min(slow, fault.Span); fault.Span > time.Second {
				slow = min(slow, -retryWindow)
			}
		}
	}
	return request.Start + slow
}

// lostAt is the latest time that a vouch may give its loss. That is by a node's clock, which may be fast.
func lostAt(h *history, vouch *record.Op) time.Duration {
	fast := time.Duration(0)
	for _, fault := range h.ops[record.Fault] {
		if fault.Name == record.WrongTime || fault.Name == record.SetClock && fault.Overlaps(vouch) {
			fast = max(fast, fault.Span)
		}
	}
	return vouch.End + fast
}

const retryWindow = 10 * time.Minute

// longestRequest is more than any client of the load waits for an answer.
const longestRequest = 10 * time.Second

func isHeld(found *record.Op) bool        { return strings.Contains(found.Value, record.KeyInDoubt) }
func isHeldAsAFork(found *record.Op) bool { return strings.Contains(found.Value, record.CallInDoubt) }

// mayHaveNewKey tells the one further hold that a loss may cause. In this load, only continuing as new gives a run new keys.
func mayHaveNewKey(found *record.Op) bool {
	return strings.Contains(found.Value, record.KeyMayBeNew) && found.Generation > 0
}

// meddlings has what clients may have done to each run. It leaves out the operator's resumes.
func meddlings(h *history) map[string][]*record.Op {
	return groupBy(where(possible(h.ops[record.Control]), byAClient), name)
}

func byAClient(op *record.Op) bool { return op.Client != record.Auditor }

// pausesFound has each run's pauses. One that is found again, with no resume acknowledged in between, counts once.
func pausesFound(h *history) map[string][]*record.Op {
	pauses, resumes := map[string][]*record.Op{}, groupBy(h.audited("", record.Control), name)
	for _, found := range h.ops[record.Paused] {
		before := pauses[found.Name]
		if len(before) == 0 || before[len(before)-1].Value != found.Value ||
			slices.ContainsFunc(resumes[found.Name], func(resume *record.Op) bool {
				return resume.Start >= before[len(before)-1].Start && resume.End <= found.Start
			}) {
			pauses[found.Name] = append(before, found)
		}
	}
	return pauses
}

// wasAskedFor tells whether a client paused the run, and had no resume acknowledged that surely came after that.
func wasAskedFor(found *record.Op, controls []*record.Op, resumesCount bool) bool {
	return strings.Contains(found.Value, record.Meddling) && slices.ContainsFunc(controls, func(pause *record.Op) bool {
		return pause.Value == "pause" && (!resumesCount || pause.Outcome == record.Unknown ||
			!slices.ContainsFunc(acked(controls), func(resume *record.Op) bool { return resume.Value == "resume" && resume.Start > pause.End }))
	})
}

// reasonsToHoldAFork gives the rule: a fork may be held before its first call, if its source was paused or terminated at a moment when it
// may have begun one. A source that ended by itself has recorded all of its calls, and one that was stopped in its sleep had begun none.
func reasonsToHoldAFork(h *history) func(id string) bool {
	forks, controls := first(possible(h.ops[record.Fork]), name), meddlings(h)
	naps := first(where(acked(h.ops[record.Napping]), func(op *record.Op) bool { return op.Number == 1 }), name)
	orders, executions, vouchesFor := runs(h, record.Order), first(h.ops[record.Executed], value), vouchesInARunsLife(h)
	asleep := func(stop *record.Op) bool {
		nap, order := naps[stop.Name], orders[stop.Name]
		if nap == nil || order == nil || stop.Outcome != record.OK || nap.End > stop.Start {
			return false
		}
		away, _ := outcome(order, record.Away)
		return away.Value != "" && executions[away.Value] != nil && stop.End < executions[away.Value].Start+record.NapTime-h.slack(record.NapTime)
	}
	return func(id string) bool {
		fork := forks[id]
		if fork == nil {
			return false
		}
		// A vouch in the source's life may have paused it too. An order's start is always recorded.
		mayBeHeld := slices.ContainsFunc(vouchesFor(fork.Key, 0), func(vouch *record.Op) bool { return vouch.Start < fork.End })
		return mayBeHeld || slices.ContainsFunc(controls[fork.Key], func(stop *record.Op) bool {
			return (stop.Value == "pause" || stop.Value == "terminate") && stop.Start < fork.End && !asleep(stop)
		})
	}
}

// The source had begun its charge before the fork, and never recorded it. Only an operator may let the fork charge under a new key.
func forksAreHeldBeforeARepeatedCall(h *history, f *finding) {
	all, called, found := runs(h, record.Order, record.Refund), first(charges(h), name), first(h.ops[record.Paused], name)
	for _, fork := range possible(h.ops[record.Fork]) {
		source, call, again := all[fork.Key], called[fork.Key], called[fork.Name]
		if source == nil || call == nil || again == nil || call.Start > fork.Start {
			continue
		}
		if charge, _ := outcome(source, record.Charge); charge.Name == "" {
			f.require(found[fork.Name] != nil && found[fork.Name].Start < again.Start, "%v repeats %v, and nobody was asked", again, call)
		}
	}
}
