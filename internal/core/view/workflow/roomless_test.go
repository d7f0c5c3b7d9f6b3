package workflow_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// timedOutOnChild is a parent whose time-out has struck while its child, which waits for a signal, has the only room.
func timedOutOnChild(t *testing.T) (c *cluster, parent *held, kid string) {
	c, kid = newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	parent = c.beginWithKey(in(home, "parent"), "a")
	parent.startAndAwait(0, childWithKey(kid, "a"))
	parent.step("0.1/0", yielding(sleep(minute)))
	c.letHeldRunsTell()
	c.takeAt(kid).step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
	c.pass(minute)
	c.letHeldRunsTell()
	return c, c.takeAt(parent.id()), kid
}

func TestAParentStopsItsChildWithoutRoom(t *testing.T) {
	for _, bySignal := range []bool{false, true} {
		c, parent, kid := timedOutOnChild(t)
		stop := win()
		if bySignal {
			stop = commit("stop", &api.Signal{RunId: kid, Name: "stop"})
		}
		want(t, "the parent is taken away", parent.step("0.1/1", stop).Yielded, false)
		c.settle()
		c.takeAt(kid).finish("")
		c.settle()
		want(t, "it has room once the child has ended", parent.step("0.1/2", opening("work")).RetryNow, true)
		c.do(&api.Start{RunId: in(third, "other"), Workflow: flow, FairnessKey: "a"})
		c.letHeldRunsTell()
		c.wantStatus(in(third, "other"), waiting)
	}
}

func TestAParentWithoutRoomDoesNoWork(t *testing.T) {
	reading := commit("stop", &api.Signal{RunId: in(site, "kid"), Name: "stop"})
	reading.Conditions = swap(in(site, "n"), "1", "").Conditions
	for _, work := range []*api.Command{
		opening("work"), commit("add", add(in(home, "n"))), sending(commit("send"), add(in(site, "n"))), child(in(site, "second")),
		commit("tell", &api.Signal{RunId: in(site, "stranger"), Name: "go", BeforeStart: true}), reading,
	} {
		c, parent, kid := timedOutOnChild(t)
		want(t, "calls are opened first", parent.OpenCallsFirst, true)
		want(t, "the parent is taken away at "+work.Step.Name, parent.step("0.1/1", work).Yielded, true)
		c.letHeldRunsTell()
		c.wantStatus(parent.id(), waiting)
		c.control(kid, terminate)
		c.settle()
		want(t, "with room it is", c.takeAt(parent.id()).step("0.1/1", opening("work")).Yielded, false)
	}
}

func TestABusyParentGetsItsRoomBackUnderTwoLimits(t *testing.T) {
	for format, giveBack := range map[uint32]func(kid *held){
		12: func(kid *held) { kid.step("0", yielding(wait("stop", &api.Wait{Signal: "stop"}))) },
		13: func(kid *held) { kid.finish("") },
	} {
		c, kid, other := newCluster(t), in(site, "kid"), in(third, "other")
		c.at.Format = format
		c.limitKey("", 1)
		c.limitKey("a", 1)
		parent := c.beginWithKey(in(home, "parent"), "a")
		parent.startAndAwait(0, childWithKey(kid, "b"))
		c.do(&api.Start{RunId: other, Workflow: flow, FairnessKey: "a"})
		c.letHeldRunsTell()
		parent.step("0.1/0", signalOr("tick", 200))
		c.letHeldRunsTell()
		giveBack(c.takeAt(kid))
		c.letHeldRunsTell()
		c.wantStatus(other, waiting)
		want(t, "the parent has room", c.takeAt(parent.id()).step("0.1/0", opening("work")).RetryNow, true)
	}
}

func TestCompensationsKeepTheRoomOnceTheRivalHasEnded(t *testing.T) {
	c, rival, other := newCluster(t), in(site, "rival"), in(site, "other")
	c.limitKey("a", 1)
	parent := c.beginWithKey(in(home, "parent"), "a")
	c.startAndTake(parent, "0", in(third, "payment"))
	parent.step("1", childWithKey(rival, "a"))
	c.settle()
	c.control(rival, terminate)
	c.do(&api.Start{RunId: other, Workflow: flow, FairnessKey: "a"})
	c.settle()
	want(t, "the refund is put off", parent.step("2", refund()).Yielded, true)
	c.letHeldRunsTell()
	c.wantStatus(other, waiting)
}

func TestAParentWithoutRoomBeginsNoRace(t *testing.T) {
	for _, cmd := range []*api.Command{sleep(second), wait("go", &api.Wait{Signal: "go"})} {
		_, parent, _ := timedOutOnChild(t)
		want(t, "the parent is taken away at "+cmd.Step.Name, parent.step("0.1/1.0/0", cmd).Yielded, true)
	}
}

func TestFormat13BeginsNoTimerInABranchWithoutRoom(t *testing.T) {
	c, parent, _ := timedOutOnChild(t)
	c.at.Format = 13
	want(t, "the parent is taken away", parent.step("0.1/1", sleep(second)).Yielded, true)
	c.pass(minute)
	c.letHeldRunsTell()
	c.wantStatus(parent.id(), waiting)
}

