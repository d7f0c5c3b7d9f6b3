package worker

import (
	"runtime"
	"strconv"

	"keelson.dev/keelson/api"
)

// A branch's steps are numbered in the order in which they are asked for. If goroutines of the workflow's own ask for them,
// that order differs at a replay, and steps of one name get each other's results and idempotency keys. That happens even
// if they take turns under a mutex, so that no two steps are ever seen in progress. So a step is refused in any goroutine
// but one that the worker has given to a branch, which is known by a frame on its stack.

// callBranchCode marks the stack of a goroutine that runs a branch's code.
//
//go:noinline
func callBranchCode(code func()) { code() }

var branchFrame = FrameOf(callBranchCode)

// InBranch tells whether the calling goroutine runs a workflow's main line, or one of its branches, or the code of their steps,
// be that apart. The worker recovers a panic in such a goroutine.
func InBranch() bool { return OnStack(branchFrame) || OnStack(stepFrame) }

// FrameOf gives, for [OnStack], the address in call to which its argument returns.
func FrameOf(call func(func())) uintptr {
	var frame [1]uintptr
	call(func() { runtime.Callers(2, frame[:]) })
	return frame[0]
}

// refuseOutsideBranch blocks the run, and gives the step a failure. It must not end the goroutine while the workflow's
// code may be waiting to hear from that: the code would never return, and the worker would hold the run for ever.
func (b *Branch) refuseOutsideBranch(s *step) *api.Event {
	r := b.run
	failure := api.Errorf(api.Code_CODE_INVALID, "the step %q was started in a goroutine of the workflow's own, "+
		"where its order could differ at a replay: use Parallel", s.name).AsFailure()
	if OnStack(stepFrame) { // That code runs apart, and fares as it would in its branch's goroutine.
		r.leaveIfStopped()
		failure = misuse("the step "+strconv.Quote(s.name), b.busyWith())
	}
	r.stop(r.panicked(failure.Message))
	if r.lease != nil && r.failure() == nil { // It is too late to block the run, so this line is the only sign.
		r.worker.Logger.Error("a step has not run, since a goroutine of the workflow's own started it after the run had ended "+
			"or had left this worker: use Parallel", "workflow", r.Workflow, "run", r.main.RunID(), "step", s.name)
	}
	if r.main.gone.Load() {
		runtime.Goexit()
	}
	return &api.Event{Name: s.name, Kind: s.kind, Failure: failure}
}
