package keelson

import (
	"fmt"

	"keelson.dev/keelson/api"
)

// Child is a run that another has started.
type Child[Out any] struct {
	name, id, uid string
	err           error
}

// StartChild is a step that starts a run in any partition, exactly once. If its id is taken, by whatever input,
// and the options have no policy for that, [Child.Wait] fails with [ErrAlreadyExists], and the start goes to [Undelivered].
//
// The child is canceled if its parent is canceled or fails, and the parent's compensations wait for its end. It is terminated
// if its parent is. It goes on if its parent completes, and passes to the parent's next generation or fork.
// None of that ties a child that is [StartOptions.Detached], or an existing run that the start has only used.
func (wf Workflow[In, Out]) StartChild(run *Run, name, id string, input In, options ...StartOptions) (Child[Out], error) {
	start := wf.start(id, input, options)
	if err := run.worker.sealer.sealWrite(start); err != nil {
		run.branch.Bug(fmt.Sprintf("the step %q: %v", name, err))
	}
	start.effect.GetStart().Detached = len(options) > 0 && options[0].Detached
	if id == run.ID() && start.effect.GetStart().GetIfRunning() == api.IdPolicy_ID_POLICY_USE_EXISTING {
		run.branch.Bug(fmt.Sprintf("the step %q would make the run its own child, which it could wait for without end: give the child another id", name))
	}
	event := run.branch.Record(api.StepKind_STEP_KIND_CHILD, name, nil, start.effect)
	if err := decodeFailure(event.Failure); err != nil {
		return Child[Out]{name: name, id: id, err: err}, err
	}
	return Child[Out]{name: name, id: event.Effects[0].Name, uid: event.Effects[0].Uid}, nil
}

// ID is the child's id, as its start was recorded. Use it to signal the child. A fork has another id than
// the run that it was copied from, so there an id that is made from [Run.ID] would name no run.
func (c Child[Out]) ID() string { return c.id }

// Wait is a step that ends with the child's result or error.
func (c Child[Out]) Wait(run *Run) (out Out, err error) {
	if c.err != nil {
		return out, c.err
	}
	return outcomeOf[Out](run, run.branch.Wait(c.name, &api.Wait{ChildRunId: c.id, ChildUid: c.uid}))
}
