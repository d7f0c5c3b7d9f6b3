package check

import (
	"slices"
	"strings"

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

// The audit resumes what it finds paused, so that all work can end. That must hide nothing: a client
// must have asked for that pause, and have had no resume acknowledged that surely came after it. Or the run
// is a fork that a client has asked for, and is held before a call that its source may have made.
func noRunNeedsAnOperator(h *history, f *finding) {
	controls := groupBy(where(possible(h.ops[record.Control]), func(op *record.Op) bool { return op.Client != record.Auditor }), name)
	forks := groupBy(possible(h.ops[record.Fork]), name)
	unexplained := func(found *record.Op, resumesCount bool) bool {
		if strings.Contains(found.Value, record.CallInDoubt) {
			return len(forks[found.Name]) == 0
		}
		return !strings.Contains(found.Value, record.Meddling) || !slices.ContainsFunc(controls[found.Name], func(pause *record.Op) bool {
			return pause.Value == "pause" && (!resumesCount || pause.Outcome == record.Unknown || !slices.ContainsFunc(acked(controls[found.Name]),
				func(resume *record.Op) bool { return resume.Value == "resume" && resume.Start > pause.End }))
		})
	}
	for _, found := range h.ops[record.Paused] {
		f.require(!unexplained(found, true), "%v came after %v", found, controls[found.Name])
	}
	if h.restored != nil { // the backup may be from between a pause and its resume, and a restore pauses runs whose keys are in doubt
		for _, found := range h.restored.ops[record.Paused] {
			f.require(strings.Contains(found.Value, record.KeyInDoubt) || !unexplained(found, false), "in the restored cluster, %v came after %v", found, controls[found.Name])
		}
	}
}
