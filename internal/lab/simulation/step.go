package simulation

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/client/worker/steps"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// liveStep is a step that an activation is working on. It is the host of the same machine that a real worker runs.
type liveStep struct {
	*task
	*activation
	*step
	place    *api.Place
	machine  steps.Machine
	lastSent *api.Command
	// lost is set after a conflict.
	lost bool
	// busy is set if the last attempt has read a busy key without a turn.
	busy bool
	// opened is set once it has asked home to open its call. It is only tried again if home has done so.
	opened bool
}

var stepKinds = map[stepKind]api.StepKind{
	reserve: api.StepKind_STEP_KIND_COMMIT, call: api.StepKind_STEP_KIND_CALL, startChild: api.StepKind_STEP_KIND_CHILD, inParallel: api.StepKind_STEP_KIND_JOIN,
	sleep: api.StepKind_STEP_KIND_WAIT, awaitSignal: api.StepKind_STEP_KIND_WAIT, awaitChild: api.StepKind_STEP_KIND_WAIT,
}

func (s *liveStep) Command() *api.Command {
	return &api.Command{Step: &api.Step{
		Hold: s.Hold, Place: s.place, Name: s.run.nameOf(s.step), Kind: stepKinds[s.kind], Compensating: s.step == s.run.undo,
	}}
}

func (s *liveStep) IsRemote(route string) bool {
	return s.owner(api.RouteSlot(namespace, route)) != s.owner(api.NameSlot(namespace, s.run.id))
}

func (s *liveStep) MayHaveCalled() bool { return s.kind == call }

// complete carries out what the machine asks for, until the step has its event or the worker has left the run.
func (s *liveStep) complete(open *api.OpenStep) *api.Event {
	m := &s.machine
	action := m.Begin(s, s.Activation, s.place, open)
	s.wasOpen = s.wasOpen || open != nil && (s.kind == call || s.wait() != nil)
	if s.carried != nil {
		action, s.carried = m.Carried(s.carried), nil
	}
	for action.Kind != steps.Done && !s.left {
		switch action.Kind {
		case steps.Try:
			if s.lost = action.Refusal != nil || s.lost && m.Site() != "" && !m.MayCheckVisit(); !s.checkLease(s.lease) || s.left {
				s.left = true
				break
			}
			if m.MayCheckVisit() && s.c.Chance(0.3) {
				action = m.CheckVisit(api.RouteSlot(namespace, m.Site()))
				break
			}
			cmd := s.attempt()
			action = m.Attempted(steps.Attempt{Command: cmd, ReadBusyKey: s.busy, Bulky: s.bulky})
		case steps.Send:
			action = m.Answered(s.send(action.Command))
		case steps.Ask, steps.Await:
			action = m.Answered(s.askAbout(action))
		case steps.Pause:
			s.backOff(int(action.Repeats))
			action = m.Paused()
		case steps.Drop:
			s.left = true
		default:
			s.c.require(action.Kind == steps.HandBack, protocol, "a step of %s has come to %+v", s.run.id, action)
			s.handBack(s.task)
		}
	}
	return action.Event
}

// attempt runs the step's code.
func (s *liveStep) attempt() *api.Command {
	c, cmd := s.c, s.Command()
	step := cmd.Step
	s.began = cmp.Or(s.began, c.Now())
	switch s.kind {
	case reserve:
		s.reserve(cmd)
	case call:
		if s.opensCalls && !s.opened {
			s.opened, step.Retry = true, &api.Retry{Postponed: true}
			c.counts["calls opened"]++
			return cmd
		}
		step.Result = []byte(s.execute().token)
		s.sleep(c.upTo(300 * time.Millisecond))
		if c.Chance(0.5) {
			step.Result, step.Retry = nil, &api.Retry{Error: "try again", AfterMs: c.upTo(time.Second).Milliseconds()}
		} else if s.ending != nil && s.place.Branch == "" {
			step.Finish = s.ending
			c.counts["calls that finish their run"]++
		} else if next := s.following; next != nil && next.wait() != nil && s.place.Branch == "" && c.hasFormat9() && c.Chance(0.7) {
			step.ThenName, step.ThenWait, next.began = s.run.nameOf(next), next.wait(), cmp.Or(next.began, c.Now())
		}
	case startChild:
		step.Sent = []*api.Effect{s.childStart()}
	default:
		step.Wait = s.wait()
	}
	waits := step.Wait != nil || step.ThenWait != nil
	step.Yield = (waits || step.Retry != nil) && s.place.Branch == "" && c.Chance(0.5)
	step.Stay = waits && !step.Yield && c.hasFormat9() && c.Chance(0.5)
	return cmd
}

