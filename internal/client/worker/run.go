package worker

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/scope"
)

// run is one activation of a workflow: its code runs from the top, with a goroutine for each branch.
//
//  1. Replay. Steps that are in the history return what was recorded. A branch that comes to a new
//     step stalls until all of the history has been matched, so code that does not fit applies nothing.
//  2. Live steps, until the run stops: its code ends or panics, every branch waits, or the hold is lost.
//     The first reason counts, and decides the exit.
//  3. Unwinding. Each branch leaves through runtime.Goexit, which user code cannot recover from.
//  4. When the main line's goroutine, which is the last, has unwound, it sends the exit.
type run struct {
	*api.Activation
	worker *worker
	// lease is nil when a history is only being checked against the code.
	lease *lease
	// ctx is scope, which ends when the run stops, or its lease ends.
	ctx   context.Context
	scope scope.Scope

	main     Branch
	history  history
	canceled atomic.Bool
	// wentLive is set once a step may begin. Nothing is replayed after that.
	wentLive atomic.Bool
	// historyFull is set once home has said so.
	historyFull atomic.Bool
	// hasChildren is set once a step has started one.
	hasChildren atomic.Bool
	// lenders counts the steps that have lent the run's credit back.
	lenders  atomic.Int32
	versions versions
	standing standing
	// probation is set before the code begins, if the activation asks for one.
	probation  *probation
	firstReads FirstReads
	// turn is that of the replay at the worker's pace, while hasTurn is set.
	turn         chan struct{}
	hasTurn      atomic.Bool
	turnsBatches uint32

	mu      sync.Mutex
	stopped bool
	// exit is the Yield or Finish to send, or nil if the partition has already taken the run back.
	exit *api.Effect
	// live counts the branches that have neither ended nor forked. Of those, stalled wait for the
	// replay to end, and idle have nothing to do that is worth staying in memory for.
	live, stalled int
	idle          map[*Branch]uint64 // with the news that each has seen
	// branches counts the arms of the parallel steps that have begun and are not joined.
	branches int
	// replayed is made by the first branch that stalls.
	replayed chan struct{}
	// asked is the last step that the code asked for and the history has no outcome of.
	asked identity
}

func newRun(ctx context.Context, w *worker, l *lease, activation *api.Activation) *run {
	r := &run{Activation: activation, worker: w, lease: l, live: 1, ctx: ctx}
	r.history.load(activation)
	r.main = Branch{run: r, track: &r.history.main}
	r.versions.recorded = activation.NeedsVersion
	r.canceled.Store(activation.CancelRequested)
	r.historyFull.Store(activation.RefuseNewCalls)
	if w.Tracer != nil {
		r.joinTrace()
	}
	var held *scope.Scope
	if l != nil {
		held = &l.held
	}
	r.scope.Begin(r.ctx, held)
	r.ctx = &r.scope
	return r
}

// play runs the workflow's code. Its caller must defer r.stopAfterUnwinding(recover()).
func (r *run) play() {
	defer r.main.recordPending() // The code may panic, and that must not make it repeat a call.
	r.observeTake()
	var finish *api.Finish
	r.main.runCode(func() { finish = r.worker.Handlers[r.Workflow](&r.main, r.Input) })
	r.main.end()
	if r.history.unmatched > 0 {
		r.main.Mismatch(r.history.firstUnmatched() + ", but the code has ended")
	}
	if len(finish.GetPassedOn()) > 0 && !r.worker.Driver.HasFormat(openedCallsSince) {
		finish.PassedOn = nil
	}
	if len(finish.GivenNames) > 0 && !r.worker.Driver.HasFormat(givenNamesSince) {
		finish.GivenNames = nil
	}
	if finish.UndoError != nil && !r.worker.Driver.HasFormat(undoErrorsSince) {
		finish.UndoError = nil
	}
	if r.main.recordPendingAndFinish(finish) {
		r.traceOutcome("end", finish.GetFailure())
		r.stop(nil)
	} else {
		r.finish(finish)
	}
}

// stop ends the activation, unless it has already ended.
func (r *run) stop(exit *api.Effect) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopLocked(exit)
}

func (r *run) stopLocked(exit *api.Effect) {
	if !r.stopped {
		r.stopped, r.exit = true, exit
		r.scope.End(context.Canceled)
	}
}

