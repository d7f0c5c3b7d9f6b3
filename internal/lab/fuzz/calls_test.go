package fuzz

import (
	"bytes"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/generate"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// These checks are for programs. They go by what the workers have done and been told, and not by the scopes that the views count in.

// strayMs is how long a worker of any release may let a call go on once it has lost the run.
const strayMs = 13_000

// The names of the checks.
const (
	overtookOwnCall     = "own call"
	overtookChildsCall  = "child's call"
	overtookSourcesCall = "source's call"
	countedAsBegun      = "begun"
	leftPathOfFailure   = "path"
)

// family is what is known of the programs' runs, by their incarnations.
type family struct {
	// starts has the step that has started each child, by the child's uid, and childUIDs the uid by which each child's parent knows it.
	starts    map[string]origin
	childUIDs map[string]string
	// letGo has the runs that may have ended, or continued as new, without stopping their children.
	letGo map[string]bool
	// overAtMs has a time for each call whose hold has ended, or that another attempt's success has made harmless.
	overAtMs map[*generate.Call]int64
}

// origin is the branch that answers for a call or a child.
type origin struct{ incarnation, branch string }

func newFamily() family {
	return family{map[string]origin{}, map[string]string{}, map[string]bool{}, map[*generate.Call]int64{}}
}

// noteHolds follows an entry.
func (w *trial) noteHolds() {
	for _, call := range w.commands.Calls {
		if _, known := w.overAtMs[call]; !known && !call.Returned() && w.Run(call.Run.ID).Epoch != call.Run.Epoch {
			w.overAtMs[call] = w.now + strayMs
		}
	}
}

func (w *trial) mayAct(call *generate.Call) bool {
	overAtMs, known := w.overAtMs[call]
	return !call.Returned() && (!known || w.now < overAtMs)
}

// checkProgram is for the first reply to a worker's command. r is the run as it was when that was drawn.
func (w *trial) checkProgram(r rows.Run, c *api.Command, reply *api.Reply) {
	if !w.judgesOrder || reply.Error != nil {
		return
	}
	if r.IsChild && !r.Detached {
		w.childUIDs[string(r.Incarnation)] = r.Followers[0].ChildUid
	}
	if c.Step == nil {
		if finish := c.Effects[0].GetFinish(); finish != nil && finish.GetFailure() == nil {
			for _, incarnation := range append(r.Predecessors, r.Incarnation) {
				w.letGo[string(incarnation)] = true
			}
		}
		return
	}
	step, event := c.Step, reply.GetStep().GetEvent()
	succeeded := event != nil && event.Failure == nil
	if !step.Compensating && r.Cancel == nil && r.ChildrenCanceledAt != 0 {
		w.fail(leftPathOfFailure, "%s has failed and canceled its children, and version %d leads its code on to %v", r.ID, r.Version, step)
	}
	switch {
	case step.Compensating && (succeeded && step.Kind == api.StepKind_STEP_KIND_COMMIT || reply.GetStep().GetRetryNow()):
		w.checkCompensation(r, step.Place.Branch)
	case step.Kind == api.StepKind_STEP_KIND_CHILD && succeeded:
		w.starts[event.Effects[0].Uid] = origin{string(r.Incarnation), step.Place.Branch}
	case step.Kind == api.StepKind_STEP_KIND_CALL:
		w.checkCall(r, step, succeeded)
	}
	if w.checkpoints != nil && !reply.GetStep().GetTooEarly() {
		w.checkpoints.noteOutcome(w.commands.Calls, r, step)
	}
}

// checkCall demands that an open call counts as begun if its code has started, and otherwise not, if its worker has asked for that.
func (w *trial) checkCall(r rows.Run, step *api.Step, succeeded bool) {
	started := false
	for _, call := range w.commands.Calls {
		if call.IsAt(r, step.Place) {
			if started = true; succeeded { // All attempts have one key.
				w.overAtMs[call] = w.now
			}
		}
	}
	now := w.Run(r.ID)
	o := now.OpenAt(step.Place)
	if o == nil || now.Epoch != r.Epoch {
		return
	}
	w.tally["open calls judged"]++
	if started && o.Step.NotBegun || !started && step.Retry.GetNotBegun() && !o.Step.NotBegun {
		w.fail(countedAsBegun, "the code of a call of %s has started: %v, and home has %v", r.ID, started, o.Step)
	}
}

// checkCompensation is for one that has been let through. It demands that no call which that may undo can still act.
func (w *trial) checkCompensation(r rows.Run, branch string) {
	if w.overruled[r.ID] {
		return
	}
	w.tally["compensations of programs"]++
	for _, call := range w.commands.Calls {
		if call.Step.Compensating || !w.mayAct(call) {
			continue
		}
		check := overtookOwnCall
		for at, known := (origin{string(call.Run.Incarnation), call.Step.Place.Branch}), true; known && !w.letGo[at.incarnation]; {
			isIts := func(incarnation []byte) bool { return bytes.Equal(incarnation, []byte(at.incarnation)) }
			isSources := branch == "" && slices.ContainsFunc(r.Predecessors, isIts)
			if isSources && check == overtookOwnCall {
				check = overtookSourcesCall
			}
			if isSources || isIts(r.Incarnation) && strings.HasPrefix(at.branch, branch) {
				w.fail(check, "a compensation of %s has overtaken the call of %s at %v", r.ID, call.Run.ID, call.Step.Place)
			}
			at, known = w.starts[w.childUIDs[at.incarnation]]
			check = overtookChildsCall
		}
	}
}
