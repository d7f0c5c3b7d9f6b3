package hosting

import (
	"cmp"
	"context"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/latency"
	"keelson.dev/keelson/internal/base/slow"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/core/view"
)

// behindEntries is how far a follower may trail before its leader reports it: about half a second at peak.
const behindEntries = 256

// maxCensus bounds the workflows and queues of one partition that Vitals reads.
const maxCensus = 4096

// Vitals are all that is measured of a replica. One that is closed or stuck has only Partition, Failures, Quarantine and its role.
type Vitals struct {
	Partition uint32
	Failures  uint64
	// Quarantine is set while an entry keeps the replica closed.
	Quarantine *api.Quarantine
	Ailment    *api.Ailment
	replica.Status
	partition.Work
	StateBytes uint64
	// Busy is how long its loop has been in turns.
	Busy time.Duration
	// ScrubAge counts from the start of the last scrub that passed, or else from the first opening. Damaged says that one has failed since.
	ScrubAge time.Duration
	Damaged  bool
	// Only a leader has a backlog and a census. CensusCut says that the census is not whole.
	Backlog   *partition.Backlog
	Census    view.Census
	CensusCut bool
}

// Status says why, if the replica is closed.
func (h *Hosted) Status(ctx context.Context) *api.ReplicaStatus {
	answer := make(chan *api.ReplicaStatus, 1)
	if err := h.call(ctx, func(l *loop) { answer <- l.status() }); err != nil {
		quarantine := h.quarantine()
		return &api.ReplicaStatus{
			Partition: h.cfg.Replica.Group, Role: string(replica.RoleStopped), Problem: err.Error(),
			Quarantine: quarantine, EverApplied: quarantine.GetApplied(),
		}
	}
	return <-answer
}

func (l *loop) status() *api.ReplicaStatus {
	s := l.partition.Status()
	status := &api.ReplicaStatus{
		Partition: l.cfg.Replica.Group, Role: string(s.Role), MemberId: s.Member, Term: s.Term,
		FirstIndex: s.FirstIndex, CommitIndex: s.Commit, AppliedIndex: s.Applied, Digest: s.Digest,
		Problem: cmp.Or(l.paused, s.Waiting), Commands: l.partition.Commands(), Placed: s.Placed,
		Leader: s.Leader, Led: publicWork(l.partition.Work()), EverApplied: appliedBounds(l.cfg.Progress),
	}
	status.Slot, status.SlotEnd = l.partition.Slots()
	status.Sweeping, status.Ailment = l.partition.Sweeping(), l.Fitness.Ailment()
	load := l.partition.Load()
	status.CommandsPerS, status.Bytes, status.HistoryBytes = load.CommandsPerS, load.Bytes, load.HistoryBytes
	status.MiddleSlot, status.SmallerHalfPercent = load.Middle, load.SmallerPercent
	for _, m := range s.Members {
		if s.Role == replica.RoleLeader && m.Match+behindEntries < s.Commit {
			status.Behind = append(status.Behind, m.Node)
		}
	}
	held := l.partition.Holding()
	status.Holding, status.Format = holding(held, l.partition.Counter(), l.Wall()), l.partition.FlushedFormat()
	if held != nil && s.Leader == 0 {
		status.Holding.Tail = l.partition.Tail(held)
	}
	if s.Mismatch != "" {
		status.Problem, status.Disagrees = s.Mismatch, len(s.Disputed) > 0
	}
	status.Awaited, status.SnapshotFilesLeft = s.Awaited, uint32(s.SnapshotFilesLeft)
	status.ReceivingSnapshot, status.PreparingSnapshotsFor = s.ReceivingSnapshot, s.PreparingSnapshotsFor
	l.scrubs.report(status)
	return status
}

func holding(h *replica.Holding, counter uint64, clock time.Time) *api.Holding {
	if h == nil {
		return nil
	}
	var fences []*api.Fence
	for _, s := range h.Fences {
		fences = append(fences, &api.Fence{Member: s.Member, Below: s.FencedBelow})
	}
	return &api.Holding{
		Recoveries: h.Recoveries, LastTerm: h.LastTerm, LastIndex: h.LastIndex, Unconfirmed: h.Unconfirmed, TimeMs: h.Time / 1000,
		Table: h.Table, TableRecoveries: h.TableRecoveries, TableEra: h.TableEra, Voters: h.Voters, OldVoters: h.OldVoters, Lost: h.Lost,
		ClockMs: clock.UnixMilli(), Fences: fences, Counter: counter, CommitTerm: h.CommitTerm, EraStart: h.EraStart,
	}
}

// Vitals takes a few short turns on the loop, between which that goes on with its work.
func (h *Hosted) Vitals(ctx context.Context) Vitals {
	unread := Vitals{
		Partition: h.cfg.Replica.Group, Failures: h.failures.Load(), Quarantine: h.quarantine(),
		Status: replica.Status{Role: replica.RoleStopped},
	}
	v := unread
	v.Ailment = h.Fitness.Ailment()
	err := h.call(ctx, func(l *loop) {
		p := l.partition
		v.Status, v.Work, v.StateBytes, v.Backlog = p.Status(), p.Work(), p.Load().Bytes, p.Backlog()
		v.Busy = l.stopwatch.turning
		v.ScrubAge, v.Damaged = l.scrubs.measure(l.began)
		if l.paused != "" {
			v.Waiting, v.Serving, v.Backlog = l.paused, false, nil
		}
	})
	if err != nil {
		return unread
	}
	// A call that fails may yet run, so it works on a copy.
	var census view.Census
	v.CensusCut = v.Backlog != nil
	for v.CensusCut && len(census.Workflows)+len(census.Queues) < maxCensus {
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
	work := &api.Work{Commands: w.Commands, Steps: w.Steps, Commits: commits}
	for cause, total := range w.Slow {
		if total.Entries > 0 {
			work.Slow = append(work.Slow, &api.SlowEntries{Cause: slow.Cause(cause).String(), Entries: total.Entries, TotalUs: uint64(total.Time.Microseconds())})
		}
	}
	return work
}
