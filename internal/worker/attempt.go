package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

const (
	// maxConflicts is after how many conflicts in a row a step is put off, so that the losers on
	// a busy key leave the worker's memory and show why.
	maxConflicts = 32
	// rerunPatience is how long a loser may wait to try again, before it is put off too.
	rerunPatience = 5 * time.Second
	// A step is put off by half as long as it has been due, within these bounds.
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
	return jitter(time.Duration(min(float64(p.FirstDelay)*math.Pow(2, float64(failures-1)), float64(min(p.MaxDelay, api.MaxDuration)))))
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

// Commit does a step whose result and effects are recorded together. After a conflict it calls
// lost, which may wait until its context ends, and then code again. code is told the slot that its
// command will be sent to.
func (b *Branch) Commit(
	name string, policy Policy, code func(ctx context.Context, slot uint32) Attempt, lost func(context.Context, *api.Error),
) *api.Event {
	s := &step{identity: identity{api.StepKind_STEP_KIND_COMMIT, name}}
	return b.doStep(s, func() *api.Event {
		defer func() { s.turn.Pass() }() // The run may stop before the command is sent.
		return s.attemptUntilRecorded(func(conflict *api.Error) *api.Command {
			if conflict != nil {
				if why := s.awaitRerun(conflict, lost); why != "" {
					return s.postponed(why)
				}
			}
			slot := api.RouteSlot(s.run.worker.Namespace, cmp.Or(s.site, api.Route(s.RunID())))
			return s.commandFor(policy, s.try(policy, func(ctx context.Context) Attempt { return code(ctx, slot) }))
		})
	})
}

// awaitRerun returns when a step that has lost may try again, or with why it should be put off.
func (s *step) awaitRerun(conflict *api.Error, lost func(context.Context, *api.Error)) (why string) {
	if s.conflicts%maxConflicts == 0 {
		return fmt.Sprintf("%d conflicts in a row, the last: %s", maxConflicts, conflict.Message)
	}
	ctx, cancel := context.WithTimeout(s.run.ctx, rerunPatience)
	defer cancel()
	lost(ctx, conflict)
	s.run.leaveIfStopped()
	if ctx.Err() != nil {
		return "too many others wait to try again after a conflict: " + conflict.Message
	}
	return ""
}

// Call does a step that acts outside of Keelson. Every attempt gets the same idempotency key.
func (b *Branch) Call(name string, policy Policy, code func(ctx context.Context, key string) Attempt) *api.Event {
	s := &step{identity: identity{api.StepKind_STEP_KIND_CALL, name}}
	return b.doStep(s, func() *api.Event {
		key := s.idempotencyKey()
		return s.attemptUntilRecorded(func(*api.Error) *api.Command {
			if !b.run.beginCall(name) {
				return s.postponed("the worker has too many calls in progress")
			}
			defer b.run.endCall(name)
			defer s.watchHold()()
			return s.commandFor(policy, s.try(policy, func(ctx context.Context) Attempt { return code(ctx, key) }))
		})
	})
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
	switch last := policy.MaxAttempts > 0 && int(s.failures)+1 >= policy.MaxAttempts; {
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

func (s *step) postponed(why string) *api.Command {
	due := time.Since(time.UnixMilli(max(s.lastMs, s.run.CreatedAtMs, s.run.DueSinceMs)))
	cmd := s.command()
	delay := jitter(min(max(due/2, minPostpone), maxPostpone))
	cmd.Step.Retry = &api.Retry{Error: api.CleanText(why), AfterMs: TimerMillis(delay), Postponed: true}
	return cmd
}

// watchHold stops the run if a terminate or a pause takes it away during a long call, which
// otherwise nobody would notice before the call has ended.
func (s *step) watchHold() (stop func()) {
	r := s.run
	var over atomic.Bool
	timer := time.AfterFunc(holdCheckEvery, func() {
		for ; !over.Load() && r.ctx.Err() == nil; sleep(r.ctx, holdCheckEvery) {
			_, err := s.askOutcome(r.ctx, 0, false)
			if !over.Load() && driver.Refusal(err).GetCode() == api.Code_CODE_LEASE_LOST {
				r.stop(r.handBack())
			}
		}
	})
	return func() { over.Store(true); timer.Stop() }
}

func (r *run) beginCall(name string) bool {
	if !r.worker.calls.take(name) {
		return false
	}
	if r.calling.Add(1) == 1 {
		r.lease.credit.add(1)
	}
	return true
}

func (r *run) endCall(name string) {
	if r.calling.Add(-1) == 0 {
		r.lease.credit.add(-1)
	}
	r.worker.calls.give(name)
}

// idempotencyKey must never change, or a call that is retried across an upgrade would apply twice.
func (s *step) idempotencyKey() string {
	text := make([]byte, 0, 256)
	for _, part := range [...]string{s.run.worker.Namespace, s.RunID(), s.place.Branch} {
		text = append(append(text, part...), 0)
	}
	text = binary.BigEndian.AppendUint32(text, s.place.Number)
	sum := sha256.Sum256(append(text, s.run.Incarnation...))
	return hex.EncodeToString(sum[:16])
}
