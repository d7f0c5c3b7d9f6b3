package hosting

import (
	"context"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/latency"
	"keelson.dev/keelson/internal/partition"
	"keelson.dev/keelson/internal/replica"
	"keelson.dev/keelson/internal/view"
)

// maxCensus bounds the workflows and queues of one partition that Vitals reads.
const maxCensus = 4096

// Vitals are all that is measured of a replica. One that is closed or stuck has only Partition, Failures and its role.
type Vitals struct {
	Partition uint32
	Failures  uint64
	replica.Status
	partition.Work
	StateBytes uint64
	// Only a leader has a backlog and a census. CensusCut says that the census is not whole.
	Backlog   *partition.Backlog
	Census    view.Census
	CensusCut bool
}

// Vitals takes a few short turns on the loop, between which that goes on with its work.
func (h *Hosted) Vitals(ctx context.Context) Vitals {
	unread := Vitals{Partition: h.cfg.Replica.Group, Failures: h.failures.Load(), Status: replica.Status{Role: replica.RoleStopped}}
	v := unread
	if h.call(ctx, func(l *loop) {
		p := l.partition
		v.Status, v.Work, v.StateBytes, v.Backlog = p.Status(), p.Work(), p.Load().Bytes, p.Backlog()
	}) != nil {
		return unread
	}
	// A call that fails may yet run, so it works on a copy.
	var census view.Census
	for v.CensusCut = v.Backlog != nil; v.CensusCut && len(census.Workflows)+len(census.Queues) < maxCensus; {
		var more bool
		if h.call(ctx, func(l *loop) { more = l.partition.TakeCensus(&census) }) != nil {
			break
		}
		v.Census, v.CensusCut = census, more
	}
	return v
}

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
