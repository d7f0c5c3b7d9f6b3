package simulation

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// A usual seed has 1.5 million events of 7 µs each. One in which a thousand starts wait out an outage has ten million.
const (
	// maxEvents ends a storm. It is what five minutes of CPU come to, but is the same on any machine.
	maxEvents = 40_000_000
	// spareCPU and cpuPerEvent end a loop within an event.
	spareCPU, cpuPerEvent = time.Minute, 100 * time.Microsecond
)

func hasRunAway(events int64, cpu time.Duration) bool {
	return events > maxEvents || cpu > spareCPU+time.Duration(events)*cpuPerEvent
}

// watchForRunaway ends the process if its one world does. The time that passes would say little, since seeds give way to all other work.
func watchForRunaway(t *testing.T, w *virtual.World) {
	began := usedCPU()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Second) {
			if cpu, events := usedCPU()-began, w.Played(); hasRunAway(events, cpu) {
				fmt.Println(failurePrefix, Violation{progress, fmt.Sprintf("no end after %d events and %v of CPU", events, cpu)})
				os.Exit(1)
			}
		}
	}()
}

func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestALongSeedOnASlowCoreIsNoRunaway(t *testing.T) {
	for name, c := range map[string]struct {
		events int64
		cpu    time.Duration
		want   bool
	}{
		"a long seed":         {10_000_000, 6 * time.Minute, false},
		"a loop at the start": {0, 61 * time.Second, true},
		"a loop at the end":   {1_500_000, 4 * time.Minute, true},
		"a storm of messages": {41_000_000, 3 * time.Minute, true},
	} {
		if got := hasRunAway(c.events, c.cpu); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
