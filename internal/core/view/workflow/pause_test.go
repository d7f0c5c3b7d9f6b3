package workflow_test

import (
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// pausedOverItsKey gives a run that has read a signal after a loss, and has come to its first call.
func pausedOverItsKey(t *testing.T) (*cluster, *worker, *held) {
	c, w, h := afterLoss(t)
	c.signal(h.id(), "s", "2")
	h.step("0", signalOr("s", 5))
	h.step("1", opening("charge"))
	c.ok(h.handBack())
	c.wantKeyInDoubt(h.id(), true)
	return c, w, h
}

// releaseListed does what the command line does for a run that it has listed, however long ago.
func (c *cluster) releaseListed(id string) {
	c.releaseRuns("")
	c.tryEffect(&api.Control{RunId: id, Action: resume, Reason: api.KeyInDoubtCode})
}

func TestAReleaseLeavesAnOperatorsPause(t *testing.T) {
	c, w, h := pausedOverItsKey(t)
	c.do(&api.Control{RunId: h.id(), Action: pause, Reason: "the gateway has another request"})
	c.wantPausedOver(h.id(), api.KeyInDoubt)
	c.wantKeyInDoubt(h.id(), false)
	c.releaseListed(h.id())
	c.wantStatus(h.id(), paused)
	want(t, "what is left", c.describe(h.id()).Failure.Message, "the gateway has another request")
	c.control(h.id(), resume)
	w.take()
}

func TestAPauseOverKeysHidesNoStepThatHasApplied(t *testing.T) {
	c, _, h := story(t)
	recoverHome := c.survivor(home)
	h.step("0.0/0", commit("remote", add(in(site, "n"))))
	c.carry(home, site)
	recoverHome()
	c.pass(longLease + 1)
	h = c.worker(home, longLease).take()
	h.step("0.1/0", commit("read"))
	h.step("0.1/1", opening("charge"))
	c.wantKeyInDoubt(h.id(), true)
	c.settle()
	c.releaseListed(h.id())
	c.control(h.id(), cancel)
	c.wantPausedOver(h.id(), "has had its effects")
}

func TestACancelDecidesNoKeyInDoubt(t *testing.T) {
	c, w, h := pausedOverItsKey(t)
	c.control(h.id(), pause)
	c.control(h.id(), cancel)
	c.wantKeyInDoubt(h.id(), true)
	c.releaseListed(h.id())
	want(t, "canceled", w.take().CancelRequested, true)
}

func TestAReleaseCountsOnceACancelHasEndedTheOtherReason(t *testing.T) {
	c, w, h := pausedOverItsKey(t)
	c.control(h.id(), pause)
	c.releaseRuns("")
	c.control(h.id(), cancel)
	w.take()
}

func TestAReleaseReachesARunThatHasAStepOut(t *testing.T) {
	c, w, h := afterLoss(t)
	h.step("0.0/0", commit("remote", add(in(site, "n"))))
	h.step("0.1/0", commit("read"))
	h.step("0.1/1", opening("charge"))
	c.ok(h.handBack())
	c.releaseRuns("")
	c.settle()
	w.take()
}

func TestABulkResumeReachesARunThatHasAStepOut(t *testing.T) {
	c, w, h := story(t)
	h.step("0", commit("remote", add(in(site, "n"))))
	c.control(h.id(), pause)
	c.ok(h.handBack())
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Status: paused}, Action: api.Bulk_ACTION_RESUME})
	c.pass(10)
	c.pass(10)
	c.settle()
	w.take()
}

func TestAForkEndsASourceThatIsPausedOverItsFirstKey(t *testing.T) {
	c, _, h := pausedOverItsKey(t)
	c.do(&api.Fork{RunId: h.id(), NewRunId: h.id() + "f", FromStep: 1})
	c.releaseListed(h.id())
	c.wantStatus(h.id(), terminated)
}

