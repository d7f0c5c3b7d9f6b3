package worker

import (
	"runtime"
	"testing"
)

// SetStuckTicks changes stuckTicks until the test ends.
func SetStuckTicks(t *testing.T, ticks int) {
	usual := stuckTicks
	stuckTicks = ticks
	t.Cleanup(func() { stuckTicks = usual })
}

// KeepCold has the workers that start before the test ends take turns, however many runs they get.
func KeepCold(t *testing.T) {
	usual := mostWarmCores
	mostWarmCores = 0
	t.Cleanup(func() { mostWarmCores = usual })
}

// WarmAtOnce makes a worker warm from its first run on, until the test ends.
func WarmAtOnce(t *testing.T) {
	usual, processors := warmRuns, runtime.GOMAXPROCS(8)
	warmRuns = 1
	t.Cleanup(func() {
		warmRuns = usual
		runtime.GOMAXPROCS(processors)
	})
}

// StartCluster is set by cluster_test.go. A node imports this package, so the tests within it cannot import nodetest.
var StartCluster func(t *testing.T) (addrs []string, await func(what string, done func() bool))
