package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// slowestShown is how many tests the report ends with.
const slowestShown = 20

// report prints each package as it ends, and sums them up.
type report struct {
	out io.Writer

	mu                      sync.Mutex
	passed, failed, skipped int
	tests                   []timedTest
}

type timedTest struct {
	name    string
	seconds float64
}

var (
	verdictLine = regexp.MustCompile(`(?m)^--- (PASS|FAIL|SKIP): (\S+) \(([\d.]+)s\)`)
	speakerLine = regexp.MustCompile(`^=== (?:RUN|PAUSE|CONT|NAME) *([^/\s]*)`)
)

// withoutPassed puts each failed test's own lines after its verdict, and leaves out those of the tests that passed beside it.
func withoutPassed(output string) string {
	var kept strings.Builder
	said, speaker := map[string][]string{}, ""
	for line := range strings.Lines(output) {
		if match := speakerLine.FindStringSubmatch(line); match != nil {
			speaker = match[1]
		} else if match := verdictLine.FindStringSubmatch(line); match != nil {
			if match[1] == "FAIL" {
				kept.WriteString(line + strings.Join(said[match[2]], ""))
			}
			delete(said, match[2])
			speaker = ""
		} else if speaker != "" && strings.HasPrefix(line, "    ") {
			said[speaker] = append(said[speaker], line)
		} else if !strings.Contains(line, "--- PASS:") {
			said[""] = append(said[""], line) // The process has printed it, as it does a panic or a race.
		}
	}
	for _, unfinished := range slices.Sorted(maps.Keys(said)) {
		kept.WriteString(unfinished + "\n" + strings.Join(said[unfinished], ""))
	}
	return kept.String()
}

func (r *report) add(importPath string, took time.Duration, outcomes []outcome) {
	r.mu.Lock()
	defer r.mu.Unlock()
	verdict, cpu := "ok  ", time.Duration(0)
	for _, o := range outcomes {
		cpu += o.cpu
		failed := r.count(importPath, o.output)
		if o.err != nil {
			verdict = "FAIL"
			r.failed += max(failed, 1) // A crash, a leak or a failed build names no test.
			fmt.Fprintf(r.out, "%s%v\n", withoutPassed(string(o.output)), o.err)
		}
	}
	fmt.Fprintf(r.out, "%s\t%s\t%.1fs\t(%.0f s of CPU)\n", verdict, importPath, took.Seconds(), cpu.Seconds())
}

func (r *report) count(importPath string, output []byte) (failed int) {
	for _, match := range verdictLine.FindAllStringSubmatch(string(output), -1) {
		switch match[1] {
		case "PASS":
			r.passed++
		case "SKIP":
			r.skipped++
		default:
			failed++
		}
		seconds, _ := strconv.ParseFloat(match[3], 64) // The testing package has printed it.
		r.tests = append(r.tests, timedTest{path.Base(importPath) + "." + match[2], seconds})
	}
	return failed
}

func (r *report) close() error {
	slices.SortFunc(r.tests, func(a, b timedTest) int { return cmp.Compare(b.seconds, a.seconds) })
	fmt.Fprintln(r.out, "The slowest tests:")
	for _, t := range r.tests[:min(len(r.tests), slowestShown)] {
		fmt.Fprintf(r.out, "%6.1f s  %s\n", t.seconds, t.name)
	}
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", r.passed, r.failed, r.skipped)
	switch {
	case r.failed > 0:
		return errors.New("some tests have failed")
	case r.passed == 0:
		return errors.New("no test was run")
	}
	return nil
}
