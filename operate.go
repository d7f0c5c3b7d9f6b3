package keelson

import (
	"context"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
)

// RunStatus is where a run stands.
type RunStatus string

// A run is in one of the first four until it ends.
const (
	// RunReady means that it needs a worker.
	RunReady RunStatus = "ready"
	// RunRunning means that a worker holds it.
	RunRunning RunStatus = "running"
	// RunWaiting is for a signal, a timer, a retry, a child, a step in another partition, a limit, or other code.
	RunWaiting RunStatus = "waiting"
	// RunPaused lasts until [Client.ResumeRun], or until the run's first cancel unless its keys or effects are in doubt.
	RunPaused RunStatus = "paused"
	// RunCompleted means that its function returned a result.
	RunCompleted RunStatus = "completed"
	// RunFailed means that its function returned an error.
	RunFailed RunStatus = "failed"
	// RunCanceled means that its function passed on the [ErrCanceled] of a cancel.
	RunCanceled RunStatus = "canceled"
	// RunTerminated means that it was ended from outside, without its compensations.
	RunTerminated RunStatus = "terminated"
)

const runStatusPrefix = "RUN_STATUS_"

// RunInfo says what a run is doing, or why it is not.
type RunInfo struct {
	ID, Workflow string
	// UID is as in [RunOptions]. PreviousUID is that of the run which this one has replaced, or "".
	UID, PreviousUID string
	Status           RunStatus
	// EndedAt is zero until it has ended.
	CreatedAt, EndedAt time.Time
	// Err is why the run ended, is paused, or is blocked: see [ErrPanic] and [ErrMismatch].
	Err error
	// OpenSteps are what it waits for.
	OpenSteps []OpenStep
	// UnreadSignals names the first few signals and updates that it has been sent and has not waited for. [Client.Runs] leaves them out.
	UnreadSignals []string
	// UndeliveredSignals counts those of its signals that have gone to [Undelivered].
	UndeliveredSignals int
	// OwedCompensation is set if the run may have left standing what it should have undone.
	OwedCompensation OwedCompensation
	// UnansweredUpdates counts the updates that it has taken and not answered.
	UnansweredUpdates int
	// RepeatedStarts counts the jobs, schedules and starts from an outbox that asked for this same run after it had started.
	RepeatedStarts int
	// WakeAt is when a delayed start, or the back-off of a blocked run, is over.
	WakeAt time.Time
	// Steps counts those recorded since it last continued as new, which it has done Generation times.
	Steps, Generation int
	CancelRequested   bool
	// LostLeases counts the workers that have died or frozen while they held it, since it last got on.
	LostLeases int
	// Worker is the name of the one that holds it.
	Worker string
	// Served tells whether any live worker handles its workflow.
	Served bool
	// ParentID is the run that started it as a child, or "".
	ParentID    string
	FairnessKey string
	Tags        Tags
	// UnfinishedChildren counts the children that it has created, has not detached, and has yet to see end. One that has
	// failed or was stopped counts until its own have ended.
	UnfinishedChildren int
	// UnfinishedChildIDs names the first few. [Client.Runs] leaves them out.
	UnfinishedChildIDs []string
	// AwaitsChildren means that its compensations wait for them. See [Client.StopWaiting].
	AwaitsChildren bool
	// DiskFull is set while nearly full disks refuse its steps, and says whose they are. [Client.Runs] leaves it out.
	DiskFull string
	// HeldBy is the limit that keeps it from beginning, or nil.
	HeldBy *LimitInfo
	// Version is that of the code under which it last ran, and NeedsVersion the lowest that can continue it.
	Version, NeedsVersion uint32
}

// OpenStep is a step that has begun and has no outcome yet.
type OpenStep struct {
	// Place is where the step stands in its run, such as "2", or "4.1/0" in a branch of a [Parallel].
	Place, Name string
	Kind        StepKind
	// Signal or ChildID is what it waits for, if anything but the time.
	Signal, ChildID string
	// Signals and ChildIDs take their place in a [Select]. Updates count as signals.
	Signals, ChildIDs []string
	// WakeAt is when its timer fires, or its next attempt may begin.
	WakeAt time.Time
	// Attempts counts those that have failed.
	Attempts  int
	LastError string
	// Remote means that its effects are on their way to another partition.
	Remote bool
}

