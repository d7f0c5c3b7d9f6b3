package check

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

type step struct{ run, name string }

func stepOf(op *record.Op) step { return step{op.Name, op.Key} }

// runs has the final history of each run of some workflows.
func runs(h *history, workflows ...string) map[string]*record.Op {
	return first(where(acked(h.ops[record.History]), func(op *record.Op) bool { return slices.Contains(workflows, op.Key) }), name)
}

// outcome finds the first record of a step in a history.
func outcome(run *record.Op, step string) (item record.Item, succeeded bool) {
	if at := slices.IndexFunc(run.Items, func(item record.Item) bool { return item.Name == step }); at >= 0 {
		return run.Items[at], run.Items[at].Error == ""
	}
	return item, false
}

// A frozen worker may run a step's code late, but only if it checked its lease before anybody knew of the record.
func recordedStepsNeverRunAgain(h *history, f *finding) {
	recorded, leased := first(h.ops[record.Recorded], stepOf), groupBy(h.ops[record.Leased], stepOf)
	for _, start := range h.ops[record.Leased] {
		known := recorded[stepOf(start)]
		f.require(known == nil || start.Start < known.Start, "%v came after %v", start, known)
	}
	for s, executions := range groupBy(h.ops[record.Executed], stepOf) {
		if len(executions) > len(leased[s]) {
			f.breach("%v ran %d times, after %d checks of a lease", s, len(executions), len(leased[s]))
		}
	}
}

// Every execution of a commit has a result of its own, which it also appends.
func effectsMatchHistories(h *history, f *finding) {
	recorded := map[string]string{}
	for id, run := range runs(h, record.Order, record.Child) {
		for _, item := range run.Items {
			if slices.Contains([]string{record.Home, record.Away, record.Last, record.Undo}, item.Name) && item.Error == "" {
				recorded[item.Value] = id
			}
		}
	}
	for _, prefix := range []string{record.Effects, record.Sent} {
		applied, finals := map[string]int{}, h.audited(prefix, record.Read)
		for _, final := range finals {
			for _, item := range final.Items {
				if applied[item.Value]++; recorded[item.Value] == "" {
					f.breach("%s has %q, which is in no history", final.Name, item.Value)
				}
			}
		}
		for result, id := range recorded {
			if finals != nil && (prefix == record.Effects || record.StepOf(result) == record.Home) {
				f.require(applied[result] == 1, "%q of the run %s is %d times under %s", result, id, applied[result], prefix)
			}
		}
	}
}

func charges(h *history) []*record.Op {
	return where(h.ops[record.Executed], func(op *record.Op) bool { return strings.HasPrefix(op.Key, record.Charge) })
}

func callsHaveOneKeyEach(h *history, f *finding) {
	byStep, byKey := first(charges(h), stepOf), first(charges(h), value)
	for _, call := range charges(h) {
		same, other := byStep[stepOf(call)], byKey[call.Value]
		f.require(same.Value == call.Value && stepOf(other) == stepOf(call), "%v against %v and %v", call, same, other)
	}
}

func runsStartOnceAndEndRightly(h *history, f *finding) {
	all := runs(h, record.Order, record.Gated, record.Rounds, record.Sale, record.Invoice, record.Trip, record.Family, record.Desk, record.Contest)
	if len(all) == 0 {
		return
	}
	controls := meddlings(h)
	for id, starts := range groupBy(where(h.ops[record.Start], func(op *record.Op) bool { return op.Key != record.Brief }), name) {
		run, created := all[id], where(acked(starts), func(op *record.Op) bool { return op.Number == 1 })
		f.require(len(created) <= 1 && (run != nil || acked(starts) == nil) && (run == nil || possible(starts) != nil), "%v led to %v", starts, run)
		due := "completed"
		if starts[0].Value == record.Failing {
			due = "failed"
		}
		if run != nil && controls[id] == nil && run.Value != due {
			f.breach("%v should have %s", run, due)
		}
	}
	for id, listed := range groupBy(h.ops[record.History], name) {
		if len(listed) > 1 {
			f.breach("the run %s was listed %d times", id, len(listed))
		}
	}
}

// A run that fails or is canceled undoes its step. No step is undone twice, whichever forks share it.
func compensationsRunOnce(h *history, f *finding) {
	undoneBy := map[string]*record.Op{}
	for _, run := range runs(h, record.Order) {
		away, done := outcome(run, record.Away)
		undo, undone := outcome(run, record.Undo)
		if done && run.Value != "terminated" {
			f.require(undone == (run.Value != "completed"), "%v has the steps %v", run, run.Items)
		}
		if undone {
			f.require(undoneBy[away.Value] == nil && strings.HasSuffix(undo.Value, " "+away.Value), "%v and %v undid %q", run, undoneBy[away.Value], away.Value)
			undoneBy[away.Value] = run
		}
	}
}

// The sleep begins after the execution whose result was recorded for the step before it.
func timersNeverFireEarly(h *history, f *finding) {
	executions, woken := first(h.ops[record.Executed], value), first(charges(h), name)
	for id, run := range runs(h, record.Order) {
		away, _ := outcome(run, record.Away)
		if before, after := executions[away.Value], woken[id]; away.Value != "" && before != nil && after != nil {
			f.require(after.Start-before.Start >= record.NapTime-h.slack(record.NapTime), "%v came %v after %v", after, after.Start-before.Start, before)
		}
	}
}

