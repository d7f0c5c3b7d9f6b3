package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func (c *cluster) outlastStrayCalls() {
	c.settle()
	c.pass(21 * second)
	c.settle()
}

// anotherStory is story for a test that tells several.
func anotherStory(t *testing.T) (*cluster, *worker, *held) {
	c := newCluster(t)
	w := c.worker(home, longLease)
	return c, w, w.begin("run")
}

func canceledCall() *api.Command {
	cmd := call("charge", "")
	cmd.Step.Failure = &api.Failure{Kind: api.Failure_KIND_CANCELED, Message: "canceled"}
	return cmd
}

func deposit() *api.Command { return sending(commit("pay"), add(in(third, "payee"))) }

func (h *held) wantHeldBack(at string, cmd *api.Command) {
	h.c.t.Helper()
	outcome := h.step(at, cmd)
	want(h.c.t, "the step is left open", outcome.Event == nil && !outcome.Yielded && !outcome.RetryNow, true)
	want(h.c.t, "the wait shows", h.c.describe(h.id()).AwaitsChildren, true)
}

func (h *held) wantLetGo(at string, cmd *api.Command) {
	h.c.t.Helper()
	h.c.settle()
	want(h.c.t, "the step may be tried again", h.await(at).GetStep().RetryNow, true)
	want(h.c.t, "it is recorded", h.step(at, cmd).Event != nil, true)
}

func TestOnlyItsOwnRaceWaitsForALosersChild(t *testing.T) {
	for at, cmd := range map[string]func() *api.Command{"0.0/0.0/1": refund, "0.0/0": join} {
		c := newCluster(t)
		w := c.worker(home, longLease)
		w.opensCalls = true
		h := w.begin("run")
		kid := c.startAndTake(h, "0.0/0.0/0", in(site, "loser"))
		h.step("0.0/0.1/0", win())
		h.wantHeldBack(at, cmd())
		h.step("0.1/0.0/0", win())
		want(t, "another race's loser compensates", h.step("0.1/0.1/0", refund()).Event != nil, true)
		want(t, "that race returns", h.step("0.1/0", join()).Event != nil, true)
		c.control(h.id(), cancel)
		kid.fail()
		h.wantLetGo(at, cmd())
	}
}

func TestInACanceledRunALoserWaitsForAllChildren(t *testing.T) {
	c, _, h := story(t)
	kid := c.startAndTake(h, "0", in(site, "payment"))
	c.control(h.id(), cancel)
	h.step("1.0/0", win())
	h.wantHeldBack("1.1/0", refund())
	kid.finish("paid")
	h.wantLetGo("1.1/0", refund())
}

func TestACompensationWaitsForWhatItsFamilyHasSent(t *testing.T) {
	for depth := range 3 {
		c, w, h := anotherStory(t)
		line := []*held{h}
		for _, name := range []string{"child", "grandchild"}[:depth] {
			line = append(line, c.startAndTake(line[len(line)-1], "0", in(home, name)))
		}
		line[depth].step("0", deposit())
		for i := depth; i > 0; i-- {
			line[i].finish("")
		}
		want(t, "the refund is put off", h.step("1", refund()).Yielded, true)
		c.pass(minute)
		w.findsNothing()
		c.settle()
		c.pass(second)
		want(t, "it follows the deposit", w.take().step("1", refund()).Event != nil, true)
	}
}

func TestAChildThatEndsWithItsStepOutStaysForWhatThatSends(t *testing.T) {
	c, _, h := story(t)
	kid := c.startAndTake(h, "0", in(home, "child"))
	kid.step("0", sending(commit("pay", add(in(site, "payer"))), add(in(third, "payee"))))
	kid.finish("")
	c.carry(home, site)
	c.carry(site, home)
	c.wantStatus(kid.id(), completed)
	want(t, "the refund is put off", h.step("1", refund()).Yielded, true)
}

func TestACompensationWaitsOutTheCallOfAWorkerThatHasLostItsRun(t *testing.T) {
	for name, lose := range map[string]func(*cluster, *held){
		"terminated": func(c *cluster, kid *held) { c.control(kid.id(), terminate) },
		"cut off": func(c *cluster, kid *held) {
			c.pass(4 * second)
			kid = c.takeAt(kid.id())
			kid.step("0", canceledCall())
			kid.fail()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			h.step("0", child(in(site, "payment")))
			c.settle()
			lose(c, c.worker(site, 3*second).take())
			c.settle()
			want(t, "the refund is put off", h.step("1", refund()).Yielded, true)
			c.pass(9 * second)
			c.wantAwaitedChildren(h.id(), in(site, "payment"))
			c.outlastStrayCalls()
			want(t, "it is recorded", w.take().step("1", refund()).Event != nil, true)
		})
	}
}

