package keelson

import (
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/worker"
)

// Run is what a workflow's code takes its steps with.
//
// That code is run again from the top whenever the run moves to a worker, and each step that has
// been recorded then returns its record. So between steps it must depend only on the input and on
// what steps have returned: use [Run.Now], [Run.Rand] and [Parallel] in place of the clock, random
// numbers and goroutines, and do not let a map's order decide anything. A request through a
// [Client] between steps would be made again at every replay, so it blocks the run.
// So does a step that is started in a goroutine of your own.
//
// When a run leaves the worker's memory, the step that it is in ends its goroutine. Deferred
// functions run then, and a step in one does nothing, nor does it during a panic. So undo with
// [Run.Compensate] instead.
type Run struct {
	// lastTx is that of the commit in progress. An attempt takes it, and leaves its own unless it has been abandoned.
	lastTx atomic.Pointer[Tx]
	branch *worker.Branch
	worker *Worker
	undo   []func(*Run) error
}

// ID is the run's id. In a fork it is the fork's, also while the steps that were copied are replayed. So if a later
// step needs a name that an earlier one made from it, return that name as the earlier step's result.
func (r *Run) ID() string { return r.branch.RunID() }

// Logger is that of [WorkerOptions], with the workflow, the run's id and its trace's. It is silent while the
// code is being replayed, so a line appears once, unless no step was recorded after it before the
// run had to be replayed. Use it in this Run's branch and in its steps' code, and do not keep it.
func (r *Run) Logger() *slog.Logger { return r.branch.Logger() }

// Now is a step that records the cluster's time. It is in UTC, since the next worker may be in another zone.
// For that reason too, a time in an input, a result or a signal comes with its offset, and never in the local zone.
func (r *Run) Now() time.Time {
	return timeOf(r.must(r.branch.Record(api.StepKind_STEP_KIND_VALUE, "now", nil)).TimeMs).UTC()
}

// Rand is a step that records a random seed. The generator gives the same numbers at every replay,
// as long as it stays in one branch and out of steps' code.
func (r *Run) Rand() *rand.Rand {
	var seed [32]byte
	crand.Read(seed[:])
	copy(seed[:], r.open(r.must(r.branch.Record(api.StepKind_STEP_KIND_VALUE, "rand", r.seal(seed[:]))).Result))
	return rand.New(rand.NewChaCha8(seed))
}

// VersionAtLeast lets code change under live runs. Raise [HandleOptions.Version], and put the change behind the new number:
//
//	if run.VersionAtLeast(2) {
//		// the new steps
//	}
//
// It is false for a run that has passed this point under an earlier version, or that may have: one whose older worker
// was lost just here, perhaps in the middle of a call. That run then gets false for this version wherever it asks.
// Every other run gets true, and from then on goes only to workers with that version or a later one. Within a
// [Parallel], the answer is the one for the point at which that began, unless an older worker has been at work in it since.
// Each version is answered for itself, so true
// for 2 does not mean that the run has taken the path of 1.
//
// The call can be removed again once no live run is on the old path, and no older worker will come back.
func (r *Run) VersionAtLeast(version uint32) bool { return r.branch.VersionAtLeast(version) }

// The next six apply the codec for a workflow. If that fails, they block the run. An error would be the
// outcome of a step, and would decide the run's path by whether a key happened to be at hand.

func (r *Run) seal(plain []byte) []byte {
	sealed, err := r.worker.sealer.seal(plain)
	if err != nil {
		panic(err)
	}
	return sealed
}

func (r *Run) sealFailure(cause error) *api.Failure {
	failure := encodeFailure(cause)
	if err := r.worker.sealer.sealFailure(failure); err != nil {
		panic(err)
	}
	return failure
}

func (r *Run) open(stored []byte) []byte { return r.opened(r.worker.sealer.open(stored)) }

func (r *Run) opened(plain []byte, err error) []byte {
	if err != nil {
		r.branch.Mismatch(err.Error())
	}
	return plain
}

func (r *Run) openText(stored string) string {
	plain, err := r.worker.sealer.openText(stored)
	if err != nil {
		r.branch.Mismatch(err.Error())
	}
	return plain
}

