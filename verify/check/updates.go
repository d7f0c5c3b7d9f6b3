package check

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

const runEnded = "run_ended"

// settled keeps the asks that have heard their update's outcome.
func settled(asks []*record.Op) []*record.Op {
	return where(asks, func(op *record.Op) bool { return op.Outcome == record.OK || op.Code == runEnded })
}

// A desk answers with the line that it appends, which differs in each execution.
func answersGoWithTheirWrites(h *history, f *finding) {
	lines, finals := map[string][]string{}, h.audited(record.Served, record.Read)
	if finals == nil {
		return
	}
	for _, final := range finals {
		for _, item := range final.Items {
			input, _, _ := strings.Cut(item.Value, ":")
			lines[input] = append(lines[input], item.Value)
			f.require(len(lines[input]) == 1 && !strings.HasSuffix(input, record.Failing), "%s has %q", final.Name, lines[input])
		}
	}
	for _, ask := range settled(h.ops[record.Ask]) {
		var due []string
		if ask.Outcome == record.OK && ask.Result != record.Sorry {
			due = []string{ask.Result}
		}
		f.require(slices.Equal(lines[ask.Value], due), "%v got %q, and its step wrote %q", ask, ask.Result, lines[ask.Value])
	}
}

// The audit repeats each update after its run's end.
func updatesHaveOneTrueOutcome(h *history, f *finding) {
	taken, controls := first(h.ops[record.Chose], value), meddlings(h)
	for input, asks := range groupBy(h.ops[record.Ask], value) {
		outcomes := settled(asks)
		for _, ask := range asks {
			f.require(ask.Client != record.Auditor || slices.Contains(outcomes, ask), "%v has no outcome", ask)
		}
		for _, ask := range outcomes {
			f.require(ask.Outcome == outcomes[0].Outcome && ask.Result == outcomes[0].Result, "%v got %q, and %v got %q", ask, ask.Result, outcomes[0], outcomes[0].Result)
			switch ask.Outcome {
			case record.NotApplied:
				f.require(taken[input] == nil, "%v was given to the code: %v", ask, taken[input])
			case record.Unknown:
				f.require(controls[ask.Name] != nil || taken[input] != nil && strings.HasSuffix(input, record.Ignored), "%v should have been answered, or not applied", ask)
			case record.OK:
				f.require(taken[input] != nil && taken[input].Start < ask.End, "%v was answered before %v", ask, taken[input])
			}
		}
	}
}

// A desk's code notes what each select gives it, at every replay. So a select begins after the first note of the one before.
func selectsTakeWhatCameFirst(h *history, f *finding) {
	messages := groupBy(h.of(record.Served, record.Ask, record.Memo), name)
	for id, notes := range groupBy(h.of(record.Served, record.Chose), name) {
		rounds, taken, sent := first(notes, func(op *record.Op) int64 { return op.Number }), first(notes, value), first(possible(messages[id]), value)
		for _, note := range notes {
			f.require(note.Value == rounds[note.Number].Value && (note.Value == "" || sent[note.Value] != nil && note.Number == taken[note.Value].Number),
				"%v against %v and %v, after %v", note, rounds[note.Number], taken[note.Value], sent[note.Value])
		}
		for round, note := range rounds {
			came, before := time.Duration(0), rounds[round-1]
			if send := sent[note.Value]; send != nil {
				came = send.Start
			} else if before != nil {
				came = before.Start + record.DeskPatience - h.slack(record.DeskPatience)
			}
			f.require(note.Start >= came, "%v is early", note)
			for _, memo := range acked(messages[id]) {
				if read := taken[memo.Value]; memo.Number == 1 && memo.End < came {
					f.require(read != nil && read.Number < round, "%v passed over %v", note, memo)
				}
			}
		}
	}
}

// A contest's last step reads the bits that its branches have left.
func racesLeaveOnlyTheirWinner(h *history, f *finding) {
	winners, children := groupBy(h.ops[record.Chose], name), runs(h, record.Sleeper)
	for id, run := range runs(h, record.Contest) {
		left, _ := outcome(run, "add0")
		child := children[id+record.Bound]
		f.require(run.Value == "completed" && (left.Value == "1" || left.Value == "2") && (child == nil || child.Value == "canceled"), "%v has %v, and the child %v", run, run.Items, child)
		for _, winner := range winners[id] {
			f.require(winner.Value == left.Value, "%v, but the bits %s were left", winner, left.Value)
		}
	}
}
