package hosting

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyALoneReplicaIsReopenedSoonAndSeveralTimes(t *testing.T) {
	for hosts, want := range map[int][]time.Duration{1: {5, 10, 20, 40, 80, 160}, 3: {300}} {
		var seconds []time.Duration
		for times := range 10 {
			if wait, again := waitToReopen(hosts, times, false); again {
				seconds = append(seconds, wait/time.Second)
			}
		}
		if !slices.Equal(seconds, want) {
			t.Errorf("with %d hosts the waits are %d seconds, and should be %d", hosts, seconds, want)
		}
	}
}