func TestAnOperatorEndsTheWaitForAnOutbox(t *testing.T) {
	c, w, h := story(t)
	h.step("0", deposit())
	h.step("1", refund())
	want(t, "the description says why it waits", c.describe(h.id()).Failure != nil, true)
	c.control(h.id(), stopWaiting)
	want(t, "the refund is recorded", w.take().step("1", refund()).Event != nil, true)
}

func TestAStepStaysBehindItsSlotsBacklog(t *testing.T) {
	c, w, h := story(t)
	other := w.begin("other")
	c.startAndTake(other, "0", in(home, "nephew"))
	c.control(other.id(), terminate)
	h.step("0", child(in(home, "child")))
	h.step("1", commit("tell", &api.Signal{RunId: in(home, "child"), Name: "go"}))
	c.settle()
	c.wantHistory(h.id(), "0:child 1:tell")
}

func TestAForkCannotCountOnAChildThatItsSourceHasCanceled(t *testing.T) {
	for _, ending := range []string{"cancel", "failure", "compensation"} {
		c, _, h := anotherStory(t)
		kid := c.startAndTake(h, "0", in(site, "payment"))
		parentEndings[ending].end(h)
		c.tryEffect(&api.Control{RunId: h.id(), Action: pause})
		fork := &api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 1}
		c.refused(c.tryEffect(fork), api.Code_CODE_WRONG_STATUS)
		kid.fail()
		c.settle()
		c.refused(c.tryEffect(fork), api.Code_CODE_WRONG_STATUS)
	}
}

func TestAParentAdoptsTheForkOfItsChildOrElseThatIsPaused(t *testing.T) {
	c, _, h := story(t)
	kid, fork, late := c.startAndTake(h, "0", in(site, "payment")), in(site, "fork"), in(site, "late")
	kid.fail()
	c.do(&api.Fork{RunId: kid.id(), NewRunId: fork})
	c.wantStatus(fork, waiting)
	c.settle()
	h.step("1", refund())
	c.wantAwaitedChildren(h.id(), fork)
	c.wantFate(fork, "cancel")
	c.do(&api.Fork{RunId: kid.id(), NewRunId: late})
	c.settle()
	c.wantStatus(late, paused)
}

func TestAForkThatStandsInGetsTheChildsSignals(t *testing.T) {
	c, _, h := story(t)
	kid, fork := c.startAndTake(h, "0", in(site, "payment")), in(site, "fork")
	kid.step("0", call("reserve", ""))
	c.control(kid.id(), pause)
	c.do(&api.Fork{RunId: kid.id(), NewRunId: fork, FromStep: 1})
	c.signal(kid.id(), "go", "")
	want(t, "the fork's signals", len(c.describe(fork).UnreadSignals), 1)
}

func TestARaceStopsTheForkOfItsLosersChild(t *testing.T) {
	c, _, h := story(t)
	kid, fork, late := c.startAndTake(h, "0.0/0", in(site, "payment")), in(site, "fork"), in(site, "late")
	kid.fail()
	c.do(&api.Fork{RunId: kid.id(), NewRunId: fork})
	c.settle()
	h.step("0.1/0", win())
	h.wantHeldBack("0.0/1", refund())
	c.wantFate(fork, "cancel")
	c.do(&api.Fork{RunId: kid.id(), NewRunId: late})
	c.settle()
	c.wantStatus(late, paused)
}

func TestAForkOfAFailedChildLeavesItsParentWaitingForTheGrandchild(t *testing.T) {
	c, w, h := story(t)
	kid := c.startAndTake(h, "0", in(site, "payment"))
	kid.step("0", call("reserve", ""))
	grandchild := c.startAndTake(kid, "1", in(third, "charge"))
	kid.fail()
	c.settle()
	h.step("1", refund())
	c.forkInFormat13(&api.Fork{RunId: kid.id(), NewRunId: in(site, "fork"), FromStep: 1})
	c.wantAwaitedChildren(h.id(), kid.id())
	grandchild.fail()
	c.settle()
	want(t, "the refund is recorded", w.take().step("1", refund()).Event != nil, true)
}

