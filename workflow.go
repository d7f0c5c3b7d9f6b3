package keelson

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/codec"
	"keelson.dev/keelson/internal/client/worker"
)

// Workflow is a handle on a durable function from In to Out, shared by those who start it and the
// workers that execute it. Each execution is a run, with an id that is a name like any other: its
// route decides where its history lives. [Run] says what the function may do.
type Workflow[In, Out any] struct{ name string }

// NewWorkflow declares a workflow. There is nothing to register with the cluster.
func NewWorkflow[In, Out any](name string) Workflow[In, Out] { return Workflow[In, Out]{name} }

// HandleOptions describe the code that a worker is given for a workflow.
type HandleOptions struct {
	// Version numbers the code. Raise it with each change to the workflow's steps, and put the change behind
	// [Run.VersionAtLeast]. Old and new workers can then run side by side, and a deploy can be rolled back.
	Version uint32
	// Dropping names the fields of an input that the code has no use for, as for [Keys.Dropping]. A run may continue as new without them.
	Dropping []string
}

// Handle has a worker execute the workflow's runs with fn. It must come before [Worker.Run].
//
// If fn returns an error, the run's compensations are done, and it fails for good. If fn panics, misuses its
// Run, or does not fit the run's input or history, the run is blocked: it goes on by itself when mended code is deployed.
func (wf Workflow[In, Out]) Handle(w *Worker, fn func(run *Run, input In) (Out, error), options ...HandleOptions) {
	wf.HandleQueue(w, Queue[In]{}, fn, options...)
}

// HandleQueue is Handle, and also turns each job of a queue into a run with the job's payload as
// its input. The pop, the ack and the start are one log entry. [PushOptions.RunID] names the run.
// A job whose run id is taken is a repeat if that run has the same input, and otherwise goes to [Undelivered].
// The runs of jobs with one [PushOptions.OrderKey] go one at a time, so one that is paused or blocked holds up the rest.
func (wf Workflow[In, Out]) HandleQueue(w *Worker, jobs Queue[In], fn func(run *Run, input In) (Out, error), options ...HandleOptions) {
	opts, err := optionsOf(options)
	w.err = cmp.Or(w.err, err)
	dropping := codec.FieldSet{}.With(opts.Dropping)
	w.handle(wf.name, jobs.name, opts.Version, func(main *worker.Branch, input []byte) *api.Finish {
		run := &Run{branch: main, worker: w}
		data := run.open(input)
		in, err := codec.DecodeForRun[In](data)
		if err != nil {
			main.Mismatch("its input does not fit the code: " + err.Error())
		}
		checkInputFits[In](run, data, opts.Version, dropping)
		result, err := encodeResult(fn(run, in))
		if next, again := continuationOf(err); again && next.workflow == wf.name {
			next.input, next.givenNames = nextInput[In](run, data, next.input, opts.Version, dropping)
			err = next
		}
		return run.finish(wf.name, result, err)
	})
}

func (r *Run) finish(workflow string, result []byte, err error) *api.Finish {
	next, again := continuationOf(r.decided(err))
	if again {
		if next.workflow != workflow {
			r.branch.Bug(fmt.Sprintf("a run of %q cannot continue as the workflow %q: start that as a child", workflow, next.workflow))
		}
		result, err = next.input, nil
		// The cancel would stop the next generation, which could no longer undo the steps of this one. If the worker
		// has not heard of it yet, the run's home has the run replayed, and the code comes here again.
		if len(r.undo) > 0 && r.branch.Canceled() {
			result, err = nil, decodeFailure(worker.NewFailure(api.Failure_KIND_CANCELED, "the run was canceled"))
		}
	}
	if err == nil {
		result = r.seal(result)
	}
	if len(result) > api.MaxValueBytes {
		err = publicError(api.Errorf(api.Code_CODE_TOO_LARGE, "the run's result or next input has %d bytes, "+
			"and the limit is %d: keep it in keys or a stream", len(result), api.MaxValueBytes))
	}
	switch {
	case err != nil:
		undoErrs, all := r.compensate(), err
		for _, undoErr := range undoErrs {
			all = errors.Join(all, undoErr)
		}
		failure := r.sealFailure(all)
		if r.branch.Canceled() && errors.Is(err, ErrCanceled) {
			failure.Kind = api.Failure_KIND_CANCELED
		}
		return &api.Finish{Outcome: &api.Finish_Failure{Failure: failure}, UndoError: r.undoError(undoErrs)}
	case again:
		return &api.Finish{Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: result}, HasCompensations: len(r.undo) > 0, GivenNames: next.givenNames}
	}
	return &api.Finish{Outcome: &api.Finish_Result{Result: result}}
}

