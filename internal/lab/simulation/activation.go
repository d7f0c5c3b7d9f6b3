package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// activation is one worker's go at a run. A step gives no event once the worker has left the run.
type activation struct {
	*api.Activation
	run   *run
	lease *lease
	left  bool
}

func (t *task) activate(l *lease, claimed *api.Activation) {
	c, r := t.c, t.c.runs.byID[claimed.Hold.RunId]
	c.require(string(claimed.Input) == r.id && (r.incarnation == "" || r.incarnation == string(claimed.Incarnation)), stepsOnce,
		"the input of %s, or the root of its idempotency keys, has changed", r.id)
	r.incarnation, r.epoch = string(claimed.Incarnation), max(r.epoch, claimed.Hold.Epoch)
	for _, event := range claimed.History {
		t.sawEvent(r, event)
	}
	a, finish := &activation{Activation: claimed, run: r, lease: l}, &api.Finish{Hold: claimed.Hold, Outcome: &api.Finish_Result{Result: []byte(r.id)}}
	for i, s := range r.steps {
		event := a.take(t, s, &api.Place{Number: uint32(i)})
		if event.GetFailure().GetKind() == api.Failure_KIND_CANCELED {
			finish.Outcome = &api.Finish_Failure{Failure: event.Failure}
			a.take(t, r.undo, &api.Place{Number: uint32(i + 1)})
			break
		}
	}
	a.leave(t, &api.Effect{Kind: &api.Effect_Finish{Finish: finish}})
}

