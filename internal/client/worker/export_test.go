package worker

import "testing"

// SetStuckTicks changes stuckTicks until the test ends.
func SetStuckTicks(t *testing.T, ticks int) {
	usual := stuckTicks
	stuckTicks = ticks
	t.Cleanup(func() { stuckTicks = usual })
}
