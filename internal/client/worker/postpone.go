package worker

import (
	"maps"
	"sync"
	"time"

	"keelson.dev/keelson/api"
)

// A step that finds no room, or keeps losing on a busy key, is put off so that it leaves the worker's memory. It has not failed,
// and what it waits for may be free at any moment. If each backed off by itself, the last of a backlog would sleep the
// longest, with nobody left in their way. So steps that wait for the same thing come back one after another, at a steady
// pace, and a step sleeps for long only if many come back before it.

const (
	minPostpone = 500 * time.Millisecond
	maxPostpone = 30 * time.Second
	// returnInterval is the pace. Each return costs a claim and an attempt, which are wasted while the crowd lasts.
	returnInterval = 20 * time.Millisecond
)

// postponements spaces out the returns of the steps that a worker puts off.
type postponements struct {
	mu sync.Mutex
	// next has, for each key or step name, when the next step would return, less minPostpone. Times that have passed are
	// dropped, so an entry lasts only one returnInterval for each step that was put off.
	next map[string]time.Time
}

// delay gives a step the next time to return among those that wait for the same thing, unless that is further off than longest.
func (p *postponements) delay(awaited string, longest time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(p.next, func(_ string, next time.Time) bool { return !next.After(now) })
	behind := max(p.next[awaited].Sub(now), 0)
	if minPostpone+behind > longest {
		return longest
	}
	if p.next == nil {
		p.next = map[string]time.Time{}
	}
	p.next[awaited] = now.Add(behind + returnInterval)
	return minPostpone + behind
}

// postponed gives the command that puts the step off, without counting a failure. awaited is the key that it has lost on, or else its name.
func (s *step) postponed(awaited, why string) *api.Command {
	cmd := s.command()
	s.endFirstReads(&Attempt{})
	delay := s.run.worker.postponements.delay(awaited, s.longestPostponement())
	cmd.Step.Retry = &api.Retry{Error: api.CleanText(why), AfterMs: TimerMillis(delay), Postponed: true}
	if s.mustSayNotBegun() {
		cmd.Step.Retry.NotBegun, s.opening = true, nil
	}
	return cmd
}

// mustSayNotBegun tells whether the next holder needs to know that the call has not begun, since a job may be lost by then.
func (s *step) mustSayNotBegun() bool {
	return s.kind == api.StepKind_STEP_KIND_CALL && len(s.popped.jobs) > 0 && !s.hasBegun() && s.run.worker.Driver.HasFormat(openedCallsSince)
}

// longestPostponement is half as long as the step has been due. Without that bound, the pace would hold back a burst that its key could take quickly.
func (s *step) longestPostponement() time.Duration {
	due := s.dueFor()
	return jitter(min(max(due/2, minPostpone), maxPostpone))
}

// dueFor is about how long ago the step could first have begun.
func (s *step) dueFor() time.Duration {
	return time.Since(time.UnixMilli(max(s.lastMs, s.run.CreatedAtMs, s.run.DueSinceMs)))
}
