// Command suite runs the tests of some packages as `go test` does, but sooner, and names the slowest.
//
// Seeded tests cannot run side by side in one process, since Raft's jitter has a global source. So each test of the
// packages that have such tests gets a process of its own. With -race, every test does.
//
//	go run ./internal/lab/cmd/suite [-race] [-skip PATTERN] PACKAGE...
package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"keelson.dev/keelson/internal/lab/kit/parallel"
)

var (
	// spread has the names of the packages whose tests each get a process.
	spread = []string{simulator, "replica", "partition", "view", "workflow", "store", "raftlog"}
	// longest has those that take longest, and so begin first. The trials and the conformance suite each begin by starting hundreds
	// of processes on one disk, so they are kept apart.
	longest = []string{simulator, "trials", "node", "bench", "release", "docs", "conformance", "sdktest"}
)

// The simulator only computes, so it gives way to the tests that have real time-outs.
const simulator = "simulation"

func main() {
	skip := flag.String("skip", "", "leave out the tests that match this pattern")
	race := flag.Bool("race", false, "use the race detector")
	flag.Parse()
	if err := run(flag.Args(), *skip, *race); err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
		os.Exit(1)
	}
}

func run(patterns []string, skip string, race bool) error {
	packages, err := listPackages(patterns)
	if err != nil {
		return err
	}
	programs, err := os.MkdirTemp("", "suite")
	if err != nil {
		return err
	}
	defer os.RemoveAll(programs)
	cores := runtime.GOMAXPROCS(0)
	s := suite{skip: skip, report: report{out: os.Stdout}}
	width := max(cores/5, 2)
	if race {
		s.detector, width = newDetector(cores), len(packages)
	}
	_ = parallel.Count(len(packages), width, func(i int) error { // Failures are in the report, so that every package is run.
		s.test(packages[i], filepath.Join(programs, fmt.Sprint(i), packages[i].name()+".test"), cores)
		return nil
	})
	return s.report.close()
}

type testPackage struct{ importPath, dir string }

func (p testPackage) name() string { return path.Base(p.importPath) }

// listPackages gives those that have tests, in the order in which to run them.
func listPackages(patterns []string) (packages []testPackage, err error) {
	const withTests = "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Dir}}{{end}}"
	list := exec.Command("go", append([]string{"list", "-f", withTests}, patterns...)...)
	list.Stderr = os.Stderr
	out, err := list.Output()
	for line := range strings.Lines(string(out)) {
		importPath, dir, _ := strings.Cut(strings.TrimSpace(line), " ")
		packages = append(packages, testPackage{importPath, dir})
	}
	rank := func(p testPackage) int {
		if i := slices.Index(longest, p.name()); i >= 0 {
			return i
		}
		return len(longest)
	}
	slices.SortStableFunc(packages, func(a, b testPackage) int { return rank(a) - rank(b) })
	return packages, err
}
