// Command mutants proves that the simulator's checks can fail. It plants each bug in a copy of the
// source, through the go command's overlay, and looks for a seed that catches it. Run it from the
// repository's root, with the names of some bugs or none for all.
//
// With "tight" and then a test's flags, it runs the simulator with tiny limits instead.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"keelson.dev/keelson/internal/lab/kit/jobserver"
	"keelson.dev/keelson/internal/lab/kit/overlay"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

const (
	simulator = "./internal/lab/simulation"
	// lastSeedsFile has the seed that last caught each bug. It only saves time, and every hunt brings it up to date.
	lastSeedsFile = "internal/lab/cmd/mutants/seeds.json"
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
	var lastSeeds map[string]string
	text, err := os.ReadFile(lastSeedsFile)
	if err := errors.Join(err, json.Unmarshal(text, &lastSeeds)); err != nil {
		return err
	}
	h, err := newHunter(dir)
	if err != nil {
		return err
	}
	catches := make([]catch, len(chosen))
	var missed atomic.Int32
	_ = parallel.Count(len(chosen), runtime.GOMAXPROCS(0), func(i int) error { // Misses are counted, so that every bug is hunted.
		b, c := chosen[i], &catches[i]
		err := jobserver.Do(func() (err error) {
			*c, err = h.hunt(b, lastSeeds[b.name])
			return err
		})
		if err != nil {
			c.what = "NOT CAUGHT: " + err.Error()
			missed.Add(1)
		}
		fmt.Printf("%-34s %3s  %s\n", b.name, c.seed, c.what)
		return nil
	})
	for i, c := range catches {
		if c.seed != "" {
			lastSeeds[chosen[i].name] = c.seed
		}
	}
	text, _ = json.MarshalIndent(lastSeeds, "", "\t") // It has only strings.
	err = os.WriteFile(lastSeedsFile, append(text, '\n'), 0o644)
	if missed.Load() > 0 {
		return fmt.Errorf("%d of %d bugs were not caught", missed.Load(), len(chosen))
	}
	return err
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
	if out, err := exec.Command("go", "test", "-c", "-p=2", "-vet=off", "-ldflags=-w", "-overlay", edited, "-o", program, pkg).CombinedOutput(); err != nil {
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