func (r *Run) openFailure(stored *api.Failure) error {
	failure, err := r.worker.sealer.openWholeFailure(stored)
	if err != nil {
		r.branch.Mismatch(err.Error())
	}
	return failure
}

// must is for steps that can fail only through misuse. In a goroutine of the workflow's own, nothing would catch
// the panic, and the run is blocked already.
func (r *Run) must(event worker.Outcome) worker.Outcome {
	if event.Failure != nil && worker.InBranch() {
		panic(decodeFailure(event.Failure))
	}
	return event
}

// Compensate registers steps that undo earlier ones. If the workflow returns an error, which it
// does when it passes on [ErrCanceled], its compensations run, the last first. A cancel does not
// stop their steps. One that fails does not stop the others, and its error joins the run's.
// Their first step waits until the run's unfinished children have been canceled and have ended.
//
// A Call that is canceled or gives up may still have had its effect, so register its compensation
// before it.
func (r *Run) Compensate(undo func(run *Run) error) {
	if r.branch.Misuse("Compensate") == nil {
		r.undo = append(r.undo, undo)
	}
}

// compensate gives the errors that the compensations have returned.
func (r *Run) compensate() (errs []error) {
	r.branch.BeginCompensating()
	for len(r.undo) > 0 {
		last := len(r.undo) - 1
		undo := r.undo[last]
		r.undo = r.undo[:last]
		if err := r.decided(undo(r)); err != nil {
			errs = append(errs, fmt.Errorf("compensation: %w", err))
		}
	}
	return errs
}

// undoError reports those to the run's home.
func (r *Run) undoError(errs []error) *string {
	if err := errors.Join(errs...); err != nil {
		return &r.sealFailure(errors.New(err.Error())).Message
	}
	return new("")
}

// Parallel runs the branches at the same time, each with a Run of its own, and returns once all
// have returned. Their errors are joined, and their compensations registered, in the order of the
// arguments. Branches must share nothing that they change: give each its own variable for a result.
//
// If a branch returns a [Workflow.ContinueAsNew], so does Parallel, unless another has failed: then it returns the
// failures alone. Only one branch may continue as new.
//
// A run may have 256 branches open, nested ones included. If these would be more, none begins, and the error is [ErrTooLarge].
func Parallel(run *Run, name string, branches ...func(run *Run) error) error {
	arms := make([]Run, len(branches))
	errs := make([]error, len(branches))
	join := run.branch.Parallel(name, len(branches), func(i int, arm *worker.Branch) {
		arms[i] = Run{branch: arm, worker: run.worker}
		if errs[i] = branches[i](&arms[i]); !arm.Replaying() { // Earlier releases joined a branch whatever it returned.
			errs[i] = arms[i].decided(errs[i])
		}
	})
	if join.Failure != nil { // No branch has run.
		return decodeFailure(join.Failure)
	}
	for i := range arms {
		run.undo = append(run.undo, arms[i].undo...)
	}
	var failures, continuations []error
	for _, err := range errs {
		if _, again := continuationOf(err); again {
			continuations = append(continuations, err)
		} else if err != nil {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		return errors.Join(failures...)
	}
	if len(continuations) > 1 {
		panic(fmt.Sprintf("%d branches of %q continue as new, and only one may", len(continuations), name))
	}
	return errors.Join(continuations...)
}

// Sleep is a step that ends after d, by the cluster's clock. It fails only with [ErrCanceled].
func Sleep(run *Run, name string, d time.Duration) error {
	return sleep(run, name, &api.Wait{ForMs: new(worker.TimerMillis(d))})
}

// SleepUntil is a Sleep that ends at t.
func SleepUntil(run *Run, name string, t time.Time) error {
	return sleep(run, name, &api.Wait{UntilMs: deadlineMs(t)})
}

func sleep(run *Run, name string, wait *api.Wait) error {
	if failure := run.branch.Wait(name, wait).Failure; failure.GetKind() != api.Failure_KIND_TIMEOUT {
		return decodeFailure(failure)
	}
	return nil
}

// deadlineMs rounds up, so that no timer fires early. That can itself overflow, so it never gives less than the time unrounded.
func deadlineMs(t time.Time) *int64 {
	return new(max(api.TimeMillis(t), api.TimeMillis(t.Add(time.Millisecond-1)), 1))
}
