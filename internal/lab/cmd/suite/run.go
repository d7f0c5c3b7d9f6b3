package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/kit/parallel"
)

type suite struct {
	skip   string
	report report
	// detector is nil without -race.
	detector *detector
}

// outcome is how one process ended.
type outcome struct {
	output []byte
	err    error
	cpu    time.Duration
}

func execute(dir string, command ...string) (o outcome) {
	cmd := exec.Command(command[0], command[1:]...)
	// A process that a test has left behind must not keep the suite waiting for its output.
	cmd.Dir, cmd.WaitDelay = dir, 10*time.Second
	if o.output, o.err = cmd.CombinedOutput(); cmd.ProcessState != nil {
		o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return o
}

// test builds a package's tests as the given program, runs them, and reports.
func (s *suite) test(p testPackage, program string, cores int) {
	began := time.Now()
	build := []string{"go", "test", "-c", "-ldflags=-w", "-o", program}
	if s.detector != nil {
		build = append(build, "-race")
	}
	outcomes := []outcome{execute(p.dir, build...)}
	if outcomes[0].err == nil {
		outcomes = s.runProgram(p, program, cores)
	}
	_ = os.Remove(program) // Deleted soon, it need never be written to disk.
	s.report.add(p.importPath, time.Since(began), outcomes)
}

// lowPriority begins a command that is to use only idle cores. Under nice alone, Linux lets others wait for a time slice.
func lowPriority() []string {
	if runtime.GOOS == "linux" {
		return []string{"chrt", "--idle", "0"}
	}
	return []string{"nice"}
}

var listedTest = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*`)

func (s *suite) runProgram(p testPackage, program string, cores int) []outcome {
	command := func(pattern string) []string {
		return []string{program, "-test.v", "-test.paniconexit0", "-test.timeout=30m", "-test.skip=" + s.skip, "-test.run=" + pattern}
	}
	if s.detector == nil && !slices.Contains(spread, p.name()) {
		return []outcome{execute(p.dir, command("")...)}
	}
	list := execute(p.dir, program, "-test.list=.")
	if list.err != nil {
		return []outcome{list}
	}
	width, prefix, run := max(cores/4, 1), []string(nil), execute
	if s.detector != nil {
		width, run = cap(s.detector.running), s.detector.execute
	} else if p.name() == simulator {
		width, prefix = cores, lowPriority()
	}
	tests := listedTest.FindAll(list.output, -1)
	outcomes := make([]outcome, len(tests))
	_ = parallel.Count(len(tests), width, func(i int) error { // The outcomes have the failures.
		outcomes[i] = run(p.dir, slices.Concat(prefix, command(fmt.Sprintf("^%s$", tests[i])))...)
		return nil
	})
	return outcomes
}