// hasFormat9 tells whether every replica surely has what that format brought.
func (c *cluster) hasFormat9() bool { return c.olderFormat != format.Oldest || c.unraised() == "" }

// wait is what the step waits for, or nil if it is no wait.
func (s *step) wait() *api.Wait {
	switch s.kind {
	case sleep:
		return &api.Wait{ForMs: new(s.delay.Milliseconds())}
	case awaitSignal:
		return &api.Wait{Signal: "go", ForMs: new(s.delay.Milliseconds())}
	case awaitChild:
		return &api.Wait{ChildRunId: s.child.id, ChildUid: s.child.uid}
	default:
		return nil
	}
}

// childStart settles at the first attempt how the child is tied to its parent, since that depends on the format.
func (s *liveStep) childStart() *api.Effect {
	child := s.child
	if !child.sent {
		hasScopes := s.c.hasFormat9()
		child.sent, child.detached = true, hasScopes && child.wantsToDetach
		child.inScope = hasScopes && !child.detached
	}
	start := child.start()
	start.GetStart().Detached = child.detached
	return start
}

// execute notes that the step's own code begins.
func (s *liveStep) execute() *execution {
	s.c.require(s.event.GetResult() == nil, stepsOnce, "worker %d runs a step of %s again, whose result %s was seen at %v",
		s.id, s.run.id, s.event.GetResult(), s.seenAt)
	e := &execution{token: s.c.token("step"), at: s.c.Now()}
	s.attempts = append(s.attempts, e)
	return e
}

func counterOf(route string) string { return within(route, "counter") }

func numberOf(kv *api.KeyValue) int {
	n, _ := strconv.Atoi(string(kv.Value)) // an absent key counts as 0
	return n
}

// reserve reads the site's counter, and fills in the command that raises it.
func (s *liveStep) reserve(cmd *api.Command) {
	c, e := s.c, s.execute()
	read := &api.Query{Consistency: api.Consistency_CONSISTENCY_HINT, Kind: get(counterOf(s.site))}
	read.Turn = api.Turn_TURN_NOT_YET
	if s.machine.Site() != "" || !s.IsRemote(s.site) {
		read.Turn = api.Turn_TURN_IF_BUSY
		if s.lost {
			read.Turn = api.Turn_TURN_AFTER_CONFLICT
		}
	}
	reply := s.takePrefetched(read.GetGet().Key)
	if reply == nil {
		reply = s.ask(read)
	}
	s.busy = reply.Busy && read.Turn == api.Turn_TURN_NOT_YET
	cmd.EndsTurn = reply.Turn
	if reply.Turn != 0 {
		c.counts["turns"]++
	}
	if s.meanwhile != nil && len(s.attempts) == 1 {
		s.meanwhile(s.task)
	}
	kv := reply.GetKey()
	put := &api.Put{Key: kv.Key, Value: []byte(strconv.Itoa(numberOf(kv) + 1))}
	mark, there := c.mark(s.site, e.token, stepsOnce)
	sent, elsewhere := c.mark(s.sendTo, e.token+"-sent", stepsOnce)
	e.fates = []*fate{there, elsewhere}

	cmd.Conditions, cmd.Effects = []*api.Condition{kv.Unchanged()}, []*api.Effect{{Kind: &api.Effect_Put{Put: put}}, mark}
	cmd.Conditions = append(cmd.Conditions, s.alsoReads...)
	cmd.Step.Result, cmd.Step.Sent = []byte(e.token), []*api.Effect{sent}
}

