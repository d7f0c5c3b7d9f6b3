package workflow_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

func (c *cluster) wantNewKey(id string, mayBe bool) {
	c.t.Helper()
	want(c.t, "a key may be new", c.describe(id).MayHaveNewKey(), mayBe)
}

func TestNoReleaseDecidesTheKeysOfAGenerationThatALossMayHaveMoved(t *testing.T) {
	c, w, h := afterLoss(t)
	c.releaseRuns("")
	h.step("0", commit("tidy"))
	h.continueAsNew("")
	h = w.take()
	want(t, "calls are opened first", h.OpenCallsFirst, true)
	h.step("0", opening("charge"))
	c.ok(h.handBack())
	c.releaseListed(h.id())
	c.wantNewKey(h.id(), true)

	c.control(h.id(), resume)
	h = w.take()
	h.step("0", call("charge", ""))
	h.continueAsNew("")
	want(t, "it is paused only once", w.take().step("0", opening("charge")).RetryNow, true)
}

func TestARunOfFormat5IsPausedBeforeItStartsAnotherAfterALoss(t *testing.T) {
	c := newCluster(t)
	c.beforeTheRaise(func() { c.do(startOf(in(home, "old"))) })
	c.survivor(home)()
	c.releaseRuns("")
	h := c.worker(home, longLease).take()
	h.step("0", commit("tidy"))
	h.step("1", child(in(home, "kid")))
	c.wantNewKey(h.id(), true)
}

func TestARunIsPausedAfterALossIfItsStartsAreCountedTogether(t *testing.T) {
	c, _, h := afterLoss(t)
	c.releaseRuns("")
	for step := range 12 {
		c.wantNewKey(h.id(), false)
		var starts []proto.Message
		for i := range 100 {
			starts = append(starts, startOf(in(home, fmt.Sprint(step, "-", i))))
		}
		h.step(fmt.Sprint(step), commit("start", starts...))
	}
	c.wantNewKey(h.id(), true)
}

func TestTheRunOfAJobWithoutAnIDIsPausedIfALossMayHaveRepeatedItsPush(t *testing.T) {
	c, w, h := afterLoss(t)
	h.step("0", commit("order", add(in(home, "n")), &api.Push{Queue: jobs}))
	c.releaseRuns("")
	h.step("1", commit("order", add(in(home, "n")), &api.Push{Queue: jobs}))
	runs := w.claim(2)
	want(t, "runs", len(runs), 2)
	for _, h := range runs {
		h.step("0", opening("charge"))
		c.wantNewKey(h.id(), true)
	}
}

func TestALoopThatAReleasedRunStartsIsPausedInItsNextGeneration(t *testing.T) {
	for depth, held := range map[int]bool{1: true, 4: true, 5: false} {
		t.Run(fmt.Sprint(depth), func(t *testing.T) {
			c, _, h := afterLoss(t)
			c.releaseRuns("")
			for i := range depth {
				h = c.startAndTake(h, "0", in(site, fmt.Sprint("kid", i)))
			}
			h.step("0", commit("tidy"))
			want(t, "a call of its first generation may begin", h.step("1", opening("charge")).RetryNow, true)
			h.step("1", call("charge", ""))
			h.continueAsNew("")
			c.takeAt(h.id()).step("0", opening("charge"))
			c.wantNewKey(h.id(), held)
		})
	}
}

func TestTheAdviceToContinueAsNewPutsNoKeyInDoubt(t *testing.T) {
	_, w, h := afterLoss(t)
	h.step("0", &api.Command{Step: &api.Step{Kind: api.StepKind_STEP_KIND_VALUE, Name: "keelson: continue as new"}})
	h.continueAsNew("")
	want(t, "the call may begin", w.take().step("0", opening("charge")).RetryNow, true)
}

func TestALoopThatPushesJobsIsPausedOnceAndItsLaterJobsAreNot(t *testing.T) {
	c, w, h := afterLoss(t)
	c.releaseRuns("")
	h.step("0", commit("tidy"))
	h.continueAsNew("")
	h = w.take()
	h.step("0", commit("order", add(in(home, "n")), &api.Push{Queue: jobs}))
	c.wantNewKey(h.id(), true)
	c.ok(h.handBack())
	c.control(h.id(), resume)
	w.take().step("0", commit("order", add(in(home, "n")), &api.Push{Queue: jobs}))
	want(t, "the job's call may begin", w.take().step("0", opening("charge")).RetryNow, true)
}

func TestAForkEndsASourceWhoseKeyMayBeNew(t *testing.T) {
	c, w, h := afterLoss(t)
	h.step("0", commit("tidy"))
	h.continueAsNew("")
	w.take().step("0", opening("charge"))
	c.wantNewKey(h.id(), true)
	c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork")})
	c.wantStatus(h.id(), terminated)
}

func TestASecondLossDoesNotHideThatAJobsKeysAreNew(t *testing.T) {
	c, _, h := afterLoss(t)
	h.step("0", commit("order", add(in(home, "n")), &api.Push{Queue: jobs}))
	h.finish("")
	c.survivor(home)()
	c.releaseRuns("")
	h = c.worker(home, longLease).take()
	h.step("0", opening("charge"))
	c.wantNewKey(h.id(), true)
}
