package generate

import (
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// code replays a run's program against its history, as an SDK does, and finds the step that each branch has come to.
type code struct {
	run    rows.Run
	events map[string]*api.Event
	// needsVersion is that of the paths which it has taken.
	needsVersion uint32
	next         []nextStep
}

// nextStep is one without an event.
type nextStep struct {
	*api.Step
	op opKind
	// open is nil if home does not know of it.
	open *pb.Open
	// child is the record of the start that it waits for.
	child *api.EffectRecord
	// hasJob says that its branch has popped one.
	hasJob bool
}

// branch is a line of a program as it is replayed.
type branch struct {
	name    string
	number  uint32
	undo    []api.StepKind
	failure *api.Failure
	hasJob  bool
	// stopped says that it has come to a step without an event.
	stopped   bool
	continues bool
}

func placeName(p *api.Place) string { return fmt.Sprint(p.Branch, p.Number) }

func (b *branch) place() *api.Place { return &api.Place{Branch: b.name, Number: b.number} }

// replay gives the main line, and the steps that come next. There are none if the main line has come to its end.
func replay(r rows.Run) (*branch, []nextStep) {
	c, main := &code{run: r, events: map[string]*api.Event{}}, new(branch)
	for _, e := range r.Events() {
		c.events[placeName(e.Place)] = e
	}
	if c.follow(main, programOf(r.InputBytes())); main.failure != nil {
		c.compensate(main)
	}
	return main, c.next
}

// take gives the event of a branch's next step, or stops the branch there.
func (c *code) take(b *branch, kind api.StepKind, next nextStep) *api.Event {
	if b.stopped {
		return nil
	}
	if e := c.events[placeName(b.place())]; e != nil {
		b.number++
		return e
	}
	if next.Step == nil {
		next.Step = new(api.Step)
	}
	next.Hold, next.Place, next.Kind, next.Name = holdOf(c.run), b.place(), kind, "n"
	next.NeedsVersion, next.open, next.hasJob = c.needsVersion, c.run.OpenAt(next.Place), b.hasJob
	b.stopped, c.next = true, append(c.next, next)
	return nil
}

func (c *code) follow(b *branch, line []op) {
	for _, o := range line {
		if b.stopped || b.failure != nil {
			return
		}
		if o.undo != api.StepKind_STEP_KIND_UNSPECIFIED { // It is registered first, since a step that fails may have had its effect.
			b.undo = append(b.undo, o.undo)
		}
		if e := c.do(b, o); e.GetFailure() != nil && e.Failure.Kind != api.Failure_KIND_TIMEOUT {
			b.failure = e.Failure
		}
	}
}

// do gives the last event of an op, if that can fail it.
func (c *code) do(b *branch, o op) *api.Event {
	next := nextStep{op: o.kind}
	switch o.kind {
	case opCall, opHoard:
		return c.take(b, api.StepKind_STEP_KIND_CALL, next)
	case opCommit, opPop:
		b.hasJob = b.hasJob || o.kind == opPop
		return c.take(b, api.StepKind_STEP_KIND_COMMIT, next)
	case opNow:
		return c.take(b, api.StepKind_STEP_KIND_VALUE, next)
	case opSleep, opSignal:
		return c.take(b, api.StepKind_STEP_KIND_WAIT, next)
	case opChild, opLaunch:
		start := c.take(b, api.StepKind_STEP_KIND_CHILD, next)
		if o.kind == opLaunch || len(start.GetEffects()) == 0 {
			return start
		}
		next.child = start.Effects[0]
		return c.take(b, api.StepKind_STEP_KIND_WAIT, next)
	case opParallel, opRace:
		c.sideBySide(b, o)
	case opMended, opAdded:
		if c.hasVersion(b, o.version) {
			return c.take(b, api.StepKind_STEP_KIND_CALL, next)
		} else if o.kind == opAdded {
			return c.take(b, api.StepKind_STEP_KIND_VALUE, next)
		}
		fallthrough
	case opFail:
		b.failure = &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "no"}
	case opContinue:
		b.continues = true
	}
	return nil
}

// hasVersion answers by the stamp of the next step, or by the run's version if that is lower.
func (c *code) hasVersion(b *branch, version uint32) bool {
	stamp := c.run.Version
	if e := c.events[placeName(b.place())]; e != nil {
		stamp = min(stamp, e.Version)
	} else if o := c.run.OpenAt(b.place()); o != nil {
		stamp = min(stamp, o.Step.Version)
	}
	if stamp >= version {
		c.needsVersion = max(c.needsVersion, version)
	}
	return stamp >= version
}

// sideBySide joins the arms once all have ended. A race's losers have then done their compensations, and the others hand theirs on.
func (c *code) sideBySide(b *branch, o op) {
	for i, line := range o.arms {
		arm := &branch{name: fmt.Sprint(placeName(b.place()), ".", i, "/")}
		c.follow(arm, line)
		if o.kind == opRace && c.take(arm, api.StepKind_STEP_KIND_WIN, nextStep{}).GetFailure() != nil {
			c.compensate(arm)
		} else if b.undo = append(b.undo, arm.undo...); b.failure == nil {
			b.failure = arm.failure
		}
		b.stopped = b.stopped || arm.stopped
	}
	c.take(b, api.StepKind_STEP_KIND_JOIN, nextStep{})
}

func (c *code) compensate(b *branch) {
	b.hasJob = false
	for _, kind := range slices.Backward(b.undo) {
		c.take(b, kind, nextStep{Step: &api.Step{Compensating: true}})
	}
}