// ContinueAsNew makes the error that a run of this workflow returns to begin again with a new input
// and an empty history. The run keeps its id and its unread signals and updates, drops its compensations without
// doing them, and gets new idempotency keys. If the run has compensations, and is canceled before the new beginning,
// it does them and ends as canceled instead. Any other cancel stops the first step after the new beginning.
// If the run fails or is canceled after it has dropped compensations, that is listed as [UndeliveredCompensationFailed].
//
// The run is blocked if an In would not write back a part of its present input, unless a lower version has made that part: see [Rest].
func (wf Workflow[In, Out]) ContinueAsNew(input In) error {
	data, err := encodeInput(input)
	if err != nil {
		return err
	}
	return continuation{workflow: wf.name, input: data}
}

type continuation struct {
	workflow   string
	input      []byte
	givenNames []byte
}

func (continuation) Error() string { return "the run continues as new" }

// continuationOf tells whether an error asks to continue as new, and says nothing else. One that is joined with a
// failure does not, or that failure would be lost, and its compensations with it.
func continuationOf(err error) (next continuation, ok bool) {
	switch e := err.(type) { //nolint:errorlint // this is the walk along the chain
	case continuation:
		return e, true
	case interface{ Unwrap() error }:
		return continuationOf(e.Unwrap())
	case interface{ Unwrap() []error }:
		if joined := e.Unwrap(); len(joined) == 1 {
			return continuationOf(joined[0])
		}
	}
	return next, false
}

// IDPolicy says what a start does if a run already has its id. One that refuses it fails with [ErrAlreadyExists].
//
// With the zero value, a start with the same workflow and input as that run is a repeat, and gives that run. Any
// other is refused. So a start is safe to repeat, and nobody gets the result of another's input.
type IDPolicy int32

// The policies other than the default.
const (
	// IDUseExisting gives the existing run whatever its input, if it is of the same workflow.
	IDUseExisting = IDPolicy(api.IdPolicy_ID_POLICY_USE_EXISTING)
	// IDFail refuses even a repeat.
	IDFail = IDPolicy(api.IdPolicy_ID_POLICY_FAIL)
	// IDReplace starts a new run. A live one is terminated, which needs the same right as [Client.TerminateRun].
	IDReplace = IDPolicy(api.IdPolicy_ID_POLICY_REPLACE)
	// IDReplaceIfFailed is only for an ended run. It replaces one that did not complete, and is otherwise like the default.
	IDReplaceIfFailed = IDPolicy(api.IdPolicy_ID_POLICY_REPLACE_IF_FAILED)
)

// StartOptions say when a run may begin, and what happens if its id is taken. The zero value is at once.
type StartOptions struct {
	// Delay is how long the run waits before its first step.
	Delay time.Duration
	// Ready runs of one workflow take turns by FairnessKey, so that one tenant cannot starve the rest.
	FairnessKey string
	// Tags are for finding the run. A start that gives an existing run leaves that one's as they are.
	Tags Tags
	// IfRunning is for an id whose run is live, and IfEnded for one whose run has ended.
	IfRunning, IfEnded IDPolicy
	// IdempotencyKey is as in [WriteOptions]. It makes a start safe to repeat whatever its policies. It is only for
	// [Workflow.Start] and [Workflow.Execute].
	IdempotencyKey string
	// Detached has the child of a [Workflow.StartChild] outlive its parent, whose cancel, failure or termination then
	// does not reach it. Every other start is detached anyway.
	Detached bool
}

// Started is the answer to a start.
type Started struct {
	// UID tells the run from others that have had, or will have, its id. See [RunOptions].
	UID string
	// Created is false if an existing run stands in for this start.
	Created bool
}

func startedOf(result *api.StartResult) Started {
	return Started{UID: result.GetUid(), Created: result.GetCreated()}
}

// Start begins a run. By default it is safe to repeat, and fails with [ErrAlreadyExists] if a run with another
// input has the id. See [IDPolicy].
func (wf Workflow[In, Out]) Start(ctx context.Context, c *Client, id string, input In, options ...StartOptions) (Started, error) {
	opts, err := optionsOf(options)
	if err != nil {
		return Started{}, err
	}
	key := opts.IdempotencyKey
	opts.IdempotencyKey = ""
	result, err := c.write(ctx, wf.start(id, input, []StartOptions{opts}), WriteOptions{IdempotencyKey: key})
	if c.sealer.codec != nil && errors.Is(err, ErrAlreadyExists) && strings.Contains(err.Error(), " that has another input: ") {
		if uid := wf.runWithInput(ctx, c, id, input); uid != "" {
			return Started{UID: uid}, nil
		}
	}
	return startedOf(result.GetStart()), err
}

