//go:build open

package worker_test

import (
	"testing"
	"time"
)

func TestStepsThatLookUpOneKeyShareCommits(t *testing.T) {
	const runs, syncTime = 100, 30 * time.Millisecond
	if took := swapInACrowd(t, runs, syncTime); took >= runs*syncTime {
		t.Errorf("all %d steps ended and counted once, but took %v, which is a sync or more for each", runs, took)
	}
}
