package worker

import (
	"context"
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

// askHome asks whether the run is canceled, and leaves it if it was paused or terminated. It gives up once the lease may have ended.
func (s *step) askHome() {
	r, sent := s.run, time.Now()
	ctx, cancel := context.WithTimeout(r.ctx, r.lease.timeLeft())
	defer cancel()
	question := &api.AwaitStep{Hold: r.Hold, Place: &s.place, Early: true} // That may be asked of a place that is not open.
	reply, err := r.worker.Driver.Ask(ctx, &api.Query{Namespace: r.worker.Namespace, Kind: &api.Query_AwaitStep{AwaitStep: question}})
	if err == nil {
		s.hear(reply.GetStep(), sent)
	} else if ctx.Err() == nil {
		r.leave(r.handBack())
	}
}

// hear takes what home has answered at once. After an answer that came too late to be of use, the next holds four times as long.
// Otherwise no call would ever begin over a slow link.
func (s *step) hear(outcome *api.StepOutcome, sent time.Time) {
	s.run.noteNews(outcome)
	s.heardUntil = sent.Add(newsLife << (2 * s.lateAnswers))
	if driver.Since(sent) < newsLife {
		s.lateAnswers = 0
	} else if driver.Until(s.heardUntil) <= 0 {
		s.lateAnswers = min(s.lateAnswers+1, maxLateAnswers)
	}
}
