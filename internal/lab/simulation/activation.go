package simulation

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// activation is one worker's go at a run. A step gives no event once the worker has left the run.
type activation struct {
	*api.Activation
	run   *run
	lease *lease
	left  bool
	// opensCalls is what its claim has said.
	opensCalls bool
	// ending is set once the main line has come to its last step.
	ending *api.Finish
	// following is the main line's step after the present one, if any. carried is the outcome of a call that has begun it.
	following *step
	carried   *api.StepOutcome
}

func (t *task) activate(l *lease, claimed *api.Activation, opensCalls bool) {
	r, input := t.c.runs.byID[claimed.Hold.RunId], string(claimed.Input)
	t.c.require(input == r.id || input == string(r.input()), stepsOnce, "%s has the input %q", r.id, input)
	incarnation := string(claimed.Incarnation)
	t.c.require(cmp.Or(r.incarnations[input], incarnation) == incarnation, stepsOnce, "the idempotency keys of %s have changed", r.id)
	r.incarnations[input], r.epoch = incarnation, max(r.epoch, claimed.Hold.Epoch)
	for _, event := range claimed.History {
		t.sawEvent(r, event)
	}
	a := &activation{Activation: claimed, run: r, lease: l, opensCalls: opensCalls}
	steps, finish := r.steps, &api.Finish{Hold: claimed.Hold, Outcome: &api.Finish_Result{Result: []byte(r.id)}}
	if input == prologueInput {
		steps, finish.Outcome = r.prologue, &api.Finish_ContinueAsNew{ContinueAsNew: []byte(r.id)}
	}
	for i, s := range steps {
		if i == len(steps)-1 {
			a.ending, a.following = finish, nil
		} else {
			a.following = steps[i+1]
		}
		if a.ending != nil && s.kind == call {
			t.c.noteEnding(r)
			r.mayHaveEnded = true
		}
		event := a.take(t, s, &api.Place{Number: uint32(i)})
		if event.GetFailure().GetKind() == api.Failure_KIND_CANCELED {
			finish.Outcome, a.following = &api.Finish_Failure{Failure: event.Failure}, nil
			a.take(t, r.undo, &api.Place{Number: uint32(i + 1)})
			break
		}
	}
	if !a.left {
		t.c.noteEnding(r)
		r.mayHaveEnded = r.mayHaveEnded || finish.GetContinueAsNew() == nil
	}
	a.leave(t, &api.Effect{Kind: &api.Effect_Finish{Finish: finish}})
}

// leave sends the exit, unless the worker has left already.
func (a *activation) leave(t *task, exit *api.Effect) {
	if !a.left {
		a.left = true
		if t.do(command(exit), leaseLost).Error != nil && exit.GetFinish() != nil {
			a.left = false
			a.handBack(t)
		}
	}
}

func (a *activation) yield(t *task, yield *api.Yield) {
	yield.Hold = a.Hold
	a.leave(t, &api.Effect{Kind: &api.Effect_Yield{Yield: yield}})
}

func (a *activation) handBack(t *task) {
	a.yield(t, &api.Yield{Reason: &api.Yield_HandBack{HandBack: true}})
}

// take replays a step, or goes on with it.
func (a *activation) take(t *task, s *step, place *api.Place) *api.Event {
	if i := slices.IndexFunc(a.History, func(e *api.Event) bool { return proto.Equal(e.Place, place) }); i >= 0 {
		return a.History[i]
	}
	if t.c.Chance(a.run.restless) {
		a.handBack(t)
	}
	if s.kind == inParallel {
		a.fork(t, s, place)
	}
	live := &liveStep{task: t, activation: a, step: s, place: place}
	if i := slices.IndexFunc(a.OpenSteps, func(o *api.OpenStep) bool { return proto.Equal(o.Place, place) }); i >= 0 {
		return live.complete(a.OpenSteps[i])
	}
	return live.complete(nil)
}

func (a *activation) fork(t *task, s *step, place *api.Place) {
	running := len(s.arms)
	for i, arm := range s.arms {
		t.spawn(func(branch *task) {
			a.take(branch, arm, &api.Place{Branch: fmt.Sprintf("%d.%d/", place.Number, i)})
			running--
			if running == 0 {
				t.After(0, t.wake)
			}
		})
	}
	t.block()
}
