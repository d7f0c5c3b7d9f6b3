package worker

import (
	"context"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// A step's code begins only while the lease is sure to be live. A call also needs recent word from home that the run is still
// held and not canceled. Such word is as old as the request that has brought it, however lately its answer was read.

// clearance says whether a step's code may begin now.
type clearance uint8

const (
	cleared clearance = iota
	// stoppedByCancel is for a call that a cancel or a lost race stops.
	stoppedByCancel
	// homeIsSilent is for a call that has a slot, or a place in the line for one. A partition that is down must not keep those from the others.
	homeIsSilent
)

// maxLateAnswers bounds how often the life of home's word is made longer.
const maxLateAnswers = 3

// awaitClearance returns at a moment when the step's code may begin, or with why it may not.
func (s *step) awaitClearance() clearance {
	for r := s.run; ; {
		s.checked = time.Now()
		if s.calling && r.lease.timeLeft() <= 0 {
			return homeIsSilent
		}
		if !r.lease.awaitLive(r.ctx) {
			r.leave(nil)
		}
		switch {
		case s.kind != api.StepKind_STEP_KIND_CALL:
			return cleared
		case s.cancellation() != nil:
			return stoppedByCancel
		case driver.Until(s.heardUntil) > 0:
			return cleared
		}
		s.askHome()
	}
}

// isCleared tells whether a clearance still holds.
func (s *step) isCleared() bool {
	r := s.run
	return r.ctx.Err() == nil && r.lease.timeLeft() > 0 &&
		(s.kind != api.StepKind_STEP_KIND_CALL || s.cancellation() == nil && driver.Until(s.heardUntil) > 0)
}

// askHome asks whether the run is canceled, and leaves it if it was paused or terminated.
// A call that has a slot gives up once the lease may have ended. Any other would only have to ask again.
func (s *step) askHome() {
	r, sent := s.run, s.beforeRequest()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	if s.calling {
		go func() {
			defer cancel()
			for ctx.Err() == nil && r.lease.timeLeft() > 0 {
				sleep(ctx, r.lease.timeLeft())
			}
		}()
	}
	question := &api.AwaitStep{Hold: r.Hold, Place: &s.place, Early: true} // That may be asked of a place that is not open.
	reply, err := r.worker.Driver.Ask(ctx, &api.Query{Namespace: r.worker.Namespace, Kind: &api.Query_AwaitStep{AwaitStep: question}})
	if err == nil {
		s.hear(reply.GetStep(), sent)
	} else if ctx.Err() == nil {
		r.leave(r.handBack())
	}
}

// lifeAfter is how long home's word holds after so many answers in a row that came too late to be of use. Without that growth,
// no call would ever begin over a slow link.
func lifeAfter(lateAnswers uint8) time.Duration { return newsLife << (2 * lateAnswers) }

// lateness is what the last answer to any of a lease's calls has shown. Without it, each call would find out for itself that its
// home is slow, by questions that make it slower.
type lateness struct {
	// answers is the least count whose life that answer needed, and at is when it came.
	answers uint8
	at      time.Time
}

// latenessMemory is how long that stands for the present.
const latenessMemory = renewEvery

type sharedLateness struct{ last atomic.Pointer[lateness] }

func (l *sharedLateness) get() uint8 {
	if last := l.last.Load(); last != nil && driver.Since(last.at) < latenessMemory {
		return last.answers
	}
	return 0
}

func (l *sharedLateness) set(answers uint8) {
	if answers > 0 {
		l.last.Store(&lateness{answers, time.Now()})
	} else if l.last.Load() != nil {
		l.last.Store(nil)
	}
}

// beforeRequest gives the time for hear. Only the late answers that have come by then count for the request.
func (s *step) beforeRequest() time.Time {
	if s.kind == api.StepKind_STEP_KIND_CALL {
		s.lateForOthers = s.run.lease.lateness.get()
	}
	return time.Now()
}

// hear takes what home has answered at once. The lateness of other calls excuses only the answer's time on its way.
func (s *step) hear(outcome *api.StepOutcome, sent time.Time) {
	s.run.noteNews(outcome)
	if s.kind != api.StepKind_STEP_KIND_CALL {
		return
	}
	took := driver.Since(sent)
	s.heardUntil = sent.Add(max(lifeAfter(s.lateAnswers), min(lifeAfter(s.lateForOthers), took+newsLife)))
	// However many answers a single stall holds up, they count as one.
	var needed uint8
	for needed < min(max(s.lateAnswers, s.lateForOthers)+1, maxLateAnswers) && took >= lifeAfter(needed) {
		needed++
	}
	s.run.lease.lateness.set(needed)
	if needed == 0 || needed > s.lateAnswers {
		s.lateAnswers = needed
	}
}
