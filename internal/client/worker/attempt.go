package worker

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker/steps"
)

// Policy says how a step's code is tried. Only MaxAttempts may be 0, for no limit.
type Policy struct {
	Timeout time.Duration
	// TimeoutGrows says that Timeout is the default. It is then that of the first attempt only, and abandons no call: see overdue.go.
	TimeoutGrows bool
	// Cancelable has a cancel end the context of a call: see cancelable.go.
	Cancelable  bool
	MaxAttempts int
	FirstDelay  time.Duration
	MaxDelay    time.Duration
	// TakesBranch is for remote code whose branch cannot go on beside it.
	TakesBranch bool
}

// DefaultCallTimeout is long, since a call that is cut off may have had its effect, and then has it again. Only tests change it.
var DefaultCallTimeout = 5 * time.Minute

// DefaultCommitTimeout is that of a commit's first attempt.
const DefaultCommitTimeout = 30 * time.Second

// WithDefaults fills in what a user has left out.
func (p Policy) WithDefaults(timeout time.Duration) Policy {
	first := cmp.Or(max(p.FirstDelay, 0), 100*time.Millisecond)
	return Policy{
		Timeout:      cmp.Or(min(max(p.Timeout, 0), api.MaxDuration), timeout),
		TimeoutGrows: p.Timeout <= 0,
		Cancelable:   p.Cancelable,
		MaxAttempts:  p.MaxAttempts,
		FirstDelay:   first,
		MaxDelay:     cmp.Or(max(p.MaxDelay, 0), max(first, time.Minute)),
		TakesBranch:  p.TakesBranch,
	}
}

// delay doubles with each failure. Its upper half is random, so that runs that failed together do
// not return together.
func (p Policy) delay(failures uint32) time.Duration {
	doubled := float64(p.FirstDelay) * math.Pow(2, float64(failures-1))
	longest := float64(min(p.MaxDelay, api.MaxDuration))
	return jitter(time.Duration(min(doubled, longest)))
}

// timeoutAfter gives the time-out of an attempt at a step that has been due for so long. It doubles while attempts use up their
// time, and hardly grows while they fail at once. Both inputs are in the log, so the growth carries over to the next worker.
func (p Policy) timeoutAfter(failures uint32, due time.Duration) time.Duration {
	doubled := float64(p.Timeout) * math.Pow(2, float64(failures))
	return time.Duration(min(doubled, float64(p.Timeout)+float64(max(due, 0)), float64(api.MaxDuration)))
}

// isLast tells whether the attempt after so many failures is the last that is allowed.
func (p Policy) isLast(failures uint32) bool {
	return p.MaxAttempts > 0 && int(failures)+1 >= p.MaxAttempts
}

func jitter(d time.Duration) time.Duration { return d - rand.N(d/2+1) }

// Attempt is what one execution of a step's code gave.
type Attempt struct {
	Result  []byte
	Failure *api.Failure
	// Permanent makes the failure the step's outcome.
	Permanent bool
	// Only a commit has these.
	Conditions    []*api.Condition
	Effects, Sent []*api.Effect
	Turn          *driver.Turn
	// BusyKey is one that the code has read, if any, and at which the step is not open.
	BusyKey string
	// NeedsVersions says that it has looked at a key's version, and ReadLargeValue that it has read one too large to be prefetched.
	NeedsVersions, ReadLargeValue bool
	// Conflict is set if the attempt is known to have lost: it has given way on a busy key, or has panicked on a stale read.
	Conflict *api.Error
	// Late says that the code has not begun while its clearance held. It then gets another.
	Late bool
	// NoRoom says that the node of remote code had no memory for a read. The step is then put off.
	NoRoom bool

	// heldUp says that the failure is Keelson's, and not the step's.
	heldUp bool
}

// attemptUntilRecorded makes attempts until one is recorded, or is sure to be.
func (s *step) attemptUntilRecorded(attempt func(conflict *api.Error) steps.Action) *api.Event {
	defer s.endAttempt(nil) // The run may stop in the middle of one.
	event := s.complete(s.begin(), func(conflict *api.Error) steps.Action {
		if conflict != nil {
			s.conflicts++
		}
		if s.abandoned != nil {
			s.BeginStandingDown()
		}
		s.leaveIfStopping()
		switch cancel := s.cancellation(); {
		case cancel != nil:
			return s.send(s.failed(cancel))
		case s.run.worker.executions.hasTooManyAbandoned(s.name):
			return s.submit(s.postponed(s.name, "the worker has too many attempts whose code has outlasted its time-out and not returned"), false)
		}
		return attempt(conflict)
	})
	if s.abandoned != nil && (s.BeginStandingDown() || s.run.mustStandDown()) {
		s.standDown()
	}
	return event
}

