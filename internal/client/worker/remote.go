package worker

import (
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// Remote ties a worker that runs in a node to the process that has the workflows' code.
type Remote interface {
	// Await returns once an effect on a lease may be sent. It must come before each renewal, claim and giving up,
	// so that a lease is worth as much as if that process kept it.
	Await(ctx context.Context, effect *api.Effect) error
	// AwaitWord returns once the process has had its say about all attempts so far, or has died. Until then, code that seems
	// to hang may never have begun, or its process may be frozen.
	AwaitWord()
	// Overdue is closed once a stopping worker may wait no longer for its steps, whatever its StopTimeout.
	Overdue() <-chan struct{}
	// Admit takes the memory for a run, and gives what frees that. It gives nil if there is no room.
	// grow takes more, for a result that was kept apart, or reports false.
	Admit(activation *api.Activation) (grow func(bytes int) bool, free func())
	// NeverFits tells whether a run that has so much would be refused more even by a node with nothing else to do.
	NeverFits(has, more int) bool
}

// RemotePanic is a cause for a panic that says all about itself. The stack of this process would be of no use.
type RemotePanic string

func (w *worker) overdue() <-chan struct{} {
	if w.Remote == nil {
		return nil
	}
	return w.Remote.Overdue()
}

func (r *run) admit() (grow func(bytes int) bool, free func()) {
	more, free := r.worker.Remote.Admit(r.Activation)
	if free == nil {
		r.blockIfNeverFits(0, r.SizeVT())
		r.leave(r.handBack())
	}
	return func(bytes int) bool {
		fits := more(bytes)
		if !fits {
			r.blockIfNeverFits(r.SizeVT(), bytes)
		}
		return fits
	}, free
}

// blockIfNeverFits is for a run that has found no room. If it were handed back, it would only come again at once.
func (r *run) blockIfNeverFits(has, more int) {
	if r.worker.Remote.NeverFits(has, more) {
		r.leave(r.blocked(api.Failure_KIND_MISMATCH, fmt.Sprintf("the run needs at least %d KiB, and its worker's node can never spare "+
			"that: it goes on with a worker in Go or TypeScript, or with one whose node has more --memory", (has+more)>>10)))
	}
}

// BlockIfNeverFits is for a branch that has found no room for more. It returns only if there may be some later.
func (b *Branch) BlockIfNeverFits(more int) {
	b.recordPending()
	b.run.blockIfNeverFits(b.run.SizeVT(), more)
}

// Detach gives nil unless the attempt that has ctx has been abandoned. Its goroutine must then return a late attempt, and so lets
// go of the run. The remote code still counts as abandoned, and keeps its call's slot, until ended is called.
func Detach(ctx context.Context) (ended func(result []byte, succeeded bool), branchGoesOn bool) {
	e := ctx.Value(clockKey{}).(*attemptClock).owner
	w := e.step.run.worker
	x, name, key, isCall := &w.executions, e.step.name, e.step.key, e.step.kind == api.StepKind_STEP_KIND_CALL
	count := func(n int) {
		x.totalAbandoned.Add(int64(n))
		if x.abandoned[name] += n; x.abandoned[name] == 0 {
			delete(x.abandoned, name)
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if e.replaced == nil {
		return nil, false
	}
	if count(1); isCall { // The goroutine gives its own back.
		w.calls.takeAnother(name)
	}
	late := e.step.lateStep()
	runs, codeEnded := context.WithCancel(context.Background())
	stop := context.AfterFunc(runs, e.codeEnded)
	context.AfterFunc(e.codeRuns, func() { stop() }) // So the code does not keep the run in memory.
	e.detached = true
	return func(result []byte, succeeded bool) {
		x.mu.Lock()
		count(-1)
		x.mu.Unlock()
		isForHome := isCall && succeeded && !w.succeededLate(key, result)
		codeEnded()
		if isCall {
			w.calls.give(name)
		}
		if isForHome {
			w.sendLate(late, key, result)
		}
	}, e.runsApart()
}

// Recorded gives the events of the branch that its code has yet to ask for.
func (b *Branch) Recorded() []*api.Event { return b.track.events }

// Replaying tells whether the history shows that an earlier activation went on from here.
func (b *Branch) Replaying() bool { return b.passedBefore() }

// ClearedFor is how much longer the code of the attempt that has ctx may begin. A call may be late by grace. That counts from
// home's last word and not from now, since this process may have been frozen in between.
func ClearedFor(ctx context.Context, grace time.Duration) time.Duration {
	s := ctx.Value(clockKey{}).(*attemptClock).owner.step
	if s.kind != api.StepKind_STEP_KIND_CALL {
		return s.run.lease.timeLeft()
	}
	return min(s.run.lease.timeLeft(), driver.Until(s.heardUntil)+grace)
}

// Stopped is closed when the activation has ended.
func (b *Branch) Stopped() <-chan struct{} { return b.run.ctx.Done() }

// Stop ends the activation, unless it has ended already. The run is handed back once its branches have unwound.
func (b *Branch) Stop() { b.run.stop(b.run.handBack()) }

// Leave is Stop, and unwinds the calling branch. It does not return.
func (b *Branch) Leave() { b.run.leave(b.run.handBack()) }

// RemoteMismatch is Mismatch with a message that must stay as it is, since it may have been through a codec.
func (b *Branch) RemoteMismatch(message string) {
	b.recordPending()
	b.run.leave(b.run.blocked(api.Failure_KIND_MISMATCH, message))
}

// RemoteBug is Bug with such a message.
func (b *Branch) RemoteBug(message string) {
	b.recordPending()
	b.run.leave(b.run.blocked(api.Failure_KIND_PANIC, message))
}

// KeptWaiting says that the code between the branch's steps waits for its link, or for a thread which other code blocks, and so does not hang.
func (b *Branch) KeptWaiting() {
	b.busyMu.Lock()
	defer b.busyMu.Unlock()
	b.swaps++
}

// Hold is that of the branch's run.
func (b *Branch) Hold() *api.Hold { return b.run.Hold }