// runWithInput gives the uid of an id's run if that is seen to have this input. The cluster cannot compare an encoded input
// with one that was stored before the codec was turned on, or under another key for digests.
func (wf Workflow[In, Out]) runWithInput(ctx context.Context, c *Client, id string, input In) (uid string) {
	reply, err := c.ask(ctx, &api.Query{Kind: &api.Query_History{History: &api.History{RunId: id}}})
	h := reply.GetHistory()
	if err != nil || h.GetRun().GetWorkflow() != wf.name || h.Run.Generation > 0 {
		return ""
	}
	stored, err := c.sealer.orPlain(true).open(h.Input) // It is only compared with the caller's own.
	if data, _ := encodeInput(input); err != nil || !bytes.Equal(stored, data) {
		return ""
	}
	return h.Run.Uid
}

// StartTx is [Workflow.Start] in a transaction or an outbox. One from an outbox that is refused goes to [Undelivered].
func (wf Workflow[In, Out]) StartTx(w Writer, id string, input In, options ...StartOptions) (Pending[Started], error) {
	return pendingOf[Started](w, wf.start(id, input, options))
}

func (wf Workflow[In, Out]) start(id string, input In, options []StartOptions) write {
	opts, err := optionsOf(options)
	if err != nil {
		return write{err: err}
	}
	if opts.IdempotencyKey != "" {
		return write{err: invalidf("only a start that is a request of its own can have an idempotency key")}
	}
	given, err := encodeForRun(input)
	data, err := settled[In](given, err)
	start := &api.Start{
		RunId: id, Workflow: wf.name, Input: data, DelayMs: api.Millis(opts.Delay), FairnessKey: opts.FairnessKey,
		IfRunning: api.IdPolicy(opts.IfRunning), IfEnded: api.IdPolicy(opts.IfEnded), Tags: api.TagsOf(opts.Tags),
	}
	w := write{effect: &api.Effect{Kind: &api.Effect_Start{Start: start}}, err: err}
	if !bytes.Equal(data, given) {
		w.respelled = proto.CloneOf(w.effect)
		w.respelled.GetStart().Input = given
	}
	return w
}

// NewRun is a start that a signal carries along. See [SignalOptions.Start].
type NewRun struct{ start write }

// NewRun describes the run that a signal is to start if it needs one. The options cannot have policies.
func (wf Workflow[In, Out]) NewRun(input In, options ...StartOptions) NewRun {
	return NewRun{wf.start("", input, options)}
}

// Execute is Start, and then Await for the run that Start gave. Once that has started, a failure to see its end
// matches [ErrOutcomeUnknown].
func (wf Workflow[In, Out]) Execute(ctx context.Context, c *Client, id string, input In, options ...StartOptions) (out Out, err error) {
	started, err := wf.Start(ctx, c, id, input, options...)
	if err != nil {
		return out, err
	}
	return wf.Await(ctx, c, id, RunOptions{UID: started.UID})
}

// Await returns a run's result, or its error as a [*Failure], once it has ended. Without a UID, it keeps to the first run
// that it finds with the id, and also waits for one that has not started yet. If ctx ends first, the run goes on, and
// the error matches [ErrOutcomeUnknown].
func (wf Workflow[In, Out]) Await(ctx context.Context, c *Client, id string, options ...RunOptions) (out Out, err error) {
	opts, err := optionsOf(options)
	if err != nil {
		return out, err
	}
	info, err := c.awaitRun(ctx, id, opts.UID)
	switch {
	case err != nil:
		return out, endUnseen(id, err)
	case info.Workflow != wf.name:
		return out, invalidf("run %q is of the workflow %q, not %q", id, info.Workflow, wf.name)
	}
	return openOutcome[Out](c.sealer, info.Result, info.Failure)
}

// openOutcome gives the result or the failure of a run or an update. If that cannot be read, what came of the request is unknown.
func openOutcome[T any](s sealer, result []byte, stored *api.Failure) (value T, err error) {
	failure, problem := s.openWholeFailure(stored)
	if stored == nil {
		value, problem = decode[T](s, result)
	}
	return value, cmp.Or(withOutcome(problem, ErrOutcomeUnknown), failure)
}

func (c *Client) awaitRun(ctx context.Context, id, uid string) (*api.RunInfo, error) {
	if c.harness != nil {
		// The wait keeps to the run that it finds now, though another may have its id once time has passed. An error shows again below.
		if uid == "" {
			reply, _ := c.ask(ctx, &api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id}}})
			uid = reply.GetRun().GetUid()
		}
		if err := c.harness.BeforeAwait(ctx, id, uid); err != nil {
			return nil, err
		}
	}
	info, err := c.cluster().AwaitRun(ctx, c.namespace, id, uid)
	return info, publicError(err)
}

// endUnseen corrects the error of a wait for a run. "Not applied" is true of the wait, but a caller
// would take it to be about the run.
func endUnseen(id string, err error) error {
	e, ok := errors.AsType[*Error](err)
	if !ok || errors.Is(e, ErrInvalid) {
		return err
	}
	unseen := *e
	unseen.Message = fmt.Sprintf("run %q was not seen to end, and may go on: %s", id, e.Message)
	unseen.OutcomeUnknown = true
	return &unseen
}
