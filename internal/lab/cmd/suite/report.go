package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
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
	chatter     = regexp.MustCompile(`(?m)^ *(=== (RUN|PAUSE|CONT)|--- PASS:) .*\n`)
)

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
			fmt.Fprintf(r.out, "%s%v\n", chatter.ReplaceAll(o.output, nil), o.err)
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
