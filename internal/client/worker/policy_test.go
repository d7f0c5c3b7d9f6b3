package worker

import (
	"testing"
	"time"
)

func TestATimeoutGrowsOnlyByTheTimeThatItsStepHasTaken(t *testing.T) {
	policy := Policy{Timeout: 5 * time.Minute, TimeoutGrows: true}
	for name, c := range map[string]struct {
		failures  uint32
		due, want time.Duration
	}{
		"one time-out":           {1, 5 * time.Minute, 10 * time.Minute},
		"three time-outs":        {3, 35 * time.Minute, 40 * time.Minute},
		"many quick failures":    {5000, time.Minute, 6 * time.Minute},
		"a long pause":           {1, 100 * time.Hour, 10 * time.Minute},
		"a clock that is behind": {1, -time.Hour, 5 * time.Minute},
	} {
		if got := policy.timeoutAfter(c.failures, c.due); got != c.want {
			t.Errorf("after %s: got %v, want %v", name, got, c.want)
		}
	}
}