// An order waits twice, and is sent one signal, several times. Its first wait begins after its first charge.
func signalsArriveOnce(h *history, f *finding) {
	sends, charged := groupBy(possible(h.ops[record.Signal]), name), first(charges(h), name)
	for id, run := range runs(h, record.Order) {
		var waits, got []record.Item
		for _, item := range run.Items {
			if item.Name == record.Answer {
				if waits = append(waits, item); item.Error == "" {
					got = append(got, item)
				}
			}
		}
		accepted := where(acked(sends[id]), func(op *record.Op) bool { return op.Number == 1 })
		f.require(len(accepted) <= 1 && (got == nil || len(got) == 1 && sends[id] != nil && got[0].Value == sends[id][0].Value), "%v got %v from %v", run, got, sends[id])
		for _, send := range accepted {
			if call := charged[id]; call != nil && waits != nil && waits[0].Error != "" && send.End < call.Start+record.WaitTime-h.slack(record.WaitTime) {
				f.breach("%v was in time for %v, which got %v", send, run, waits)
			}
		}
	}
}

func forksCopyAndTakeOver(h *history, f *finding) {
	all, executed := runs(h, record.Order, record.Refund), first(h.ops[record.Executed], stepOf)
	if len(all) == 0 {
		return
	}
	heirs := map[string]*record.Op{}
	for _, op := range h.ops[record.Fork] {
		fork, source := all[op.Name], all[op.Key]
		f.require(op.Outcome == record.Unknown || (fork != nil) == (op.Outcome == record.OK), "%v led to %v", op, fork)
		if fork == nil {
			continue
		}
		n := int(op.Number)
		if source == nil || len(source.Items) < n || len(fork.Items) < n || !slices.Equal(source.Items[:n], fork.Items[:n]) {
			f.breach("%v does not begin as its source %v does", op, source)
			continue
		}
		for _, copied := range fork.Items[:n] {
			if again := executed[step{op.Name, copied.Name}]; again != nil {
				f.breach("%v repeats a step that %v copied", again, op)
			}
		}
		if _, hasEffects := outcome(fork, record.Home); hasEffects && n > 0 {
			if _, undone := outcome(source, record.Undo); undone || heirs[op.Key] != nil {
				f.breach("%v took over effects that were undone, or that %v has", op, heirs[op.Key])
			}
			heirs[op.Key] = op
		}
	}
}

// A call or a commit elsewhere that is under way may still be recorded. But a commit at home that ran
// after the answer may not, and a run that had most of its sleep ahead of it cannot complete.
func controlsTakeEffect(h *history, f *finding) {
	all, executions := runs(h, record.Order), first(h.ops[record.Executed], value)
	for _, control := range acked(h.ops[record.Control]) {
		run := all[control.Name]
		if run == nil || control.Value != "terminate" && control.Value != "cancel" {
			continue
		}
		ranAfter := func(step string, moment time.Duration) bool {
			item, succeeded := outcome(run, step)
			return succeeded && executions[item.Value] != nil && executions[item.Value].Start > moment
		}
		f.require(!ranAfter(record.Home, control.End) && (run.Value != "completed" || !ranAfter(record.Away, control.End-record.NapTime/2)),
			"%v went on after %v", run, control)
	}
}

// Each branch adds one to a key of its own in each generation. The history is that of the last.
func branchesAndGenerationsRunOnce(h *history, f *finding) {
	for _, run := range runs(h, record.Rounds) {
		var counts []int
		for _, item := range run.Items {
			if strings.HasPrefix(item.Name, record.Count) {
				counts = append(counts, number(item.Value))
			}
		}
		f.require(slices.Equal(counts, slices.Repeat([]int{record.Generations}, 3)), "%v counted to %v", run, counts)
	}
}

func workflowsKeepToTheirConcurrency(h *history, f *finding) {
	for _, run := range runs(h, record.Gated) {
		inside, _ := outcome(run, record.Enter)
		f.require(number(inside.Value) >= 1 && number(inside.Value) <= record.RunConcurrency, "%v counted %q of its kind", run, inside.Value)
	}
}

func runsAreKeptForTheirRetention(h *history, f *finding) {
	starts := first(acked(h.ops[record.Start]), name)
	for _, look := range h.ops[record.Describe] {
		f.require(look.Code != "not_found" || look.End >= starts[look.Name].Start+record.MaxAge-h.slack(record.MaxAge), "%v came too soon after %v", look, starts[look.Name])
	}
}

// A tick's run is named after its time. Ticks may be left out only in an outage of the schedule's route that outlasts madeUpFor.
func schedulesStartEachTimeOnce(h *history, f *finding) {
	executed, ticks := first(h.ops[record.Executed], name), map[time.Duration]bool{}
	removed := acked(h.ops[record.Unschedule])
	var times []time.Duration
	for _, final := range h.audited(record.Ticks, record.Read) {
		for _, item := range final.Items {
			_, stamp, _ := strings.Cut(item.Value, "@")
			t, err := time.Parse(time.RFC3339, stamp)
			due, run := h.at(t), executed[item.Value]
			f.require(err == nil && !ticks[due] && run != nil && run.Start >= due-h.slack(0) && (removed == nil || due <= removed[0].End+h.slack(0)),
				"%s ran twice, early or after its schedule's removal: %v", item.Value, run)
			ticks[due], times = true, append(times, due)
		}
	}
	if times == nil {
		return
	}
	beats := acked(h.of(record.Heartbeat, record.Put))
	served := func(from, to time.Duration) bool {
		return slices.ContainsFunc(beats, (&record.Op{Start: from, End: to}).Overlaps)
	}
	for due := slices.Min(times); due < slices.Max(times); due += time.Second {
		if !ticks[due] && served(due-madeUpFor/2, due+time.Second) && served(due-2*time.Second, due+madeUpFor/2) {
			f.breach("no run was started for %d, though its partition was serving before and after", due)
		}
	}
}

// madeUpFor is the longest outage after which a schedule of each second starts all of its runs.
const madeUpFor = 100 * time.Second