func TestAReleaseLeavesASourceWhoseForkHasNoneOfItsEffects(t *testing.T) {
	c, w, h := afterLoss(t)
	h.step("0", commit("reserve", add(in(home, "n"))))
	h.step("1", opening("charge"))
	c.ok(h.handBack())
	c.do(&api.Fork{RunId: h.id(), NewRunId: h.id() + "f"})
	w.take()
	c.releaseListed(h.id())
	c.wantPausedOver(h.id(), "its fork")
	c.control(h.id(), cancel)
	w.take()
}

func TestASiblingsStepsDoNotHideABlockedBranch(t *testing.T) {
	c, w, h := story(t)
	for _, at := range strings.Fields("0.1/0 0.1/1 0.1/2 0.1/3 0.1/4") {
		h.block()
		c.pass(20 * second)
		c.ok(w.renew())
		h = w.take()
		h.step(at, commit("report"))
	}
	c.wantFound(&api.ListRuns{Stuck: true}, "b1")
	h.step("0.1/5", yielding(sleep(second)))
	c.wantFound(&api.ListRuns{Failing: true}, "")
}

func TestBranchesThatNeverWaitOutlastABlock(t *testing.T) {
	c, w, h := story(t)
	h.block()
	c.pass(2 * second)
	h = w.take()
	h.step("0.1/0", commit("report"))
	for range 15 {
		c.pass(20 * second)
		c.ok(w.renew())
	}
	h.step("0.1/1", commit("report"))
	c.wantFound(&api.ListRuns{Failing: true}, "")
}

func TestARepeatedClaimLetsNoCallOfAPausedRunBegin(t *testing.T) {
	c := newCluster(t)
	w, id := c.worker(home, longLease), in(home, "b1")
	c.do(startOf(id))
	claim := w.claimCommand(1)
	c.ok(c.try(claim))
	c.control(id, pause)
	runs := c.ok(c.try(claim)).Results[0].GetClaim().Runs
	want(t, "the worker must ask before a call", runs[0].OpenCallsFirst, true)
}

func TestABulkResumeLeavesRunsThatCouldRepeatWork(t *testing.T) {
	c, w, h := story(t)
	kid, fork, plain := c.startAndTake(h, "0", in(site, "payment")), in(site, "fork"), w.begin("plain")
	kid.fail()
	h.fail()
	c.settle()
	c.do(&api.Fork{RunId: kid.id(), NewRunId: fork})
	plain.handBack()
	c.control(plain.id(), pause)
	c.settle()
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Status: paused}, Action: api.Bulk_ACTION_RESUME, Rate: api.MaxRate})
	c.turns(10)
	want(t, "the action", c.bulk("b"), "completed 1+1")
	c.wantStatus(plain.id(), ready)
	c.wantStatus(fork, paused)
	c.control(fork, resume)
	c.wantStatus(fork, ready)
}

func TestACancelDoesNotUndoAStepWhoseRecordIsInDoubt(t *testing.T) {
	c, _, h := story(t)
	recoverHome := c.survivor(home)
	h.step("0", commit("take", add(in(site, "n"))))
	c.carry(home, site)
	recoverHome()
	c.letHeldRunsTell()
	c.wantStatus(h.id(), paused)
	c.control(h.id(), cancel)
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Status: paused}, Action: api.Bulk_ACTION_RESUME, Rate: api.MaxRate})
	c.turns(10)
	c.wantStatus(h.id(), paused)
}

func TestTheForkOfADelayedRunKeepsTheDelay(t *testing.T) {
	c, id, fork := newCluster(t), in(home, "run"), in(home, "fork")
	c.do(&api.Start{RunId: id, Workflow: flow, DelayMs: minute})
	c.control(id, pause)
	c.do(&api.Fork{RunId: id, NewRunId: fork})
	c.wantStatus(fork, waiting)
	c.pass(minute + second)
	c.wantStatus(fork, ready)
}
