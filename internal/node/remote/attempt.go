package remote

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/contain"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/txread"
	"keelson.dev/keelson/internal/client/worker"
)

// maxClearance bounds how old the news of a run may be when its code begins.
const maxClearance = 750 * time.Millisecond

func policyOf(step *api.RemoteStep, timeout time.Duration) worker.Policy {
	return worker.Policy{
		Timeout: durationOf(step.TimeoutMs), MaxAttempts: int(step.MaxAttempts),
		FirstDelay: durationOf(step.FirstDelayMs), MaxDelay: durationOf(step.MaxDelayMs), Cancelable: step.Cancelable, TakesBranch: !step.Movable,
	}.WithDefaults(timeout)
}

func (b *branch) call(step *api.RemoteStep) worker.Outcome {
	return b.Call(step.Name, policyOf(step, worker.DefaultCallTimeout), func(ctx context.Context, key string) worker.Attempt {
		attempt := (&attempt{branch: b, ctx: ctx}).run(key, worker.RemoteToken(ctx))
		attempt.Effects, attempt.Sent = nil, nil
		return attempt
	})
}

func (b *branch) commit(step *api.RemoteStep) worker.Outcome {
	reader := &txread.Reader{Driver: b.worker.driver, Namespace: b.worker.link.Namespace}
	last := &attempt{branch: b, reader: reader}
	defer func() {
		last.reader.Close()
		last.freeReads()
	}()
	return b.Commit(step.Name, policyOf(step, worker.DefaultCommitTimeout), func(ctx context.Context, slot uint32) (made worker.Attempt) {
		a, returned := &attempt{branch: b, ctx: ctx, reader: &txread.Reader{MaxKeptBytes: maxKeptValueBytes}}, false
		a.reader.Follow(last.reader)
		last.freeReads()
		last = a
		a.reader.BeginStep(ctx, b.Branch, slot)
		defer func() {
			if a.reader.EndStep(&made); worker.EndsInTime(ctx) && !returned {
				b.Interrupted(made)
			}
		}()
		made = a.run("", "")
		made.Conflict, returned = a.reader.GiveWay(made.Effects), true
		return made
	}, func(ctx context.Context, conflict *api.Error) { last.reader.AwaitRerun(ctx, conflict) })
}

// attempt is one execution of a step's code in the process.
type attempt struct {
	*branch
	ctx context.Context
	// reader is nil for a call. readBytes is the memory that it has taken.
	reader    *txread.Reader
	readBytes int
	aborted   bool
	// noRoom is set once a read has been refused for want of memory.
	noRoom bool
	// The attempt's clock stands still while its code waits for a thread that other code blocks.
	forThread   wait
	hasRead     bool
	began       time.Time
	lagBeforeUs int64
	// lagAtAbortUs is set with aborted.
	lagAtAbortUs int64
}

// lostTimeToLag tells whether the time is up, and a stall of the link has taken a tenth of it, or its end. The clock went on
// then, since the frame that would have stopped it was on its way.
func (a *attempt) lostTimeToLag() bool {
	lag := time.Duration(a.worker.lagUs.Load()-a.lagBeforeUs) * time.Microsecond
	stalled := 10*lag >= time.Since(a.began) || a.aborted && a.worker.lagUs.Load() > a.lagAtAbortUs
	return (a.hasRead || a.requests.made.Load()) && errors.Is(a.ctx.Err(), context.DeadlineExceeded) && stalled
}

// run returns only once the code has, is sure never to begin, or has been abandoned.
// So, as in a Go worker, the run is not handed on before.
func (a *attempt) run(key, token string) worker.Attempt {
	w := a.worker
	a.requests.chargeTo(a.ctx)
	defer a.requests.chargeTo(context.Background())
	defer a.forThread.set(a.ctx, false)
	a.began, a.lagBeforeUs = time.Now(), w.lagUs.Load()
	by := w.clear(func() time.Duration { return worker.ClearedFor(a.ctx, maxClearance) })
	a.send(&api.ToWorker{Kind: &api.ToWorker_Attempt{Attempt: &api.RemoteAttempt{BeginByUs: by, IdempotencyKey: key, Token: token}}})
	var overdue <-chan time.Time
	for ended, hurried, jam := a.ctx.Done(), w.hurried.Done(), *w.jam.Load(); ; {
		a.freeFrame()
		select {
		case frame := <-a.inbox:
			a.free = frame.Free
			if made, over := a.hear(frame); over {
				return made
			}
		case <-ended:
			ended, overdue = nil, time.Tick(quietTime/4)
			a.abort()
		case <-overdue:
			if ended, goesOn := worker.Detach(a.ctx); ended != nil {
				a.leaveBehind(ended, goesOn)
				return worker.Attempt{Late: true}
			}
		case <-jam:
			jam = *w.jam.Load()
			a.forThread.set(a.ctx, a.waitsForThread())
		case <-hurried:
			hurried = nil
			a.Stop()
		case <-w.dead:
			a.Leave()
		}
	}
}

// leaveBehind leaves the branch's port, which knows nothing of the run, to wait for the result of code that has been abandoned.
func (b *branch) leaveBehind(ended func(result []byte, succeeded bool), goesOn bool) {
	old := b.port
	old.disown()
	if b.port = b.worker.newPort(b.main); goesOn {
		old.send(&api.ToWorker{Kind: &api.ToWorker_Move{Move: b.tag}})
	} else {
		b.markGone.Do(b.forget)
	}
	go old.awaitResult(ended)
}

var errAbandoned = api.Errorf(api.Code_CODE_UNAVAILABLE, "the attempt has outlasted its time-out")

