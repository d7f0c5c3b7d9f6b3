package simulation

import (
	"strconv"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// liveStep is a step that an activation is working on.
type liveStep struct {
	*task
	*activation
	*step
	place *api.Place
	// lost is set after a conflict, and atSite while attempts go straight to the step's site.
	lost, atSite bool
	// busy is set if the last attempt has read a busy key without a turn.
	busy bool
}

// complete sends attempts until one is recorded. It begins by waiting if the step is already open.
func (s *liveStep) complete(open bool) *api.Event {
	var outcome *api.StepOutcome
	if open {
		outcome = s.await()
	}
	for !s.left && outcome.GetEvent() == nil {
		if !s.checkLease(s.lease) {
			s.left = true
		}
		if !s.left {
			outcome = s.send(s.attempt())
			s.lost = outcome.GetRefusal() != nil
		}
	}
	return outcome.GetEvent()
}

// attempt runs the step's code.
func (s *liveStep) attempt() *api.Command {
	c, step := s.c, &api.Step{Hold: s.Hold, Place: s.place, Name: s.run.nameOf(s.step), Compensating: s.step == s.run.undo}
	cmd := &api.Command{Step: step}
	if s.began == 0 {
		s.began = c.Now()
	}
	switch s.kind {
	case reserve:
		step.Kind = api.StepKind_STEP_KIND_COMMIT
		s.reserve(cmd)
	case call:
		step.Kind, step.Result = api.StepKind_STEP_KIND_CALL, []byte(s.execute().token)
		s.sleep(c.upTo(300 * time.Millisecond))
		if c.Chance(0.5) {
			step.Result, step.Retry = nil, &api.Retry{Error: "try again", AfterMs: c.upTo(time.Second).Milliseconds()}
		} else if s.ending != nil && s.place.Branch == "" {
			step.Finish = s.ending
			c.counts["calls that finish their run"]++
		}
	case sleep:
		step.Kind, step.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{ForMs: new(s.delay.Milliseconds())}
	case awaitSignal:
		step.Kind, step.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{Signal: "go", ForMs: new(s.delay.Milliseconds())}
	case startChild:
		step.Kind, step.Sent = api.StepKind_STEP_KIND_CHILD, []*api.Effect{s.childStart()}
	case awaitChild:
		step.Kind, step.Wait = api.StepKind_STEP_KIND_WAIT, &api.Wait{ChildRunId: s.child.id, ChildUid: s.child.uid}
	case inParallel:
		step.Kind = api.StepKind_STEP_KIND_JOIN
	}
	step.Yield = (step.Wait != nil || step.Retry != nil) && s.place.Branch == "" && c.Chance(0.5)
	return cmd
}

// childStart settles at the first attempt how the child is tied to its parent, since that depends on the format.
func (s *liveStep) childStart() *api.Effect {
	child := s.child
	if !child.sent {
		hasScopes := !s.c.lastRelease || s.c.unraised() == ""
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

func (s *liveStep) atHome() bool {
	return s.owner(api.RouteSlot(namespace, s.site)) == s.owner(api.NameSlot(namespace, s.run.id))
}

// reserve reads the site's counter, and fills in the command that raises it.
func (s *liveStep) reserve(cmd *api.Command) {
	c, e := s.c, s.execute()
	read := &api.Query{Consistency: api.Consistency_CONSISTENCY_HINT, Kind: get(counterOf(s.site))}
	read.Turn = api.Turn_TURN_NOT_YET
	if s.atSite || s.atHome() {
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

// send returns once the step has an event or may be tried again, or the worker has left.
func (s *liveStep) send(cmd *api.Command) *api.StepOutcome {
	if !s.atSite && (s.busy || s.bulky && !s.atHome()) {
		s.c.counts["visits asked for"]++
		opening := &api.Step{Hold: s.Hold, Place: s.place, Name: cmd.Step.Name, Kind: cmd.Step.Kind, Compensating: cmd.Step.Compensating, OpenAt: s.site}
		outcome := s.sendHome(&api.Command{Step: opening})
		if !s.atSite || s.busy {
			return outcome
		}
	}
	if s.atSite {
		if outcome := s.sendToSite(cmd); outcome != nil {
			return outcome
		}
	}
	return s.sendHome(cmd)
}

func (s *liveStep) sendHome(cmd *api.Command) *api.StepOutcome {
	outcome := s.commit(cmd)
	if outcome.Refusal.GetCode() == leaseLost {
		s.c.counts["fenced steps"]++
		s.handBack(s.task)
	}
	if !s.decided(outcome) {
		outcome = s.await()
	}
	s.atSite = outcome.GetOpenAtSite()
	return outcome
}

// sendToSite returns nil once the step has closed at its site with nothing applied.
func (s *liveStep) sendToSite(cmd *api.Command) *api.StepOutcome {
	outcome := s.commitAtSite(cmd)
	if outcome.Event != nil && s.decided(outcome) || outcome.Refusal.GetCode() == api.Code_CODE_CONFLICT {
		return outcome
	}
	outcome = s.await()
	s.atSite = false
	if outcome.GetEvent() == nil {
		return nil
	}
	return outcome
}

// commitAtSite sends an attempt again if it may have overtaken the message that opens the step.
func (s *liveStep) commitAtSite(cmd *api.Command) *api.StepOutcome {
	s.c.counts["attempts at the site"]++
	cmd.Step.AtSite = true
	defer func() { cmd.Step.AtSite = false }()
	outcome := s.commit(cmd)
	for n := 0; outcome.Refusal.GetCode() == leaseLost; n++ {
		s.backOff(n)
		if reply := s.askOutcome(0); reply.Error != nil || s.decided(reply.GetStep()) {
			break
		}
		if n == 0 || !s.isTooEarly(&api.Query{Slot: cmd.Slot, SlotEnd: cmd.Slot + 1}, &api.AwaitStep{AtSite: true}) {
			outcome = s.commit(cmd)
		}
	}
	return outcome
}

// commit sends a command again for as long as it is too early.
func (s *liveStep) commit(cmd *api.Command) *api.StepOutcome {
	outcome := s.commitOnce(cmd)
	for n := 0; outcome.TooEarly; n++ {
		s.backOff(n)
		if n == 0 || s.left || !s.isTooEarly(&api.Query{WaitMs: 500}, &api.AwaitStep{Early: true}) {
			outcome = s.commitOnce(cmd)
		}
	}
	return outcome
}

func (s *liveStep) commitOnce(cmd *api.Command) *api.StepOutcome {
	if s.left {
		return new(api.StepOutcome)
	}
	superseded := s.run.epoch > s.Hold.Epoch
	reply := s.do(cmd, leaseLost, api.Code_CODE_CONFLICT)
	s.c.require(!superseded || reply.Error.GetCode() == leaseLost, stepsOnce, "a former holder of %s was not fenced: %v", s.run.id, reply)
	if reply.Error != nil {
		return &api.StepOutcome{Refusal: reply.Error}
	}
	if reply.GetStep().TooEarly {
		s.c.counts["steps too early"]++
	}
	return reply.GetStep()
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

func (s *liveStep) isTooEarly(query *api.Query, question *api.AwaitStep) bool {
	s.c.counts["waits for a message"]++
	question.Hold, question.Place = s.Hold, s.place
	query.Consistency, query.Kind = api.Consistency_CONSISTENCY_HINT, &api.Query_AwaitStep{AwaitStep: question}
	return s.ask(query, leaseLost).GetStep().GetTooEarly()
}

// decided takes in an outcome, and tells whether there is no need to wait for another.
func (s *liveStep) decided(outcome *api.StepOutcome) bool {
	if outcome.Event != nil {
		s.sawEvent(s.run, outcome.Event)
	}
	s.left = s.left || outcome.Yielded
	return s.left || outcome.Event != nil || outcome.Refusal != nil || outcome.RetryNow || outcome.OpenAtSite
}

func (s *liveStep) askOutcome(waitMs uint32) *api.Reply {
	return s.ask(&api.Query{
		Consistency: api.Consistency_CONSISTENCY_HINT, WaitMs: waitMs,
		Kind: &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{Hold: s.Hold, Place: s.place, PastSite: s.atSite}},
	}, leaseLost, api.Code_CODE_NOT_FOUND)
}

func (s *liveStep) await() *api.StepOutcome {
	for !s.left {
		reply := s.askOutcome(pick(s.c, []uint32{10, 500}))
		switch outcome := reply.GetStep(); {
		case reply.Error != nil:
			s.handBack(s.task) // The refusal is only a hint.
		case s.decided(outcome):
			return outcome
		case s.place.Branch == "" && s.c.Chance(15*s.run.restless):
			s.activation.yield(s.task, &api.Yield{Reason: &api.Yield_Waiting{Waiting: outcome.News}})
		}
	}
	return nil
}
