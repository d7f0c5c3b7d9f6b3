package check

import (
	"slices"
	"strings"

	"keelson.dev/keelson/verify/record"
)

// answer is what a start does about the run that has its id.
type answer int

const (
	gives answer = iota
	refuses
	replaces
)

// policyAnswer is the table of docs/guides/run-ids.md, for a run that is still live or has ended.
func policyAnswer(start, run *record.Op, live bool) answer {
	policy := start.IfEnded
	if live {
		policy = start.IfRunning
	}
	switch {
	case policy == record.PolicyReplace, policy == record.PolicyReplaceIfFailed && run.Result != "completed":
		return replaces
	case policy == record.PolicyUseExisting, policy != record.PolicyFail && start.Value == run.Value:
		return gives
	}
	return refuses
}

// succession is all that is known of one id of the workflow Echo.
type succession struct {
	// runs begins with the latest.
	runs []*record.Op
	// starts are Launch and Execute, and looks are those and Await.
	starts, looks []*record.Op
}

func successions(h *history) (all []succession) {
	holders := groupBy(h.audited(record.Echo, record.Holder), name)
	if len(holders) == 0 {
		return nil
	}
	for id, looks := range groupBy(h.of(record.Echo, record.Launch, record.Execute, record.Await), name) {
		slices.SortFunc(holders[id], func(a, b *record.Op) int { return int(a.Number - b.Number) })
		all = append(all, succession{runs: holders[id], looks: looks, starts: where(looks, func(op *record.Op) bool { return op.Kind != record.Await })})
	}
	return all
}

// age is 0 for the latest run, and -1 for a uid that the id never had.
func (s succession) age(uid string) int {
	return slices.IndexFunc(s.runs, func(run *record.Op) bool { return run.UID == uid })
}

// firstTry is the start itself, or the first with its idempotency key, whose answer it may have got.
func (s succession) firstTry(start *record.Op) *record.Op {
	return s.starts[slices.IndexFunc(s.starts, func(op *record.Op) bool { return op == start || op.Key != "" && op.Key == start.Key })]
}

// mayAnswer tells whether a start may have met the run of some age, and its policies then give that answer.
// It cannot have met a run that was known to be replaced, nor have found one live that was known to have ended.
// Nothing terminates these runs but a start that replaces them, so one that is terminated was live to the last.
func (s succession) mayAnswer(start *record.Op, age int, want answer) bool {
	run, began := s.runs[age], s.firstTry(start).Start
	mayBeLive, mayHaveEnded := want != replaces || run.Result == "terminated", run.Result != "terminated"
	for _, look := range s.looks {
		if look.Outcome != record.OK || look.End >= began || look.UID == "" {
			continue
		} else if known := s.age(look.UID); known >= 0 && known < age {
			return false
		} else if known == age && look.Kind == record.Await {
			mayBeLive = false
		}
	}
	return mayBeLive && policyAnswer(start, run, true) == want || mayHaveEnded && policyAnswer(start, run, false) == want
}

func (s succession) mayHaveCreated(start *record.Op, age int) bool {
	return start.Value == s.runs[age].Value && (age == len(s.runs)-1 || s.mayAnswer(start, age+1, replaces))
}

func (s succession) anyRun(holds func(age int) bool) bool {
	for age := range s.runs {
		if holds(age) {
			return true
		}
	}
	return false
}

func isResultOf(result string, run *record.Op) bool {
	if run.Result == "terminated" {
		return result == run.Result
	}
	return strings.Contains(result, record.Listed(run.Value))
}

func startsGiveOnlyTheirOwnResults(h *history, f *finding) {
	for _, s := range successions(h) {
		for _, op := range acked(s.looks) {
			switch age := s.age(op.UID); op.Kind {
			case record.Await:
				f.require(age >= 0 && isResultOf(op.Result, s.runs[age]), "%v is not the result of its run among %v", op, s.runs)
			case record.Launch:
				f.require(age >= 0 && (op.Number == 1 && s.mayHaveCreated(op, age) || op.Number == 0 && s.mayAnswer(op, age, gives)),
					"%v got the wrong run among %v", op, s.runs)
			default:
				f.require(s.anyRun(func(age int) bool {
					return isResultOf(op.Result, s.runs[age]) && (s.mayHaveCreated(op, age) || s.mayAnswer(op, age, gives))
				}), "%v got the wrong result among %v", op, s.runs)
			}
		}
	}
}

// A start creates at most one run, however often it is repeated under its key, and is refused only for a reason.
func idsPassOnAsPoliciesSay(h *history, f *finding) {
	for _, s := range successions(h) {
		creators := where(possible(s.starts), func(op *record.Op) bool {
			return op.Outcome == record.Unknown || op.Kind == record.Execute || op.Number == 1
		})
		for input, runs := range groupBy(s.runs, value) {
			tries := first(where(creators, func(op *record.Op) bool { return op.Value == input }), s.firstTry)
			f.require(len(runs) <= len(tries), "%v came of %d starts", runs, len(tries))
		}
		for age, run := range s.runs {
			told := first(where(creators, func(op *record.Op) bool { return op.UID == run.UID }), s.firstTry)
			f.require(len(told) <= 1 && slices.ContainsFunc(creators, func(op *record.Op) bool { return s.mayHaveCreated(op, age) }),
				"%v came of no start that may replace the run before it, or of several: %v", run, s.starts)
		}
		answered := first(acked(s.starts), s.firstTry)
		for _, start := range s.starts {
			if before := answered[s.firstTry(start)]; before != nil && before != start && before.End < start.Start {
				f.require(start.Code != "already_exists" && (start.Outcome != record.OK || start.UID == before.UID), "%v repeats %v", start, before)
			} else if start.Code == "already_exists" {
				f.require(s.anyRun(func(age int) bool { return s.mayAnswer(start, age, refuses) }), "%v was refused for none of %v", start, s.runs)
			}
		}
	}
}
