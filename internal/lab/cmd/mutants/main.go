// Command mutants proves that the simulator's checks can fail. It plants each bug in a copy of the
// source, through the go command's overlay, and looks for a seed that catches it. Run it from the
// repository's root, with the names of some bugs or none for all.
//
// With "tight" and then a test's flags, it runs the simulator with tiny limits instead.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"

	"keelson.dev/keelson/internal/lab/kit/overlay"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	simulator = "./internal/lab/simulation"
	// A bug has survived if this many seeds pass.
	seeds = 500
	// coresPerBug is how many seeds of one bug are played at once.
	coresPerBug = 4
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	dir, err := os.MkdirTemp("", "mutants")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if len(args) > 0 && args[0] == "tight" {
		return playTight(dir, args[1:])
	}
	return huntAll(dir, args)
}

func huntAll(dir string, names []string) error {
	chosen := slices.DeleteFunc(bugs, func(b bug) bool { return len(names) > 0 && !slices.Contains(names, b.name) })
	if len(chosen) < len(names) {
		return fmt.Errorf("not all of %q are in bugs.go", names)
	}
	sound, err := build(dir, simulator, bug{name: "none"})
	if err != nil {
		return err
	}
	var missed atomic.Int32
	_ = parallel.Count(len(chosen), max(runtime.GOMAXPROCS(0)/coresPerBug, 1), func(i int) error {
		b := chosen[i]
		verdict, err := hunt(dir, b, sound)
		if err != nil {
			verdict = "NOT CAUGHT: " + err.Error()
			missed.Add(1)
		}
		fmt.Printf("%-28s %s\n", b.name, verdict)
		return nil
	})
	if missed.Load() > 0 {
		return fmt.Errorf("%d of %d bugs were not caught", missed.Load(), len(chosen))
	}
	return nil
}

var failure = regexp.MustCompile(`seed (\d+) broke (.{0,170})`)

// hunt looks for a seed that fails with the bug, and passes with the sound program.
func hunt(dir string, b bug, sound string) (verdict string, err error) {
	if test, ok := pointedTests[b.name]; ok {
		return huntWithTest(dir, b, test)
	}
	mutant, err := build(dir, simulator, b)
	if err != nil {
		return "", err
	}
	cmd := exec.Command(mutant, "-test.run=^TestSeeds$", "-first-failure", fmt.Sprint("-seeds=", seeds), "-first=1")
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", min(coresPerBug, runtime.GOMAXPROCS(0))))
	out, err := cmd.CombinedOutput()
	if err == nil {
		return "", fmt.Errorf("it survived %d seeds", seeds)
	}
	found := failure.FindStringSubmatch(string(out))
	if found == nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	if exec.Command(sound, "-test.run=^TestSeed$", "-seed="+found[1]).Run() != nil {
		return "", fmt.Errorf("seed %s fails without it too", found[1])
	}
	return fmt.Sprintf("seed %3s  %s", found[1], found[2]), nil
}

// huntWithTest is for a bug that only one chosen sequence of events shows.
func huntWithTest(dir string, b bug, test pointedTest) (verdict string, err error) {
	mutant, err := build(dir, test.pkg, b)
	if err != nil {
		return "", err
	}
	if exec.Command(mutant, "-test.run=^"+test.name+"$").Run() == nil {
		return "", fmt.Errorf("it survived %s", test.name)
	}
	return test.name, nil
}

// build makes a package's test program with a bug in it.
func build(dir, pkg string, b bug) (program string, err error) {
	dir = filepath.Join(dir, b.name)
	if err := os.Mkdir(dir, 0o700); err != nil {
		return "", err
	}
	edited, err := b.plant(dir, ".")
	if err != nil {
		return "", err
	}
	program = filepath.Join(dir, "mutant")
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", edited, "-o", program, pkg).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%s", err, out)
	}
	return program, nil
}

// plant writes the bug into an overlay of the source at root.
func (b bug) plant(dir, root string) (overlayFile string, err error) {
	var edits []overlay.Edit
	for _, e := range b.edits {
		edits = append(edits, overlay.Edit{File: e.file, Old: e.old, New: e.new})
	}
	return overlay.Write(dir, root, edits)
}
