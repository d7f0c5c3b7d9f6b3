// Command openbugs runs the tests that show the bugs which are still open, and expects each to fail.
//
// The one list of open bugs is in the tables of docs/known-issues.md. Each row names a test, whose file begins with
// "//go:build open", so that `go test` leaves it out. To close a bug, take out that line and the row.
// A test of the TypeScript SDK is started by such a test in sdk/conformance.
//
//	go run ./internal/lab/cmd/openbugs           # all of them, from the root of the repository
//	go run ./internal/lab/cmd/openbugs -v TEST   # one, with its output
//
// It fails if the list and the tests do not match, or if a test does not build or run. A test that passes is only
// reported, since some bugs are races.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/lab/kit/parallel"
)

func main() {
	var limit bounds
	flag.DurationVar(&limit.time, "time", 3*time.Minute, "how long one test may take")
	flag.IntVar(&limit.memoryMiB, "memory", 8<<10, "how many MiB one test and the processes that it starts may hold")
	width := flag.Int("parallel", max(runtime.NumCPU()/4, 1), "how many tests run side by side")
	verbose := flag.Bool("v", false, "print each test's output")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := runAll(ctx, flag.Args(), limit, *width, *verbose)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "openbugs:", err)
		os.Exit(1)
	}
}

func runAll(ctx context.Context, tests []string, limit bounds, width int, verbose bool) error {
	bugs, err := list(os.DirFS("."))
	if err != nil {
		return err
	}
	if len(tests) > 0 {
		bugs = slices.DeleteFunc(bugs, func(b bug) bool { return !slices.Contains(tests, b.test) })
		if len(bugs) < len(tests) {
			return fmt.Errorf("not all of %v are among the known issues of %s", tests, page)
		}
	}
	var mu sync.Mutex
	counts := map[verdict]int{}
	_ = parallel.Count(len(bugs), width, func(i int) error { // Failures are counted, so that every test is run.
		began := time.Now()
		v, output := bugs[i].run(ctx, limit)
		mu.Lock()
		defer mu.Unlock()
		counts[v]++
		fmt.Printf("%s %s (%.0f s)\n", bugs[i].test, v, time.Since(began).Seconds())
		if verbose || v == didNotRun {
			fmt.Println(output)
		}
		return nil
	})
	fmt.Printf("Of %d open bugs, %d did not show.\n", len(bugs), counts[passed])
	if counts[didNotRun] > 0 {
		return fmt.Errorf("%d tests did not build or run", counts[didNotRun])
	}
	return ctx.Err()
}