// leave sends the parting, unless the worker has left already.
func (a *activation) leave(t *task, parting *api.Effect) {
	if !a.left {
		a.left = true
		t.do(command(parting), leaseLost)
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
	if t.c.Chance(0.02) {
		a.handBack(t)
	}
	if s.kind == parallel {
		a.fork(t, s, place)
	}
	var outcome *api.StepOutcome
	i := slices.IndexFunc(a.OpenSteps, func(o *api.OpenStep) bool { return proto.Equal(o.Place, place) })
	if i >= 0 && (a.OpenSteps[i].WakeAtMs != 0 || a.OpenSteps[i].Kind == api.StepKind_STEP_KIND_WAIT) {
		outcome = a.await(t, place)
	}
	for !a.left && outcome.GetEvent() == nil {
		if !t.checkLease(a.lease) || a.left {
			a.left = true
			break
		}
		outcome = a.send(t, a.attempt(t, s, place))
	}
	return outcome.GetEvent()
}

func (a *activation) fork(t *task, s *step, place *api.Place) {
	running := len(s.arms)
	for i, arm := range s.arms {
		t.spawn(func(branch *task) {
			a.take(branch, arm, &api.Place{Branch: fmt.Sprintf("%d.%d/", place.Number, i)})
			if running--; running == 0 {
				t.After(0, t.wake)
			}
		})
	}
	t.block()
}

func counterOf(route string) string { return within(route, "counter") }

func numberOf(kv *api.KeyValue) int {
	n, _ := strconv.Atoi(string(kv.Value)) // an absent key counts as 0
	return n
}

// attempt runs the step's code.
func (a *activation) attempt(t *task, s *step, place *api.Place) *api.Command {
	c, step := t.c, &api.Step{Hold: a.Hold, Place: place, Name: placeName(place), Compensating: s == a.run.undo}
	cmd := &api.Command{Step: step}
	if s.began == 0 {
		s.began = c.Now()
	}
	switch s.kind {
	case reserve:
		step.Kind = api.StepKind_STEP_KIND_COMMIT
		a.reserve(t, s, cmd)
	case call:
		step.Kind, step.Result = api.StepKind_STEP_KIND_CALL, []byte(a.execute(t, s).token)
		if t.sleep(c.upTo(300 * time.Millisecond)); c.Chance(0.5) {
			step.Result, step.Retry = nil, &api.Retry{Error: "try again", AfterMs: c.upTo(time.Second).Milliseconds()}
		}
	case sleep:
		step.Kind, step.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{ForMs: new(s.delay.Milliseconds())}
	case awaitSignal:
		step.Kind, step.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{Signal: "go", ForMs: new(s.delay.Milliseconds())}
	case startChild:
		step.Kind, step.Sent = api.StepKind_STEP_KIND_CHILD, []*api.Effect{s.child.start()}
	case awaitChild:
		step.Kind, step.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{ChildRunId: s.child.id}
	case parallel:
		step.Kind = api.StepKind_STEP_KIND_JOIN
	}
	step.Yield = (step.Wait != nil || step.Retry != nil) && c.Chance(0.5)
	return cmd
}

// execute notes that a step's own code begins.
func (a *activation) execute(t *task, s *step) *execution {
	t.c.require(s.event.GetResult() == nil, stepsOnce, "worker %d runs a step of %s again, whose result %s was seen at %v",
		t.id, a.run.id, s.event.GetResult(), s.seenAt)
	e := &execution{token: t.c.token("step"), at: t.c.Now()}
	s.attempts = append(s.attempts, e)
	return e
}

func (a *activation) reserve(t *task, s *step, cmd *api.Command) {
	c, e := t.c, a.execute(t, s)
	kv := t.ask(&api.Query{Consistency: api.Consistency_CONSISTENCY_HINT, Kind: get(counterOf(s.site))}).GetKey()
	put := &api.Put{Key: kv.Key, Value: []byte(strconv.Itoa(numberOf(kv) + 1))}
	mark, atSite := c.mark(s.site, e.token, stepsOnce)
	sent, elsewhere := c.mark(s.sendTo, e.token+"-sent", stepsOnce)
	e.fates = []*fate{atSite, elsewhere}

	cmd.Conditions = []*api.Condition{{Kind: &api.Condition_Key{Key: &api.KeyCondition{Key: kv.Key, Version: &kv.Version}}}}
	cmd.Effects = []*api.Effect{{Kind: &api.Effect_Put{Put: put}}, mark}
	cmd.Step.Result, cmd.Step.Sent = []byte(e.token), []*api.Effect{sent}
}

// send returns once the step has an event or may be tried again, or the worker has left.
func (a *activation) send(t *task, cmd *api.Command) *api.StepOutcome {
	if a.left {
		return nil
	}
	superseded := a.run.epoch > a.Hold.Epoch
	reply := t.do(cmd, leaseLost, api.Code_CODE_CONFLICT)
	if reply.Error.GetCode() == leaseLost {
		t.c.counts["fenced steps"]++
		a.left = true
		return nil
	}
	t.c.require(!superseded, stepsOnce, "a former holder of %s was not fenced: %v", a.run.id, reply)
	if reply.Error != nil || a.decided(t, reply.GetStep()) {
		return reply.GetStep()
	}
	return a.await(t, cmd.Step.Place)
}

func (a *activation) decided(t *task, outcome *api.StepOutcome) bool {
	if outcome.Event != nil {
		t.sawEvent(a.run, outcome.Event)
	}
	a.left = a.left || outcome.Yielded
	return a.left || outcome.Event != nil || outcome.Refusal != nil || outcome.RetryNow
}

func (a *activation) await(t *task, place *api.Place) *api.StepOutcome {
	for !a.left {
		reply := t.ask(&api.Query{
			Consistency: api.Consistency_CONSISTENCY_HINT, WaitMs: pick(t.c, []uint32{10, 500}),
			Kind: &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{Hold: a.Hold, Place: place}},
		}, leaseLost, api.Code_CODE_NOT_FOUND)
		switch outcome := reply.GetStep(); {
		case reply.Error != nil:
			a.handBack(t) // The refusal is only a hint.
		case a.decided(t, outcome):
			return outcome
		case place.Branch == "" && t.c.Chance(0.3):
			a.yield(t, &api.Yield{Reason: &api.Yield_Waiting{Waiting: outcome.News}})
		}
	}
	return nil
}
