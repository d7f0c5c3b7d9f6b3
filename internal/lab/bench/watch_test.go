package bench

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/bench/figures"
)

func TestSlowEntriesAreThoseOfTheMeasuredPhases(t *testing.T) {
	led := func(entries, disk, network uint64) *api.Work {
		return &api.Work{Commands: entries, Commits: &api.Latency{Counts: []uint64{entries}}, Slow: []*api.SlowEntries{
			{Cause: "disk", Entries: disk, TotalUs: disk * 20_000}, {Cause: "network", Entries: network, TotalUs: network * 90_000},
		}}
	}
	sum := figures.SlowEntries{Causes: map[string]figures.SlowCause{}}
	addSlowEntries(&sum, led(100, 5, 7), led(300, 8, 7))
	addSlowEntries(&sum, led(900, 9, 9), led(50, 0, 2)) // Its node has restarted.
	addSlowEntries(&sum, nil, nil)                      // It has never led.
	var line strings.Builder
	if sum.Print(&line); line.String() != "slow_entries of=250 network=2x90ms disk=3x20ms\n" {
		t.Error(line.String())
	}
}
