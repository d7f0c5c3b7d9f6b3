package worker

import (
	"fmt"
	"runtime/metrics"
	"sync"

	"keelson.dev/keelson/api"
)

// stuckTicks is after how many of the worker's ticks, which are a second apart, code between two steps is taken to hang.
// They are counted, so that a process which was frozen blames no run, and each counts only by [processorShare].
var stuckTicks = 30

// watched is a branch's part in watchedBranches, whose mutex guards it.
type watched struct {
	prev, following *Branch
	// ticks is for how many the branch has been between the same two steps, which it was after seenSwaps.
	ticks     float64
	seenSwaps uint64
	abandoned bool
}

// watchedBranches lists the branches whose code a worker is running. Go cannot stop code that hangs between steps. So its
// run is blocked, which shows why, and its goroutine is abandoned, which frees the run's place in the worker.
type watchedBranches struct {
	mu    sync.Mutex
	first *Branch
	// abandoned counts the goroutines that have not returned.
	abandoned int
}

func (w *watchedBranches) add(b *Branch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.following = w.first; b.following != nil {
		b.following.prev = b
	}
	w.first = b
}

// remove is for a branch's own goroutine, when that has left the workflow's code.
func (w *watchedBranches) remove(b *Branch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.abandoned {
		w.abandoned--
	}
	if b.following != nil {
		b.following.prev = b.prev
	}
	if b.prev != nil {
		b.prev.following = b.following
	} else {
		w.first = b.following
	}
	b.prev, b.following = nil, nil
}

// tick abandons the branches that hang. Each retry of such a run leaves another goroutine, so beyond a bound they keep their places.
func (w *watchedBranches) tick() {
	w.mu.Lock()
	defer w.mu.Unlock()
	share := sync.OnceValue(processorShare)
	for b := w.first; b != nil; b = b.following {
		b.busyMu.Lock()
		between, swaps := !b.inStep.Load(), b.swaps
		b.busyMu.Unlock()
		if !between || swaps != b.seenSwaps {
			b.ticks, b.seenSwaps = 0, swaps
		} else if b.ticks += share(); b.ticks >= float64(stuckTicks) && !b.abandoned && w.abandoned < api.MaxAbandonedAttempts {
			b.abandoned = true
			w.abandoned++
			go b.abandon(fmt.Sprintf("the workflow's code has neither taken a step nor returned for %d s, and is left running", stuckTicks))
		}
	}
}

// abandon does what the branch's goroutine would, had its code panicked.
func (b *Branch) abandon(why string) {
	r := b.run
	if r.ctx.Err() != nil { // It is too late to block the run, so this line is the only sign.
		r.worker.Logger.Error("keelson: "+why+", perhaps in a deferred function", "workflow", r.Workflow, "run", b.RunID())
	}
	r.stop(r.blocked(api.Failure_KIND_PANIC, why+": do long work in a step"))
	b.unwound(nil)
}

// processorShare is how much of a processor a goroutine gets that is ready to run. In a worker that has
// taken in a backlog, code which needs a moment can take minutes.
func processorShare() float64 {
	samples := []metrics.Sample{{Name: "/sched/gomaxprocs:threads"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	processors, waiting := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	return float64(processors) / float64(processors+waiting)
}

// runCode runs a branch's code in its own goroutine, under the worker's watch.
func (b *Branch) runCode(code func()) {
	b.run.worker.branches.add(b)
	defer b.run.worker.branches.remove(b)
	b.enterCode()
	defer b.leaveCode()
	callBranchCode(code)
}