func (s sealer) runInfoOf(r *api.RunInfo) RunInfo {
	info := RunInfo{
		ID: r.RunId, Workflow: r.Workflow, Status: RunStatus(strings.ToLower(strings.TrimPrefix(r.Status.String(), runStatusPrefix))),
		CreatedAt: timeOf(r.CreatedAtMs), EndedAt: timeOf(r.EndedAtMs), Err: s.showFailure(r.Failure), WakeAt: timeOf(r.WakeAtMs),
		Steps: int(r.Steps), Generation: int(r.Generation), CancelRequested: r.CancelRequested,
		Worker: r.Worker, Served: r.Served, ParentID: r.ParentRunId, FairnessKey: r.FairnessKey, UnreadSignals: r.UnreadSignals,
		UID: r.Uid, PreviousUID: r.PreviousUid, UndeliveredSignals: int(r.UndeliveredSignals), RepeatedStarts: int(r.RepeatedStarts),
		LostLeases: int(r.LostLeases), UnansweredUpdates: int(r.UnansweredUpdates), OwedCompensation: OwedCompensation(r.OwedCompensation.Name()),
		Version: r.Version, NeedsVersion: r.NeedsVersion, Tags: tagsOf(r.Tags), DiskFull: r.DiskFull,
		UnfinishedChildren: int(r.UnfinishedChildren), UnfinishedChildIDs: r.UnfinishedChildIds, AwaitsChildren: r.AwaitsChildren,
	}
	if r.HeldBy != nil {
		info.HeldBy = new(limitInfoOf(r.HeldBy))
	}
	for _, step := range r.OpenSteps {
		open := OpenStep{
			Place: worker.PlaceName(step.Place), Name: step.Name, Kind: stepKindOf(step.Kind),
			Signal: step.Signal, ChildID: step.ChildRunId, WakeAt: timeOf(step.WakeAtMs),
			Attempts: int(step.Attempts), LastError: s.showText(step.LastError), Remote: step.Remote,
		}
		for _, source := range step.Sources {
			if source.Signal != "" {
				open.Signals = append(open.Signals, source.Signal)
			} else {
				open.ChildIDs = append(open.ChildIDs, source.ChildRunId)
			}
		}
		info.OpenSteps = append(info.OpenSteps, open)
	}
	return info
}

// RunOptions choose among the runs that have had one id. The zero value means the latest.
type RunOptions struct {
	// UID is from [Started] or [RunInfo]. A request with it reaches that run, and never one that has replaced it.
	// A run keeps its UID when it continues as new.
	UID string
}

// DescribeRun says what a run waits for, or how it ended. It fails with ErrNotFound for a run that
// has not started, or whose retention is over.
func (c *Client) DescribeRun(ctx context.Context, id string, options ...RunOptions) (RunInfo, error) {
	opts, err := optionsOf(options)
	if err != nil {
		return RunInfo{}, err
	}
	reply, err := c.ask(ctx, &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id, Uid: opts.UID}}})
	if err != nil {
		return RunInfo{}, err
	}
	return c.sealer.runInfoOf(reply.GetRun()), nil
}

// CancelRun makes the run's waits and further steps fail with [ErrCanceled], so that it can do its
// compensations. A Call in progress finishes its attempt first, and so does one that begins within about 100 ms.
// Its children are canceled too: see [Workflow.StartChild].
func (c *Client) CancelRun(ctx context.Context, id, reason string, options ...RunOptions) error {
	return c.control(ctx, &api.Control{RunId: id, Action: api.Control_ACTION_CANCEL, Reason: reason}, options)
}

// TerminateRun ends the run at once, without its compensations. Its worker can record nothing more. But a Call that is
// in progress, or begins within about 100 ms, goes on for about a second.
// Its children are terminated too: see [Workflow.StartChild].
func (c *Client) TerminateRun(ctx context.Context, id, reason string, options ...RunOptions) error {
	return c.control(ctx, &api.Control{RunId: id, Action: api.Control_ACTION_TERMINATE, Reason: reason}, options)
}

// PauseRun takes the run from its worker. It keeps its signals and timers, but takes no step. As at a terminate, a Call that is
// in progress, or begins within about 100 ms, goes on for about a second, and is not recorded.
func (c *Client) PauseRun(ctx context.Context, id, reason string, options ...RunOptions) error {
	return c.control(ctx, &api.Control{RunId: id, Action: api.Control_ACTION_PAUSE, Reason: reason}, options)
}

// ResumeRun undoes a pause, and cuts short the back-off of a blocked run. The
// run goes on once the worker that it was taken from has noticed, or has lost its lease.
func (c *Client) ResumeRun(ctx context.Context, id string, options ...RunOptions) error {
	return c.control(ctx, &api.Control{RunId: id, Action: api.Control_ACTION_RESUME}, options)
}

// StopWaiting lets a run's compensations go ahead, though children that they wait for have not ended. Those stay
// canceled, but what they still do may come after the compensations. It is refused for a run that does not wait so.
func (c *Client) StopWaiting(ctx context.Context, id string, options ...RunOptions) error {
	return c.control(ctx, &api.Control{RunId: id, Action: api.Control_ACTION_STOP_WAITING}, options)
}

func (c *Client) control(ctx context.Context, control *api.Control, options []RunOptions) error {
	opts, err := optionsOf(options)
	control.Uid = opts.UID
	return c.apply(ctx, write{effect: &api.Effect{Kind: &api.Effect_Control{Control: control}}, err: err})
}

// ForkRun starts a run with the input of a paused or ended one, and its history before a step of
// the main line, counted from 0. newID must have the route of id. The fork's Calls get new keys.
// If the source may have begun a Call that its history does not show, the fork is paused before its first.
//
// The fork takes over the effects of the steps that it copies, and their compensations. If there
// are any, a paused source is terminated, which undoes nothing, and no other fork of it may copy one.
// It then takes over all of the source's unfinished children as well.
func (c *Client) ForkRun(ctx context.Context, id, newID string, fromStep int) error {
	fork := &api.Fork{RunId: id, NewRunId: newID, FromStep: uint32(fromStep)}
	return c.apply(ctx, write{effect: &api.Effect{Kind: &api.Effect_Fork{Fork: fork}}, err: checkCount("fromStep", fromStep)})
}
