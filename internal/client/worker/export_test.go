package worker

import "testing"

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

// StartCluster is set by cluster_test.go. A node imports this package, so the tests within it cannot import nodetest.
var StartCluster func(t *testing.T) (addrs []string, await func(what string, done func() bool))
