package check

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/verify/record"
)

// A report shows this many of a promise's breaches, and this much of each.
const (
	breachesShown = 5
	breachBytes   = 1500
)

// Report adds up the verdicts on some records.
type Report struct {
	outside  map[string]int
	builds   map[string]int
	outcomes map[record.Outcome]int
	faults   map[string]int
	tallies  []tally
	// suspended is how long the machine stood still, in all.
	suspended time.Duration
}

// tally is what is known of one promise. Its faults are those of the records in which it was judged.
type tally struct {
	finding
	faults int
}

// NewReport takes the counts of faults that are in no record, since somebody else made them.
func NewReport(outside map[string]int) *Report {
	return &Report{outside: outside, builds: map[string]int{}, outcomes: map[record.Outcome]int{}, faults: map[string]int{}, tallies: make([]tally, len(promises))}
}

// Add checks the record in a folder.
func (r *Report) Add(dir string) error {
	ops, err := record.Load(dir)
	if err != nil {
		return err
	}
	h := newHistory(ops)
	if h.ops[record.Begin] == nil {
		return fmt.Errorf("there is no record in %s", dir)
	}
	if ops, err = record.Load(filepath.Join(dir, record.RestoredDir)); err != nil {
		return err
	} else if ops != nil {
		h.restored = newHistory(ops)
	}
	r.add(dir, h)
	return nil
}

func (r *Report) add(dir string, h *history) {
	r.builds[h.ops[record.Begin][0].Value]++
	for _, ops := range h.ops {
		for _, op := range where(ops, func(op *record.Op) bool { return op.Client != "" }) {
			r.outcomes[op.Outcome]++
		}
	}
	for _, gap := range h.ops[record.Suspended] {
		r.suspended += gap.Span
	}
	faults := map[string]int{}
	for _, fault := range acked(h.ops[record.Fault]) {
		faults[fault.Name]++
		r.faults[fault.Name]++
	}
	done := map[uintptr]*finding{} // several promises share a check
	for i, p := range promises {
		if p.exercise != "" {
			f := &finding{}
			exerciseWentRight(h, f, p.exercise)
			r.tallies[i].judged += f.judged
			r.tallies[i].faults += faults[p.exercise]
			for _, breach := range f.breaches {
				r.tallies[i].breach("%s: %s", dir, breach)
			}
			continue
		}
		if p.needs != nil && p.count(faults)+p.count(r.outside) == 0 {
			continue
		}
		t, judged := &r.tallies[i], r.tallies[i].judged
		for _, check := range p.checks {
			id := reflect.ValueOf(check).Pointer()
			if done[id] == nil {
				done[id] = &finding{}
				check(h, done[id])
			}
			t.judged += done[id].judged
			t.undecided = t.undecided || done[id].undecided
			for _, breach := range done[id].breaches {
				t.breach("%s: %s", dir, breach)
			}
		}
		if t.judged > judged {
			t.faults += p.count(faults)
		}
	}
}

// count adds up the faults that the promise needs, or all if it needs none.
func (p promise) count(faults map[string]int) (sum int) {
	for name, n := range faults {
		if p.needs == nil || slices.Contains(p.needs, name) {
			sum += n
		}
	}
	return sum
}

func (f *finding) verdict() string {
	switch {
	case f.breaches != nil:
		return "BROKEN"
	case f.judged == 0 || f.undecided:
		return "not checked"
	}
	return "held"
}

// Broken tells whether any promise is.
func (r *Report) Broken() bool {
	return slices.ContainsFunc(r.tallies, func(t tally) bool { return t.breaches != nil })
}

// Print writes the report as Markdown.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "Records: %s\n\n", counts(r.builds))
	fmt.Fprintf(w, "Requests: %d succeeded, %d not applied, %d with an unknown outcome. Events in workers and group members: %d.\n\n",
		r.outcomes[record.OK], r.outcomes[record.NotApplied], r.outcomes[record.Unknown], r.outcomes[""])
	fmt.Fprintf(w, "Faults: %s. From outside: %s.\n\n", counts(r.faults), counts(r.outside))
	if r.suspended > 0 {
		fmt.Fprintf(w, "The wall clock jumped ahead by %v in all, which is counted as time for which the machine was suspended.\n\n", r.suspended)
	}
	fmt.Fprintf(w, "|     | verdict     | operations | faults | promise |\n|---|---|--:|--:|---|\n")
	for i, p := range promises {
		t := r.tallies[i]
		if t.judged > 0 && p.exercise == "" {
			t.faults += p.count(r.outside)
		}
		fmt.Fprintf(w, "| %-3s | %-11s | %10d | %6d | %s |\n", p.id, t.verdict(), t.judged, t.faults, p.text)
	}
	for i, p := range promises {
		if breaches := r.tallies[i].breaches; breaches != nil {
			fmt.Fprintf(w, "\nBreaches of %s: %d\n", p.id, len(breaches))
			for _, breach := range breaches[:min(len(breaches), breachesShown)] {
				fmt.Fprintf(w, "- %s\n", breach[:min(len(breach), breachBytes)])
			}
		}
	}
}

func counts(of map[string]int) string {
	if len(of) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(of)) {
		parts = append(parts, fmt.Sprintf("%d × %s", of[name], name))
	}
	return strings.Join(parts, ", ")
}