func TestAForkIsPausedIfItsFailedParentWasReplaced(t *testing.T) {
	c, _, h := story(t)
	kid := c.startAndTake(h, "0", in(site, "payment"))
	kid.fail()
	h.fail()
	c.settle()
	c.do(&api.Start{RunId: h.id(), Workflow: flow, IfEnded: replace})
	c.do(&api.Fork{RunId: kid.id(), NewRunId: in(site, "fork")})
	c.settle()
	c.wantStatus(in(site, "fork"), paused)
}

func TestAParentAdoptsTheChildWhoseStartItHasLost(t *testing.T) {
	c, _, h := story(t)
	recoverHome := c.survivor(home)
	kid := c.startAndTake(h, "0", in(site, "payment"))
	recoverHome()
	c.letHeldRunsTell()
	c.control(h.id(), cancel)
	c.wantFate(kid.id(), "cancel")
}

func TestACompensationWaitsForTheOutboxOfADetachedChildThatWasWaitedFor(t *testing.T) {
	for _, waits := range []bool{true, false} {
		c, w, h := anotherStory(t)
		id := in(site, "payment")
		start := child(id)
		start.Step.Sent[0].GetStart().Detached = true
		h.step("0", start)
		c.settle()
		kid := c.takeAt(id)
		kid.step("0", deposit())
		kid.finish("paid")
		c.carry(site, home)
		if !waits {
			want(t, "the refund is recorded", h.step("1", refund()).Event != nil, true)
			continue
		}
		want(t, "the result comes at once", show(h.step("1", awaitChild(id)).Event), "1:await=paid")
		want(t, "the refund is put off", h.step("2", refund()).Yielded, true)
		for range 3 {
			c.pass(second)
			c.carry(home, site)
			c.carry(site, home)
		}
		w.findsNothing()
		c.letHeldRunsTell()
		want(t, "it follows the deposit", w.take().step("2", refund()).Event != nil, true)
	}
}

func TestAnOlderWorkerIsNeverAskedToRepeatAJoinOrAStart(t *testing.T) {
	c, w, h := story(t)
	kid := c.startAndTake(h, "0.0/0", in(site, "loser"))
	c.pay(h.id(), "")
	h.step("0.0/1", signalOr("pay", minute))
	h.step("0.1/0", win())
	h.wantHeldBack("0", join())
	kid.fail()
	c.settle()
	want(t, "the join", show(h.await("0").GetStep().Event), "0:join")
	want(t, "the loser's signal", show(h.step("1", signalOr("pay", minute)).Event), "1:pay=100")

	kid = c.startAndTake(h, "2.0/0", in(site, "second"))
	h.step("2.1/0", win())
	want(t, "the run is let go", h.step("2.0/1", compensating(child(in(site, "refund")))).Yielded, true)
	w.findsNothing()
	kid.fail()
	c.settle()
	want(t, "the start", show(w.take().step("2.0/1", compensating(child(in(site, "refund")))).Event), "2.0/1:child")
}

func TestACompensationWaitsForWhatADetachedChildsDescendantsHaveSent(t *testing.T) {
	for _, depth := range []int{1, 2} {
		c, w, h := anotherStory(t)
		start := child(in(site, "payment"))
		start.Step.Sent[0].GetStart().Detached = true
		h.step("0", start)
		c.settle()
		line := []*held{c.takeAt(in(site, "payment"))}
		for _, name := range []string{"a", "b"}[:depth] {
			line = append(line, c.startAndTake(line[len(line)-1], "0", in(site, name)))
		}
		c.startAndTake(line[depth], "0", in(site, "never-ends"))
		line[depth].step("1", deposit())
		line[depth].fail()
		for i := depth - 1; i >= 0; i-- {
			line[i].finish("")
		}
		c.carry(site, home)
		h.step("1", awaitChild(line[0].id()))
		want(t, "the refund is put off", h.step("2", refund()).Yielded, true)
		for range 3 {
			c.pass(second)
			c.carry(home, site)
			c.carry(site, home)
		}
		w.findsNothing()
		c.letHeldRunsTell()
		want(t, "it follows the deposit", w.take().step("2", refund()).Event != nil, true)
	}
}