func TestADeadlineOfTwoSleepsStrikesWithoutRoom(t *testing.T) {
	c, parent, kid := timedOutOnChild(t)
	parent.step("0.1/1", yielding(sleep(minute)))
	c.pass(minute)
	c.letHeldRunsTell()
	c.wantStatus(parent.id(), ready)
	c.takeAt(parent.id()).step("0.1/2", win())
	c.wantFate(kid, "cancel")
}

func TestAParentWithoutRoomOutlastsItsWorker(t *testing.T) {
	c, parent, _ := timedOutOnChild(t)
	c.ok(parent.handBack())
	c.letHeldRunsTell()
	want(t, "the race is decided", show(c.takeAt(parent.id()).step("0.1/1", win()).Event) != "nothing", true)
}

func TestATimeOutOnADetachedChildStrikesWithoutRoom(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	parent, start := c.beginWithKey(in(home, "parent"), "a"), childWithKey(kid, "a")
	start.Step.Sent[0].GetStart().Detached = true
	parent.step("0", start)
	parent.step("1", yielding(wait("await", &api.Wait{ChildRunId: kid, ForMs: new(minute)})))
	c.letHeldRunsTell()
	c.takeAt(kid)
	c.pass(minute)
	c.letHeldRunsTell()
	c.wantStatus(parent.id(), ready)
}

// timedOutBeside is timedOutOnChild with a third branch, whose first step has a timer that ends before the time-out.
func timedOutBeside(t *testing.T, first *api.Command) (c *cluster, parent *held, kid string) {
	c, kid = newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	parent = c.beginWithKey(in(home, "parent"), "a")
	parent.startAndAwait(0, childWithKey(kid, "a"))
	parent.step("0.2/0", first)
	parent.step("0.1/0", yielding(sleep(minute)))
	c.letHeldRunsTell()
	c.takeAt(kid).step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
	c.pass(minute)
	c.letHeldRunsTell()
	c.wantStatus(parent.id(), ready)
	return c, c.takeAt(parent.id()), kid
}

// eachStepWithoutRoom has a call or a commit of the third branch wait for room at a place.
func eachStepWithoutRoom(t *testing.T, test func(c *cluster, parent *held, kid, place string)) {
	t.Run("after a back-off", func(t *testing.T) {
		c, parent, kid := timedOutBeside(t, retry("report", 30*second))
		want(t, "the worker may try again", parent.mayTry("report"), false)
		test(c, parent, kid, "0.2/0")
	})
	for _, work := range []*api.Command{opening("report"), commit("report", add(in(home, "n"))), commit("report", add(in(site, "n")))} {
		t.Run(work.Step.Kind.String(), func(t *testing.T) {
			c, parent, kid := timedOutBeside(t, sleep(30*second))
			got := parent.step("0.2/1", work)
			want(t, "the step has an answer", got.Yielded || got.RetryNow || got.Event != nil, false)
			test(c, parent, kid, "0.2/1")
		})
	}
}

func (h *held) mayTry(name string) bool {
	return !slices.ContainsFunc(h.OpenSteps, func(o *api.OpenStep) bool { return o.Name == name && o.WakeAtMs != 0 })
}

func TestATimeOutStrikesBesideAStepThatWaitsForRoom(t *testing.T) {
	eachStepWithoutRoom(t, func(c *cluster, parent *held, kid, place string) {
		want(c.t, "the parent is taken away", parent.step("0.1/1", win()).Yielded, false)
		c.wantFate(kid, "cancel")
		want(c.t, "the step's failure", parent.step(place, opening("report")).Event.GetFailure().GetKind(), api.Failure_KIND_CANCELED)
	})
}

func TestAStepThatWaitsForRoomGoesOnInItsWorker(t *testing.T) {
	eachStepWithoutRoom(t, func(c *cluster, parent *held, kid, place string) {
		c.letHeldRunsTell()
		want(c.t, "it begins without room", parent.step(place, opening("report")).RetryNow, false)
		c.control(kid, terminate)
		c.settle()
		want(c.t, "it begins with room", parent.step(place, opening("report")).RetryNow, true)
	})
}

func TestAParentAsksForRoomForAStepThatItsWorkerHasLeft(t *testing.T) {
	eachStepWithoutRoom(t, func(c *cluster, parent *held, _, _ string) {
		parent.yield(parent.News)
		c.letHeldRunsTell()
		c.wantStatus(parent.id(), waiting)
		c.limitKey("a", 2)
		c.letHeldRunsTell()
		want(c.t, "the next worker may try the step", c.takeAt(parent.id()).mayTry("report"), true)
	})
}