// takePrefetched gives a key that has come with the claim, as the reply to a read, or else nil. A real worker uses
// it in the first step only, and hands back a turn that it cannot use. Here it may be of any age, and such a turn runs out.
func (s *liveStep) takePrefetched(key string) *api.Reply {
	if len(s.Prefetched) == 0 || s.Prefetched[0].Key.Key != key || s.Prefetched[0].Follows != 0 {
		return nil
	}
	p := s.Prefetched[0]
	s.Prefetched = nil
	s.c.counts["prefetched keys"]++
	return &api.Reply{Turn: p.Turn, Kind: &api.Reply_Key{Key: p.Key}}
}

func (s *liveStep) send(cmd *api.Command) (*api.StepOutcome, *api.Error) {
	c, step := s.c, cmd.Step
	superseded := s.run.epoch > s.Hold.Epoch
	reply := s.do(cmd, leaseLost, api.Code_CODE_CONFLICT)
	outcome, fenced := reply.GetStep(), reply.Error.GetCode() == leaseLost
	c.require(!superseded || fenced, stepsOnce, "a former holder of %s was not fenced: %v", s.run.id, reply)
	for what, happened := range map[string]bool{
		"visits asked for": step.OpenAt != "", "attempts at the site": step.AtSite && cmd != s.lastSent, "fenced steps": fenced && !step.AtSite,
		"steps too early": outcome.GetTooEarly(), "calls that carry a wait": outcome.GetWaitBegan(), "waits in memory": step.Stay,
	} {
		if happened {
			c.counts[what]++
		}
	}
	s.lastSent = cmd
	s.sawOutcome(outcome)
	s.left = s.left || outcome.GetYielded()
	if outcome.GetWaitBegan() {
		s.carried, s.following.wasOpen = outcome, true
	}
	mayBeSentAway := outcome.GetYielded() && slices.ContainsFunc(s.run.steps, isChildStart) // as one that lends its room is
	if outcome != nil && !outcome.TooEarly && !mayBeSentAway && (step.Wait != nil || s.kind == call && step.Retry != nil) {
		s.wasOpen = true
	}
	return outcome, reply.Error
}

func isChildStart(s *step) bool { return s.kind == startChild }

func (s *liveStep) sawOutcome(outcome *api.StepOutcome) {
	for _, event := range []*api.Event{outcome.GetEvent(), outcome.GetWaitEvent()} {
		if event != nil {
			s.sawEvent(s.run, event)
		}
	}
}

// askAbout makes the query of an Ask or an Await. Where it has waited before, it may yield the run instead.
func (s *liveStep) askAbout(action steps.Action) (*api.StepOutcome, *api.Error) {
	c, query, expected := s.c, action.Query, []api.Code{leaseLost, api.Code_CODE_NOT_FOUND}
	if question := query.GetAwaitStep(); question.Early || question.AtSite {
		c.counts["waits for a message"]++
		query.WaitMs, expected = min(query.WaitMs, 500), expected[:1]
	}
	if action.Kind == steps.Await {
		if action.Repeats > 0 && s.place.Branch == "" && c.Chance(15*s.run.restless) {
			s.activation.yield(s.task, &api.Yield{Reason: &api.Yield_Waiting{Waiting: action.News}})
			return nil, nil
		}
		query.WaitMs = pick(c, []uint32{10, 500})
	}
	reply := s.ask(query, expected...)
	s.sawOutcome(reply.GetStep())
	return reply.GetStep(), reply.Error
}

// backOff is the pause after a step has been ahead of a message n+1 times in a row. The first ones are of any length, so
// that the step races the message in every order. Then they grow to a quarter of a second, as a real worker's do.
func (s *liveStep) backOff(n int) {
	if n < 4 {
		s.sleep(s.c.upTo(100 * time.Millisecond))
		return
	}
	bound := min(2*time.Millisecond<<min(n, 8), 250*time.Millisecond)
	s.sleep(s.c.Draw(virtual.Span{Min: bound / 4, Max: bound}))
}
