package remote

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
)

// branch stands in for the code of a run's main line, or of an arm.
type branch struct {
	*worker.Branch
	*port
	// main is the tag of the run's main line.
	main uint64
}

// play has the process run a branch's code, and takes the steps that it asks for.
func (w *Worker) play(own *worker.Branch, parent *branch, begin *api.RemoteBranch) *api.Finish {
	b := w.newBranch(own, parent)
	b.WaitOutJam = b.waitOutJam
	defer func() { b.evict() }() // The port may change.
	begin.History, begin.Canceled = b.Recorded(), b.Canceled()
	b.send(&api.ToWorker{Kind: &api.ToWorker_Begin{Begin: begin}})
	for {
		switch frame := b.awaitCode(); kind := frame.GetKind().(type) {
		case *api.FromWorker_Step:
			b.take(kind.Step)
		case *api.FromWorker_VersionAtLeast:
			answer := b.outcome(nil)
			answer.Yes = b.VersionAtLeast(kind.VersionAtLeast)
			b.send(&api.ToWorker{Kind: &api.ToWorker_Outcome{Outcome: answer}})
		case *api.FromWorker_Finish:
			if parent == nil && kind.Finish.Outcome == nil {
				panic(outOfPlace(frame))
			}
			b.markGone.Do(b.forget)
			clean(kind.Finish.GetFailure())
			if text := kind.Finish.UndoError; text != nil {
				*text = api.CleanText(*text)
			}
			return kind.Finish
		default:
			panic(outOfPlace(frame))
		}
	}
}

func (w *Worker) newBranch(own *worker.Branch, parent *branch) *branch {
	b := &branch{Branch: own}
	if parent != nil {
		b.main = parent.main
	}
	b.port = w.newPort(b.main)
	b.main = cmp.Or(b.main, b.tag)
	return b
}

// awaitCode gives the next word of the code between steps. It does not return if the run is left or blocked first.
func (b *branch) awaitCode() Frame {
	b.freeFrame()
	for w := b.worker; ; {
		select {
		case frame := <-b.inbox:
			b.free = frame.Free
			if why := frame.GetBlock(); why.GetKind() == api.Failure_KIND_MISMATCH {
				b.RemoteMismatch(why.Message)
			} else if why != nil {
				panic(worker.RemotePanic(why.Message))
			}
			return frame
		case <-*w.jam.Load():
			if b.isKeptWaiting() {
				b.KeptWaiting()
			}
			if w.jammedFor(b.main) < jamTime || !b.BeginStandingDown() {
				continue
			}
		case <-w.hurried.Done():
		case <-b.Stopped():
		case <-w.dead:
			b.Leave()
		}
		b.evict()
		b.StandDown()
	}
}

// outOfPlace blocks the run, so that it goes on with a mended SDK or a newer node.
func outOfPlace(frame Frame) worker.RemotePanic {
	if frame.Refusal != nil {
		return worker.RemotePanic(frame.Refusal.Message)
	}
	_, kind, _ := strings.Cut(fmt.Sprintf("%T", frame.GetKind()), "_")
	return worker.RemotePanic(fmt.Sprintf("the worker has sent the message %q where the protocol allows none", kind))
}

// clean makes a failure's message one that can be stored.
func clean(failure *api.Failure) *api.Failure {
	if failure != nil {
		failure.Message = api.CleanText(failure.Message)
	}
	return failure
}

func (b *branch) outcome(o *worker.Outcome) *api.RemoteOutcome {
	outcome := &api.RemoteOutcome{Recorded: uint32(len(b.Recorded())), Canceled: b.Canceled()}
	if o != nil {
		outcome.Event = &api.Event{Result: o.Result, Failure: o.Failure, Effects: o.Effects, TimeMs: o.TimeMs, Source: o.Source, UpdateId: o.UpdateID}
	}
	return outcome
}

// take does a step. One that the process has replayed is matched with the history all the same.
func (b *branch) take(step *api.RemoteStep) {
	if step.Replayed && len(b.Recorded()) == 0 {
		panic(worker.RemotePanic(fmt.Sprintf("the worker has replayed the step %q, which is not in the history", step.Name)))
	}
	if step.Compensating {
		b.BeginCompensating()
	}
	var outcome worker.Outcome
	answered := step.Replayed
	switch kind := step.Kind; {
	case kind == api.StepKind_STEP_KIND_COMMIT:
		outcome = b.commit(step)
	case kind == api.StepKind_STEP_KIND_CALL:
		outcome = b.call(step)
	case kind == api.StepKind_STEP_KIND_VALUE:
		outcome = b.Record(kind, step.Name, step.Result)
	case kind == api.StepKind_STEP_KIND_CHILD && step.Start != nil:
		outcome = b.Record(kind, step.Name, nil, &api.Effect{Kind: &api.Effect_Start{Start: step.Start}})
	case kind == api.StepKind_STEP_KIND_JOIN:
		outcome = b.parallel(step)
	case kind == api.StepKind_STEP_KIND_WIN:
		outcome = b.Win(step.Name)
	case kind == api.StepKind_STEP_KIND_WAIT && (step.Wait.GetSignal() != "" || len(step.Wait.GetSources()) > 0):
		outcome = b.WaitForSignal(step.Name, step.Wait, func(signal worker.Outcome) *api.Failure {
			if step.Replayed {
				return nil
			}
			return b.offer(&signal)
		})
		answered = answered || outcome.Failure == nil && outcome.Source.GetChildRunId() == ""
	case kind == api.StepKind_STEP_KIND_WAIT && step.Wait != nil:
		outcome = b.Wait(step.Name, step.Wait)
	default:
		panic(worker.RemotePanic(fmt.Sprintf("the step %q lacks a part, or is of a kind that this node does not know", step.Name)))
	}
	if !answered {
		b.send(&api.ToWorker{Kind: &api.ToWorker_Outcome{Outcome: b.outcome(&outcome)}})
	}
}

// offer gives why the code refuses a payload, if it does.
func (b *branch) offer(payload *worker.Outcome) *api.Failure {
	b.send(&api.ToWorker{Kind: &api.ToWorker_Offer{Offer: b.outcome(payload)}})
	frame := b.awaitCode()
	if frame.GetResult() == nil {
		panic(outOfPlace(frame))
	}
	return clean(frame.GetResult().Failure)
}

func (b *branch) parallel(step *api.RemoteStep) worker.Outcome {
	arms := int(step.Arms)
	if b.Replaying() { // Such a step is not refused, however many it has now.
		arms = min(arms, api.MaxBranches)
	}
	size := min(arms, api.MaxBranches) * branchBytes
	free := b.worker.take(size)
	if free == nil {
		b.evict()
		b.BlockIfNeverFits(size)
		b.StandDown()
	}
	defer free()
	var undoError atomic.Pointer[string]
	play := func(i int, arm *worker.Branch) {
		if text := b.worker.play(arm, b, &api.RemoteBranch{Parent: b.tag, Index: uint32(i)}).UndoError; text != nil {
			undoError.Store(new(strings.Clone(*text)))
		}
	}
	if step.Race {
		return b.Race(step.Name, arms, play, undoError.Load)
	}
	return b.Parallel(step.Name, arms, play)
}
