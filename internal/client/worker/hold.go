package worker

import (
	"context"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
)

// holdWatch stops a run that may have been taken from the worker during a call. Compensations wait only so long for such a call
// (internal/core/view/workflow/stray_call.go), so its end must not depend on any answer. A timer sees to that.
type holdWatch struct {
	call *execution
	// unansweredSince is when the first question was sent that no answer has followed, or nil.
	unansweredSince atomic.Pointer[time.Time]
}

func watchHold(call *execution) *holdWatch {
	h := &holdWatch{call: call}
	go h.stopInTime()
	return h
}

// ask finds out whether a pause or a terminate has taken the run, which the lease does not show.
func (h *holdWatch) ask(patience time.Duration) {
	s, r := h.call.step, h.call.step.run
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	h.unansweredSince.CompareAndSwap(nil, new(time.Now()))
	question := &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{Hold: r.Hold, Place: &s.place}}
	switch answer, refusal := r.ask(ctx, &api.Query{Consistency: api.Consistency_CONSISTENCY_HINT, Kind: question}); {
	case answer != nil:
		h.unansweredSince.Store(nil)
		r.noteNews(answer) // A cancel ends the wait for an overdue call.
	case refusal.GetCode() == api.Code_CODE_LEASE_LOST:
		h.stop()
	}
}

// timeLeft is how much longer the call may go on, unless the worker hears more. It goes by the steady clock alone, so that
// a step of the wall clock ends no call.
func (h *holdWatch) timeLeft() time.Duration {
	left := time.Until(*h.call.step.run.lease.liveUntil.Load()) + cutOffGrace
	if since := h.unansweredSince.Load(); since != nil {
		left = min(left, unansweredGrace-time.Since(*since))
	}
	return left
}

func (h *holdWatch) stopInTime() {
	for left := h.timeLeft(); left > 0; left = h.timeLeft() {
		select {
		case <-h.call.left:
			return
		case <-time.After(left):
		}
	}
	h.stop()
}

func (h *holdWatch) stop() {
	if r := h.call.step.run; !isClosed(h.call.left) {
		r.stop(r.handBack())
	}
}
