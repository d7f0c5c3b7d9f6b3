package worker

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

// A step is put off by half as long as it has been due, within these bounds.
const (
	minPostpone = 500 * time.Millisecond
	maxPostpone = 30 * time.Second
)

// Policy says how a step's code is tried. Only MaxAttempts may be 0, for no limit.
type Policy struct {
	Timeout     time.Duration
	MaxAttempts int
	FirstDelay  time.Duration
	MaxDelay    time.Duration
}

// delay doubles with each failure. Its upper half is random, so that runs that failed together do
// not return together.
func (p Policy) delay(failures uint32) time.Duration {
	doubled := float64(p.FirstDelay) * math.Pow(2, float64(failures-1))
	longest := float64(min(p.MaxDelay, api.MaxDuration))
	return jitter(time.Duration(min(doubled, longest)))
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
	// ReadBusyKey says that the code has read a busy key at which the step is not open.
	ReadBusyKey bool
}

// attemptUntilRecorded sends attempts until one is recorded, or is sure to be.
func (s *step) attemptUntilRecorded(attempt func(conflict *api.Error) *api.Command) *api.Event {
	defer s.endAttempt(nil) // The run may stop in the middle of one.
	var outcome *api.StepOutcome
	switch {
	case s.open.GetRemote():
		outcome = s.await(s.run.News, remotePatience)
	case s.open.GetWakeAtMs() != 0:
		outcome = s.await(s.run.News, s.patienceUntil(s.open.WakeAtMs))
	}
	for {
		refusal := outcome.GetRefusal()
		if refusal.GetCode() == api.Code_CODE_CONFLICT {
			s.conflicts++
		} else if refusal != nil || outcome.GetEvent() != nil {
			return s.eventOf(outcome)
		}
		s.leaveIfStopping()
		if s.Canceled() && !s.compensating {
			return s.record(s.failed(NewFailure(api.Failure_KIND_CANCELED, "the run was canceled")))
		}
		cmd := attempt(refusal)
		s.run.crashPoint(s, beforeRecord)
		if event := s.runAhead(cmd); event != nil {
			return event
		}
		outcome = s.send(cmd)
		s.endAttempt(outcome.Refusal)
	}
}

// try runs the step's code once.
func (s *step) try(policy Policy, code func(context.Context) Attempt) Attempt {
	r := s.run
	s.checked = time.Now()
	if !r.lease.awaitLive(r.ctx) {
		r.leave(nil)
	}
	s.observe(Starting, nil)
	ctx := &lazyDeadline{parent: s.beginAttempt(), deadline: time.Now().Add(policy.Timeout)}
	defer ctx.end()
	// A workflow that recovered from this panic would go on past a step that has no record.
	defer func() {
		if cause := recover(); cause != nil {
			r.stopAfterUnwinding(cause)
			r.leave(nil)
		}
	}()
	attempt := code(ctx)
	s.attempted(attempt)
	s.turn, s.readBusyKey = attempt.Turn, attempt.ReadBusyKey
	r.leaveIfStopped()
	return attempt
}

// commandFor gives the command that records an attempt: as the step's outcome, or as one more failure.
func (s *step) commandFor(policy Policy, attempt Attempt) *api.Command {
	cmd := s.command()
	last := policy.MaxAttempts > 0 && int(s.failures)+1 >= policy.MaxAttempts
	switch {
	case attempt.Failure == nil:
		cmd.Step.Result = attempt.Result
		cmd.Conditions = attempt.Conditions
		cmd.Effects = attempt.Effects
		cmd.Step.Sent = attempt.Sent
	case attempt.Permanent || last:
		cmd.Step.Failure, cmd.Conditions = attempt.Failure, attempt.Conditions
	default:
		s.failures++
		s.logFailure(attempt.Failure)
		cmd.Step.Retry = &api.Retry{Error: attempt.Failure.Message, AfterMs: TimerMillis(policy.delay(s.failures))}
	}
	return cmd
}

// postponed gives the command that puts the step off, without counting a failure.
func (s *step) postponed(why string) *api.Command {
	due := time.Since(time.UnixMilli(max(s.lastMs, s.run.CreatedAtMs, s.run.DueSinceMs)))
	cmd := s.command()
	delay := jitter(min(max(due/2, minPostpone), maxPostpone))
	cmd.Step.Retry = &api.Retry{Error: api.CleanText(why), AfterMs: TimerMillis(delay), Postponed: true}
	return cmd
}
