package keelson

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
)

// StepKind is what sort of step something is.
type StepKind string

// The kinds of step.
const (
	// StepTake is a worker's claim of a run. It is in no history.
	StepTake StepKind = "take"
	// StepCommit is a [Commit].
	StepCommit StepKind = "commit"
	// StepCall is a [Call].
	StepCall StepKind = "call"
	// StepWait is a sleep, a [Select], or a wait for a signal, an update or a child.
	StepWait StepKind = "wait"
	// StepValue is a [Run.Now] or a [Run.Rand].
	StepValue StepKind = "value"
	// StepChild is a [Workflow.StartChild].
	StepChild StepKind = "child"
	// StepJoin is the end of a [Parallel] or a [Race].
	StepJoin StepKind = "join"
	// StepWin is the end of a branch of a [Race]. It has failed if the branch has lost.
	StepWin StepKind = "win"
	// StepSetAside follows a wait whose signal did not decode, or was still unused when its run was terminated, and sends that to [Undelivered].
	StepSetAside StepKind = "set_aside"
)

func stepKindOf(kind api.StepKind) StepKind { return StepKind(worker.KindName(kind)) }

// StepPhase is what a [StepEvent] tells of.
type StepPhase int

// The phases of a step.
const (
	// StepStarting comes before each execution of a Commit's or Call's code, once the worker has
	// made sure of its lease.
	StepStarting = StepPhase(worker.Starting)
	// StepAcknowledged means that the worker has been told of the step's record, or has claimed a
	// new run. It comes at most once for a step, among all workers.
	StepAcknowledged = StepPhase(worker.Acknowledged)
	// StepFound means that the step is the last of its branch in a history that is being replayed.
	// That is how a wait that ended while no worker held the run is first seen. But after a crash,
	// or if another branch woke the run, a worker may have seen the step before.
	StepFound = StepPhase(worker.Found)
	// StepReplayed means that the history goes on past the step, so a worker has seen it before.
	StepReplayed = StepPhase(worker.Replayed)
	// StepWaiting means that the cluster has acknowledged the beginning of a wait.
	StepWaiting = StepPhase(worker.Waiting)
)

// StepEvent is what [WorkerOptions.Observe] hears. Every recorded step is seen at least once as
// StepAcknowledged or StepFound, unless it is a version marker or its run is terminated first.
// A Call that is a run's last step is recorded with the run's end, so only the worker that made it can
// see it. It is missed if that worker dies or stops before the answer comes, or has none a minute after its lease has ended.
type StepEvent struct {
	Phase    StepPhase
	Workflow string
	RunID    string
	// Input is the run's encoded input. It must not be changed.
	Input []byte
	// Place is where the step stands in its run, such as "2" or "4.1/0". A take has none.
	Place string
	Name  string
	Kind  StepKind
	// Ready is when the workflow's code came to the step, in this worker.
	Ready time.Time
	// LeaseChecked is, for StepStarting, a time just before the worker made sure of its lease. The
	// observer's own clock cannot tell that: the process may have been frozen since.
	LeaseChecked time.Time
	// Attempts is one more than the failed attempts so far, and Conflicts counts the reruns of a
	// Commit in this worker. For a step that comes from the history they are 1 and 0.
	Attempts, Conflicts int
	// Recorded is the cluster's time of the step's record, or of the run's start for a take.
	Recorded time.Time
	// Err is the step's recorded error.
	Err error
}

func observer(s sealer, observe func(StepEvent)) func(worker.Observation) {
	if observe == nil {
		return nil
	}
	return func(o worker.Observation) {
		event := StepEvent{
			Phase: StepPhase(o.Phase), Workflow: o.Run.Workflow, RunID: o.Run.Hold.RunId, Input: s.show(o.Run.Input),
			Name: o.Name, Kind: stepKindOf(o.Kind), Ready: o.Ready, LeaseChecked: o.Checked,
			Attempts: o.Attempts, Conflicts: o.Conflicts,
			Recorded: timeOf(o.Run.CreatedAtMs), Err: s.showFailure(o.Event.GetFailure()),
		}
		if o.Place != nil {
			event.Place = worker.PlaceName(o.Place)
			event.Recorded = timeOf(o.Event.GetTimeMs())
		}
		callUnreplayed(func() { observe(event) })
	}
}
