package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"sync"

	"keelson.dev/keelson/internal/lab/kit/jobserver"
)

const (
	// A bug has survived if this many seeds pass.
	seeds = 500
	// The earlySeeds catch nearly all bugs, and are played on coresPerSearch. The rare search beyond them gets more cores.
	earlySeeds, coresPerSearch = 8, 4
)

// hunter looks for the seeds that catch bugs.
type hunter struct {
	dir string
	// sound is the simulator without a bug, and passes has a function for each seed that tells whether it passes there.
	sound  string
	passes sync.Map
	// searches bounds those under way.
	searches chan struct{}
}

func newHunter(dir string) (*hunter, error) {
	sound, err := build(dir, simulator, bug{name: "none"})
	return &hunter{dir: dir, sound: sound, searches: make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerSearch, 1))}, err
}

// catch is what showed a bug. A pointed test has no seed.
type catch struct{ seed, what string }

// hunt looks for a seed that fails with the bug, and passes without it. It begins with lastSeed, unless that is empty.
func (h *hunter) hunt(b bug, lastSeed string) (c catch, err error) {
	if test, ok := pointedTests[b.name]; ok {
		return catch{what: test.name}, h.huntWithTest(b, test)
	}
	mutant, err := build(h.dir, simulator, b)
	if err != nil {
		return c, err
	}
	defer os.Remove(mutant)
	if lastSeed != "" {
		c, err = play(mutant, lastSeed, 1, 1)
	}
	if c.seed == "" {
		c, err = h.search(mutant)
	}
	if err == nil && !h.passesWhenSound(c.seed) {
		return catch{}, fmt.Errorf("seed %s fails without it too", c.seed)
	}
	return c, err
}

func (h *hunter) search(mutant string) (catch, error) {
	h.searches <- struct{}{}
	defer func() { <-h.searches }()
	cores := runtime.GOMAXPROCS(0)
	if c, err := play(mutant, "1", earlySeeds, min(coresPerSearch, cores)); err == nil {
		return c, nil
	}
	return play(mutant, fmt.Sprint(earlySeeds+1), seeds-earlySeeds, max(cores/2, 2))
}

var (
	failure   = regexp.MustCompile(`seed (\d+) broke (.{0,170})`)
	outOfTime = regexp.MustCompile(`no end after \d+ events|test timed out|signal: killed`)
)

// play plays up to n seeds, until one fails.
func play(mutant, first string, n, cores int) (catch, error) {
	cmd := exec.Command(mutant, "-test.run=^TestSeeds$", "-first-failure", fmt.Sprint("-seeds=", n), "-first="+first)
	// The hunt is a job itself, so its seeds must not wait for the jobserver.
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores), jobserver.Variable+"=")
	out, err := cmd.CombinedOutput()
	if err == nil {
		return catch{}, fmt.Errorf("it survived %d seeds", n)
	}
	found := failure.FindStringSubmatch(string(out))
	if found == nil {
		return catch{}, fmt.Errorf("%w\n%s", err, out)
	}
	if outOfTime.Match(out) {
		return catch{}, fmt.Errorf("seed %s only ran out of time, as it might without the bug", found[1])
	}
	return catch{found[1], found[2]}, nil
}

func (h *hunter) passesWhenSound(seed string) bool {
	passes, _ := h.passes.LoadOrStore(seed, sync.OnceValue(func() bool {
		return exec.Command(h.sound, "-test.run=^TestSeed$", "-seed="+seed).Run() == nil
	}))
	return passes.(func() bool)()
}

// huntWithTest is for a bug that only one chosen sequence of events shows.
func (h *hunter) huntWithTest(b bug, test pointedTest) error {
	mutant, err := build(h.dir, test.pkg, b)
	if err != nil {
		return err
	}
	defer os.Remove(mutant)
	if out, err := exec.Command(mutant, "-test.run=^"+test.name+"$").CombinedOutput(); err == nil || outOfTime.Match(out) {
		return fmt.Errorf("it survived %s", test.name)
	}
	return nil
}
