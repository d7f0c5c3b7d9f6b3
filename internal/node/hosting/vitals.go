package hosting

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/latency"
	"keelson.dev/keelson/internal/partition"
)

// publicWork is nil for a replica that has never led.
func publicWork(w partition.Work) *api.Work {
	if w == (partition.Work{}) {
		return nil
	}
	commits := &api.Latency{Counts: w.Commits.Counts[:]}
	for _, bound := range latency.Bounds {
		commits.BoundsUs = append(commits.BoundsUs, uint64(bound.Microseconds()))
	}
	return &api.Work{Commands: w.Commands, Steps: w.Steps, Commits: commits}
}
