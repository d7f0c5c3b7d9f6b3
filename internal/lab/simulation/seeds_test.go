package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"keelson.dev/keelson/internal/lab/kit/jobserver"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

var (
	seed     = flag.Uint64("seed", 0, "the seed that TestSeed plays")
	verbose  = flag.Bool("requests", false, "have TestSeed print every request and its reply")
	first    = flag.Uint64("first", 1, "the first seed of TestSeeds")
	seeds    = flag.Int("seeds", min(12*runtime.GOMAXPROCS(0), 128), "how many seeds TestSeeds plays")
	failFast = flag.Bool("first-failure", false, "have TestSeeds stop at the first seed that fails")
)

const resultPrefix = "result: "

// TestSeed plays one seed in this process, and tells its story.
func TestSeed(t *testing.T) {
	log := io.Discard
	if testing.Verbose() {
		log = os.Stdout
	}
	cryptotest.SetGlobalRandom(t, *seed)
	w := newWorld(*seed)
	watchForRunaway(t, w)
	result, err := Run(w, *seed, log, *verbose)
	if err != nil {
		t.Fatal(failurePrefix, err)
	}
	encoded, _ := json.Marshal(result) // never fails
	fmt.Fprintf(log, "%s%s\n", resultPrefix, encoded)
}

const failurePrefix = "broken:"

// runApart gives a test of one seed a process of its own, since the source of Raft's jitter is global.
func runApart(t *testing.T, test string, seed uint64) (out []byte, err error) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+test+"$", "-test.v", "-test.timeout=30m", fmt.Sprint("-seed=", seed))
	// Collecting seldom saves time. But without a limit, the garbage of a seed on each core can fill the machine.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GOMEMLIMIT=2GiB")
	err = jobserver.Do(func() (err error) {
		out, err = cmd.CombinedOutput()
		return err
	})
	return out, err
}

func playApart(t *testing.T, seed uint64) (result Result, err error) {
	out, err := runApart(t, "TestSeed", seed)
	if _, failure, ok := bytes.Cut(out, []byte(failurePrefix+" ")); ok {
		failure, _, _ = bytes.Cut(failure, []byte("\n--- FAIL"))
		return result, fmt.Errorf("%s", failure)
	} else if err != nil {
		return result, fmt.Errorf("no crashes: %w\n%s", err, out[max(0, len(out)-8<<10):])
	}
	_, encoded, _ := bytes.Cut(out, []byte(resultPrefix))
	return result, json.NewDecoder(bytes.NewReader(encoded)).Decode(&result)
}

// eachSeed calls play on every core, until the seeds run out or it returns false.
func eachSeed(n int, play func(seed uint64) bool) {
	_ = parallel.Count(n, runtime.GOMAXPROCS(0), func(i int) error {
		if !play(*first + uint64(i)) {
			return errors.New("stop")
		}
		return nil
	})
}

func TestSeeds(t *testing.T) {
	t.Parallel() // with the test below, since both end by waiting for their slowest seed on a few cores
	var mu sync.Mutex
	began, total := time.Now(), map[string]int{}
	eachSeed(*seeds, func(seed uint64) bool {
		result, err := playApart(t, seed)
		if err != nil {
			t.Errorf("seed %d broke %v\nreplay it with: make sim-replay SIM_SEED=%[1]d SIM_TIGHT=%[3]s", seed, err, os.Getenv("SIM_TIGHT"))
		}
		mu.Lock()
		defer mu.Unlock()
		for name, n := range result.Counts {
			total[name] += n
		}
		return err == nil || !*failFast
	})
	if *seeds >= 12 && !t.Failed() {
		for _, name := range []string{"faults", "digests", "stretches taken", "stretches checked", "key operations", "records", "ages", "job leases", "runs", "fenced steps", "turns", "prefetched keys", "attempts at the site",
			"visits asked for", "waits for a message", "visible effects", "moves", "splits", "folders deleted", "cuts", "cuts refused", "marks", "replays checked", "limits reached",
			"calls that carry a wait", "waits in memory", "signals read", "undelivered signals", "replaced runs",
			"updates answered", "updates unanswered", "races", "shared syncs before a crash", "calls opened", "compensations that a terminate left owed",
			"claims held back", "waits of paced signals", "waits checked", "counts that found jobs"} {
			if total[name] == 0 {
				t.Errorf("there were no %s to check", name)
			}
		}
	}
	var done []string
	for _, name := range sortedKeys(total) {
		done = append(done, fmt.Sprint(total[name], " ", name))
	}
	t.Logf("%d seeds in %v: %s", *seeds, time.Since(began).Round(time.Second), strings.Join(done, ", "))
}

func TestOneSeedReplaysARun(t *testing.T) {
	t.Parallel()
	eachSeed(max(*seeds/8, 1), func(seed uint64) bool {
		once, onceErr := playApart(t, seed)
		again, againErr := playApart(t, seed)
		if once.Trace != again.Trace || !maps.Equal(once.Counts, again.Counts) || fmt.Sprint(onceErr) != fmt.Sprint(againErr) {
			t.Errorf("seed %d gave two different runs: %v, %v and %v, %v", seed, once, onceErr, again, againErr)
		}
		return true
	})
}