// leave stops the run and unwinds the calling branch.
func (r *run) leave(exit *api.Effect) {
	r.stop(exit)
	runtime.Goexit()
}

func (r *run) leaveIfStopped() {
	if r.scope.Err() != nil {
		r.leave(nil)
	}
}

func (r *run) finish(finish *api.Finish) {
	finish.Hold = r.Hold
	r.stop(&api.Effect{Kind: &api.Effect_Finish{Finish: finish}})
}

func (r *run) yield(yield *api.Yield) *api.Effect {
	yield.Hold = r.Hold
	return &api.Effect{Kind: &api.Effect_Yield{Yield: yield}}
}

func (r *run) handBack() *api.Effect {
	return r.yield(&api.Yield{Reason: &api.Yield_HandBack{HandBack: true}})
}

// blocked is the exit of a run that this worker's code cannot continue.
func (r *run) blocked(kind api.Failure_Kind, message string) *api.Effect {
	return r.yield(&api.Yield{Reason: &api.Yield_Blocked{Blocked: NewFailure(kind, message)}})
}

const mismatchAdvice = "; the run goes on as soon as a worker has code that matches its history"

func (r *run) mismatch(what string) *api.Effect {
	return r.blocked(api.Failure_KIND_MISMATCH, fmt.Sprintf("run %s/%s, %s%s", r.Workflow, r.Hold.RunId, what, mismatchAdvice))
}

// stopAfterUnwinding stops the run if a branch is unwinding for a reason of its own.
func (r *run) stopAfterUnwinding(cause any) {
	if r.ctx.Err() != nil {
		r.stop(nil)
		return
	}
	if cause == nil {
		cause = "the workflow's code ended its goroutine"
	}
	r.stop(r.panicked(cause))
}

func (r *run) panicked(cause any) *api.Effect {
	if reason, ok := cause.(RemotePanic); ok {
		return r.blocked(api.Failure_KIND_PANIC, string(reason))
	}
	return r.blocked(api.Failure_KIND_PANIC, fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
}

// failure is the panic or mismatch that stopped the run, if one did.
func (r *run) failure() *api.Failure { return r.exit.GetYield().GetBlocked() }

// matched notes that one more step of the history fits the code.
func (r *run) matched() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.unmatched--
	if !r.isReplayingLocked() && r.replayed != nil {
		close(r.replayed)
	}
}

// isReplayingLocked is true for good if the history is only being checked, so that every branch gets as far as it can.
func (r *run) isReplayingLocked() bool { return r.history.unmatched > 0 || r.lease == nil }

// awaitReplay holds back a step that is not recorded until the whole history has been matched.
func (r *run) awaitReplay(s *step) {
	r.mu.Lock()
	r.asked = s.identity
	if r.isReplayingLocked() {
		if r.replayed == nil {
			r.replayed = make(chan struct{})
		}
		r.stalled++
		r.stopIfBlockedLocked()
		r.mu.Unlock()
		select {
		case <-r.replayed:
		case <-r.ctx.Done():
		}
		r.mu.Lock()
		r.stalled--
	}
	r.mu.Unlock()
	r.leaveIfStopped()
}

// markIdle marks a branch as idle, having taken news into account.
func (r *run) markIdle(b *Branch, news uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle == nil {
		r.idle = map[*Branch]uint64{}
	}
	r.idle[b] = news
	r.stopIfBlockedLocked()
}

func (r *run) markBusy(b *Branch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.idle, b)
}

func (r *run) alone() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.live == 1
}

// stopIfBlockedLocked stops the run if no branch can move it on.
func (r *run) stopIfBlockedLocked() {
	switch {
	case r.stopped:
	case r.stalled == r.live && r.history.unmatched > 0:
		r.stopLocked(r.mismatch(r.history.firstUnmatched() + ", code asked for " + r.asked.String()))
	case r.isReplayingLocked() && r.stalled+len(r.idle) >= r.live:
		r.stopLocked(r.handBack())
	case len(r.idle) < r.live:
	case r.worker.isStopping() || r.standing.isDown():
		r.stopLocked(r.handBack())
	default:
		least := uint64(math.MaxUint64)
		for _, news := range r.idle {
			least = min(least, news)
		}
		r.stopLocked(r.yield(&api.Yield{Reason: &api.Yield_Waiting{Waiting: least}}))
	}
}
