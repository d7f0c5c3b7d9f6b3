package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
)

// Call does a step that acts outside of Keelson. Every attempt gets the same idempotency key.
func (b *Branch) Call(name string, policy Policy, code func(ctx context.Context, key string) Attempt) *api.Event {
	s := &step{identity: identity{api.StepKind_STEP_KIND_CALL, name}}
	return b.doStep(s, func() *api.Event {
		key := s.idempotencyKey()
		return s.attemptUntilRecorded(func(*api.Error) *api.Command {
			if cmd := s.announceVersion(); cmd != nil {
				return cmd
			}
			if !b.run.beginCall(name) {
				return s.postponed("the worker has too many calls in progress")
			}
			defer b.run.endCall(name)
			if !s.called {
				s.called = true
				b.run.unrecordedCalls.Add(1)
			}
			stopWatching := s.watchHold()
			defer stopWatching()
			attempt := s.try(policy, func(ctx context.Context) Attempt { return code(ctx, key) })
			return s.commandFor(policy, attempt)
		})
	})
}

// announceVersion gives a command that only opens the call, if the code has taken a new version's path that the
// partition has not heard of. Otherwise an older worker could take the run over, and never learn of the call.
func (s *step) announceVersion() *api.Command {
	v := &s.run.versions
	v.noteRecorded(s.announced) // The step is only tried again once that command has been accepted.
	if _, unrecorded := v.need(); !unrecorded {
		return nil
	}
	cmd := s.command()
	cmd.Step.Retry = &api.Retry{Postponed: true}
	s.announced = cmd.Step.NeedsVersion
	return cmd
}

// watchHold stops the run if a terminate or a pause takes it away during a long call, which
// otherwise nobody would notice before the call has ended.
func (s *step) watchHold() (stop func()) {
	r := s.run
	var over atomic.Bool
	timer := time.AfterFunc(holdCheckEvery, func() {
		for !over.Load() && r.ctx.Err() == nil {
			_, err := s.askOutcome(r.ctx, 0, false)
			if !over.Load() && driver.Refusal(err).GetCode() == api.Code_CODE_LEASE_LOST {
				r.stop(r.handBack())
			}
			sleep(r.ctx, holdCheckEvery)
		}
	})
	return func() {
		over.Store(true)
		timer.Stop()
	}
}

// beginCall takes a slot for a call, if there is one, and lends the run's credit back meanwhile.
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

// callSlots bounds the outside calls in progress. Calls of one name may take only half of what the
// others leave, so that a service that hangs keeps no other from being called.
type callSlots struct {
	mu   sync.Mutex
	free int
	used map[string]int
}

func (c *callSlots) take(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.used[name] >= c.free {
		return false
	}
	c.free--
	c.used[name]++
	return true
}

func (c *callSlots) give(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free++
	c.used[name]--
	if c.used[name] == 0 {
		delete(c.used, name)
	}
}