func TestALosersCompensationThatTheBarrierLetsGoStillWaitsForRoom(t *testing.T) {
	c, kid, payment := newCluster(t), in(site, "kid"), in(third, "payment")
	c.limitKey("a", 1)
	parent := c.beginWithKey(in(home, "parent"), "a")
	parent.startAndAwait(0, childWithKey(kid, "a"))
	paying := c.startAndTake(parent, "0.1/0.0/0", payment)
	parent.step("0.1/0.1/0", yielding(sleep(minute)))
	c.letHeldRunsTell()
	c.takeAt(kid).step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
	c.pass(minute)
	c.letHeldRunsTell()
	parent = c.takeAt(parent.id())
	parent.step("0.1/0.1/1", win())
	parent.wantHeldBack("0.1/0.0/1", compensating(opening("refund")))
	paying.finish("")
	c.settle()
	want(t, "the refund may begin while the child has the room", parent.await("0.1/0.0/1").GetStep().GetRetryNow(), false)
	c.control(kid, terminate)
	c.settle()
	want(t, "the refund may begin with room", parent.await("0.1/0.0/1").GetStep().GetRetryNow(), true)
}

func TestATimeOutStrikesBesideABranchThatSleepsAgain(t *testing.T) {
	for _, cmd := range []*api.Command{sleep(30 * second), signalOr("s", second)} {
		c, parent, kid := timedOutBeside(t, sleep(30*second))
		got := parent.step("0.2/1", cmd)
		want(t, "the timer has not begun: "+cmd.Step.Name, got.TooEarly || got.Yielded, false)
		parent.step("0.1/1", win())
		c.wantFate(kid, "cancel")
	}
}

func readingTheTime() *api.Command {
	return &api.Command{Step: &api.Step{Name: "now", Kind: api.StepKind_STEP_KIND_VALUE}}
}

func TestATimeOutStrikesBesideAStepThatCannotBePutOff(t *testing.T) {
	for at, cmds := range map[string][]*api.Command{
		"0.2/1":     {readingTheTime(), child(in(site, "second"))},
		"0.2/1.0/0": {opening("work")},
	} {
		for _, cmd := range cmds {
			c, parent, kid := timedOutBeside(t, sleep(30*second))
			want(t, "too early: "+cmd.Step.Name, parent.step(at, cmd).TooEarly, true)
			parent.step("0.1/1", win())
			c.wantFate(kid, "cancel")
		}
	}
}

func TestABranchThatEndsWithItsTimeOutKeepsAParentInItsWorkerOnlyForAWhile(t *testing.T) {
	c, parent, _ := timedOutBeside(t, sleep(30*second))
	want(t, "too early", parent.step("0.2/1", readingTheTime()).TooEarly, true)
	c.letHeldRunsTell()
	want(t, "the parent is taken away", parent.step("0.2/1", readingTheTime()).Yielded, true)
	c.letHeldRunsTell()
	c.wantStatus(parent.id(), waiting)
}

func TestATimeOutThatFiresLateInAHoldWithoutRoomStrikes(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	parent := c.beginWithKey(in(home, "parent"), "a")
	parent.startAndAwait(0, childWithKey(kid, "a"))
	parent.step("0.1/0", sleep(2*minute))
	parent.step("0.2/0", sleep(minute))
	parent.step("0.3/0", yielding(sleep(minute)))
	c.letHeldRunsTell()
	c.takeAt(kid).step("0", yielding(wait("stop", &api.Wait{Signal: "stop"})))
	c.pass(minute)
	c.letHeldRunsTell()
	parent = c.takeAt(parent.id())
	c.pass(30 * second)
	want(t, "too early beside a nap", parent.step("0.2/1", readingTheTime()).TooEarly, true)
	c.pass(30 * second)
	want(t, "too early beside the deadline", parent.step("0.2/1", readingTheTime()).TooEarly, true)
	parent.step("0.1/1", win())
	c.wantFate(kid, "cancel")
}

func (c *cluster) wantKeeper(id, keeper string) {
	c.t.Helper()
	for range 3 {
		c.letHeldRunsTell()
		want(c.t, "the description names "+keeper, strings.Contains(c.describe(id).Failure.GetMessage(), strconv.Quote(keeper)), true)
	}
	c.limitKey("a", 2)
	c.letHeldRunsTell()
	want(c.t, "with room it says", c.describe(id).Failure.GetMessage(), "")
}

func TestAHeldChildNamesTheParentThatKeepsItsRoom(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	parent := c.beginWithKey(in(home, "parent"), "a")
	parent.step("0", childWithKey(kid, "a"))
	c.letHeldRunsTell()
	want(t, "beside a parent at work it says", c.describe(kid).Failure.GetMessage(), "")
	parent.step("1", yielding(wait("ready", &api.Wait{Signal: "ready"})))
	c.wantKeeper(kid, parent.id())
}

func TestAHeldParentNamesTheChildThatKeepsItsRoom(t *testing.T) {
	c, parent, kid := timedOutOnChild(t)
	parent.step("0.1/1", opening("work"))
	c.wantKeeper(parent.id(), kid)
}

func TestAChildDoesNotWorkInTheMiddleOfAParentThatWaitsForAWebhook(t *testing.T) {
	c, kid := newCluster(t), in(site, "kid")
	c.limitKey("a", 1)
	h := c.beginWithKey(in(home, "parent"), "a")
	h.step("0", childWithKey(kid, "a"))
	h.step("1", call("read the balance", ""))
	h.step("2", yielding(wait("approved", &api.Wait{Signal: "approved"})))
	c.letHeldRunsTell()
	c.wantStatus(kid, waiting)
}
