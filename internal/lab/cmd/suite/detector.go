package main

import (
	"fmt"
	"slices"
)

// The race detector keeps mapping its shadow memory anew, which holds up every thread of the process, for seconds if
// there are many. So each test gets a process with a few threads. See journal/design/race-stage.md.
const (
	detectorThreads = 4
	// Without the first, it also maps anew for each large allocation. Without the second, each process ends with a second's sleep.
	detectorOptions = "clear_shadow_mmap_threshold=1073741824 atexit_sleep_ms=50"
)

// detector runs tests that were built with -race.
type detector struct {
	// running has a token for each process, of whichever package.
	running chan struct{}
	prefix  []string
}

func newDetector(cores int) *detector {
	return &detector{
		running: make(chan struct{}, max(cores/2, 2)),
		prefix:  []string{"env", "GORACE=" + detectorOptions, fmt.Sprint("GOMAXPROCS=", min(detectorThreads, cores))},
	}
}

func (d *detector) execute(dir string, command ...string) outcome {
	d.running <- struct{}{}
	defer func() { <-d.running }()
	return execute(dir, slices.Concat(d.prefix, command)...)
}