func (p *port) awaitResult(ended func(result []byte, succeeded bool)) {
	defer contain.Panic(p.worker.link.HangUp)
	defer p.evict()
	for {
		p.freeFrame()
		select {
		case frame := <-p.inbox:
			p.free = frame.Free
			if result := frame.GetResult(); frame.GetRead() == nil {
				ended(result.GetResult(), result != nil && result.Failure == nil && !result.Late && !result.UsedToken)
				return
			}
			p.send(&api.ToWorker{Kind: &api.ToWorker_Read{Read: &api.Reply{Error: errAbandoned}}})
		case <-p.worker.dead:
			return
		}
	}
}

func (a *attempt) abort() {
	if err := a.ctx.Err(); err != nil && !a.aborted {
		a.aborted, a.lagAtAbortUs = true, a.worker.lagUs.Load()
		a.send(&api.ToWorker{Kind: &api.ToWorker_Abort{Abort: errors.Is(err, context.DeadlineExceeded)}})
	}
}

func (a *attempt) hear(frame Frame) (made worker.Attempt, over bool) {
	if frame.GetResult().GetUsedToken() {
		_, _, _ = worker.UseToken(a.ctx) // It takes note even if it refuses.
	}
	switch result := frame.GetResult(); {
	case frame.Refusal.GetCode() == api.Code_CODE_TOO_LARGE && a.reader != nil:
		return worker.Attempt{Failure: frame.Refusal.AsFailure(), Permanent: true}, true
	case frame.GetRead() != nil && a.reader != nil:
		a.hasRead = true
		a.send(&api.ToWorker{Kind: &api.ToWorker_Read{Read: a.read(frame.GetRead())}})
	case result == nil:
		// A panic would be put down to a stale read, and the next attempt would get the result of this one, whose code is still at work.
		a.RemoteBug(string(outOfPlace(frame)))
	case a.noRoom:
		return worker.Attempt{NoRoom: true}, true
	case result.Late && a.readBytes > 0: // The process is ending, and has cut the code short.
		a.reader.Turn().Pass()
		a.BeginStandingDown()
		return worker.Attempt{Late: true}, true
	case result.Late:
		return worker.Attempt{Late: true}, true
	case result.Failure.GetKind() == api.Failure_KIND_PANIC:
		panic(worker.RemotePanic(result.Failure.Message))
	case result.Failure != nil && !result.Permanent && a.lostTimeToLag():
		if a.reader != nil {
			a.reader.Turn().Pass()
		}
		a.BeginStandingDown()
		return worker.Attempt{Late: true}, true
	default:
		return worker.Attempt{
			Result: result.Result, Failure: clean(result.Failure), Permanent: result.Permanent, Effects: result.Effects, Sent: result.Sent,
		}, true
	}
	return made, false
}

// requests stops an attempt's clock while its code waits for the cluster on another link.
type requests struct {
	made atomic.Bool
	mu   sync.Mutex
	ctx  context.Context
	wait wait
}

func (r *requests) chargeTo(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wait.set(ctx, false)
	r.made.Store(false)
	r.ctx = ctx
}

func (r *requests) note(outstanding bool, waited time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.made.Store(true); r.ctx != nil {
		r.wait.set(r.ctx, false) // Each request begins a wait of its own.
		if stopwatch, ok := r.ctx.Value(driver.StopwatchKey{}).(*driver.Stopwatch); ok {
			stopwatch.AtLeast(waited)
		}
		r.wait.set(r.ctx, outstanding)
	}
}

// wait is one reason for an attempt's clock to stand still.
type wait struct{ end func() }

func (w *wait) set(ctx context.Context, waiting bool) {
	if stopwatch, ok := ctx.Value(driver.StopwatchKey{}).(*driver.Stopwatch); ok && waiting && w.end == nil {
		w.end = stopwatch.Wait()
	} else if !waiting && w.end != nil {
		w.end()
		w.end = nil
	}
}

var errNoRoomToRead = api.Errorf(api.Code_CODE_OVERLOADED, "the worker's node has no memory for more of the step's reads")

func (a *attempt) read(read *api.RemoteRead) *api.Reply {
	reply, err := a.fetch(read)
	if err == nil && a.makeRoom(read, reply) {
		return reply
	}
	a.noRoom = a.noRoom || err == nil
	a.abort() // If that is the reason, the code must hear of it first.
	return &api.Reply{Error: cmp.Or(driver.Refusal(err), errNoRoomToRead)}
}

// makeRoom counts what the attempt keeps of a read. A large value only passes through, and the link counts it meanwhile.
func (a *attempt) makeRoom(read *api.RemoteRead, reply *api.Reply) bool {
	w, size := a.worker, reply.SizeVT()+read.SizeVT()+itemBytes
	if kv := reply.GetKey(); a.reader.Forgot(kv.GetKey()) {
		if !w.link.Memory.FitsAnswer(size) {
			return false
		}
		size -= len(kv.Value)
	}
	if !w.reserve(size) && !w.overdraw(a, size) {
		return false
	}
	a.readBytes += size
	return true
}

func (a *attempt) fetch(read *api.RemoteRead) (*api.Reply, error) {
	if stream, ok := read.Kind.(*api.RemoteRead_EndOfStream); ok {
		end, err := a.reader.End(stream.EndOfStream)
		return &api.Reply{Kind: &api.Reply_Stream{Stream: &api.StreamInfo{End: end}}}, err
	}
	if read.Versioned {
		a.reader.NeedVersion(read.GetKey())
	}
	stored, err := a.reader.Key(read.GetKey())
	return &api.Reply{Kind: &api.Reply_Key{Key: stored}}, err
}

func (a *attempt) freeReads() {
	a.worker.overdrawnBy.CompareAndSwap(a, nil)
	if a.readBytes > 0 {
		a.worker.release(a.readBytes)
	}
}