// submit gives the machine an attempt's command, unless the code may run ahead of it.
func (s *step) submit(cmd *api.Command, readBusyKey bool) steps.Action {
	s.run.worker.appetite.noteStep(cmd.Step, s.failures)
	s.run.crashPoint(s, beforeRecord)
	if event := s.runAhead(cmd); event != nil {
		return steps.Action{Kind: ranAhead, Event: event}
	}
	return s.machine.Attempted(steps.Attempt{Command: cmd, ReadBusyKey: readBusyKey, Bulky: steps.IsBulky(cmd)})
}

// runCode runs the code of the attempt that has ctx. A closure would be allocated each time, since code may run apart.
func runCode(ctx context.Context) Attempt {
	s := ctx.Value(clockKey{}).(*attemptClock).owner.step
	if s.kind == api.StepKind_STEP_KIND_CALL {
		return s.callCode(ctx, s.key)
	}
	return s.commitCode(ctx, s.slot.Load())
}

// try runs the step's code once.
func (s *step) try(policy Policy, code func(context.Context) Attempt) Attempt {
	r := s.run
	s.announce(policy)
	var attempt Attempt
	for observed := false; ; observed = r.worker.Remote == nil {
		verdict := s.awaitClearance()
		if verdict == cleared && r.worker.Observe != nil && !observed {
			s.observe(Starting, nil)
			verdict = s.awaitClearance() // The observer is the user's code, and may have taken long.
		}
		if verdict != cleared {
			return Attempt{Failure: s.cancellation(), Permanent: true, heldUp: verdict == homeIsSilent}
		}
		if attempt = s.executeInTurn(policy, code); !attempt.Late {
			break
		}
		s.leaveIfStopping()
		if failure := cmp.Or(s.cancellation(), attempt.Failure); failure != nil {
			return Attempt{Failure: failure, Permanent: true}
		}
	}
	attempt = s.orLateSuccess(attempt)
	s.attempted(attempt)
	s.turn = attempt.Turn
	s.endFirstReads(&attempt)
	r.leaveIfStopped()
	return attempt
}

// execute calls the step's code. It returns only if that returns, panics on a stale read, or runs apart and is abandoned.
func (s *step) execute(policy Policy, code func(context.Context) Attempt) Attempt {
	if policy.TimeoutGrows && s.failures > 0 {
		policy.Timeout = policy.timeoutAfter(s.failures, s.dueFor().Round(time.Second))
	}
	e := &execution{step: s, policy: policy}
	e.owner = e
	e.parent, e.began, e.timeout, e.unlisted = s.beginAttempt(), time.Now(), policy.Timeout, !hasStrays.Load()
	e.within, e.timerCanWait = s.callScope(), policy.Timeout >= surelyWatchedAfter
	if e.runsApart() {
		e.wasAbandoned = make(chan struct{})
	}
	if !s.run.worker.executions.add(e) {
		s.standDown()
	}
	if s.kind == api.StepKind_STEP_KIND_CALL {
		s.noteCalled()
	}
	if e.runsApart() {
		return e.callApart(code)
	}
	return e.call(code)
}

func (e *execution) call(code func(context.Context) Attempt) (attempt Attempt) {
	defer func() { e.end(recover(), &attempt) }()
	attempt = e.callMetered(code)
	attempt.heldUp = attempt.Failure != nil && e.wasHeldUp()
	e.succeeded = attempt.Failure == nil && !attempt.Late && !attempt.NoRoom
	return attempt
}

// commandFor gives the command that records an attempt: as the step's outcome, or as one more failure.
// If Keelson has held the attempt up, the step is only put off.
func (s *step) commandFor(policy Policy, attempt Attempt) *api.Command {
	if attempt.heldUp {
		return s.postponed(s.name, "the attempt ran out of time while Keelson kept it waiting")
	}
	if attempt.NoRoom {
		return s.postponed(s.name, "the worker's node had no memory for the step's reads")
	}
	cmd := s.command()
	switch {
	case attempt.Failure == nil:
		cmd.Step.Result = attempt.Result
		cmd.Conditions = attempt.Conditions
		cmd.Effects = attempt.Effects
		cmd.Step.Sent = attempt.Sent
	case s.race.isLost() && (!attempt.Permanent || policy.Cancelable): // The loss may be what has failed it.
		cmd.Step.Failure = s.cancellation()
	case (attempt.Permanent || policy.isLast(s.failures)) && !s.mayBeInterrupted(policy): // Home answers a retry with the cancel.
		cmd.Step.Failure, cmd.Conditions = attempt.Failure, attempt.Conditions
	default:
		s.failures++
		s.logFailure(attempt.Failure)
		cmd.Step.Retry = &api.Retry{Error: attempt.Failure.Message, AfterMs: TimerMillis(policy.delay(s.failures))}
	}
	return cmd
}
