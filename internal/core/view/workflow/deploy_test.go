package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// deployed is a worker at home with a version, and with code of its own unless codeID says otherwise.
func (c *cluster) deployed(version uint32, codeID uint64) *worker {
	w := &worker{c: c, partition: home, length: longLease, version: version, codeID: codeID}
	w.lease = c.ok(w.renew()).Results[0].GetRenew().Lease
	return w
}

func (h *held) block() {
	why := &api.Failure{Kind: api.Failure_KIND_PANIC, Message: "a bug"}
	h.c.do(&api.Yield{Hold: h.Hold, Settled: true, Reason: &api.Yield_Blocked{Blocked: why}})
}

func (h *held) handBackSettled() {
	h.c.do(&api.Yield{Hold: h.Hold, Settled: true, Reason: &api.Yield_HandBack{HandBack: true}})
}

// parked tells whether the leader would leave the worker's claim out of the log.
func (w *worker) parked() bool {
	claim := &api.Command{Namespace: namespace, Effects: w.claimCommand(1).Effects}
	machine := w.c.partitions[w.partition].machine
	unseen, _ := machine.HasUnseenBlocked(claim)
	return !unseen && machine.EstimateWork(claim) == 0
}

func needing(version uint32, cmd *api.Command) *api.Command {
	cmd.Step.NeedsVersion = version
	return cmd
}

func announce(name string) *api.Command {
	return &api.Command{Step: &api.Step{Name: name, Kind: api.StepKind_STEP_KIND_CALL, Retry: &api.Retry{Postponed: true}}}
}

func TestABlockedRunBacksOff(t *testing.T) {
	c, w, h := story(t)
	for i := range 3 {
		h.step("0", announce("a")) // That is no progress: the call's own code may be what panics.
		h.block()
		want(t, "reason", c.describe(h.id()).Failure.Message, "a bug")
		c.pass(second << i)
		w.findsNothing()
		c.pass(1)
		h = w.take()
	}
	h.step("0", call("a", "1"))
	want(t, "reason after a step", c.describe(h.id()).Failure, nil)
	h.block()
	c.pass(second + 1)
	w.take().block()
	c.control(h.id(), resume)
	w.take()
}

func TestABlockedRunIsOfferedOnceToEachWorker(t *testing.T) {
	c, w, h := story(t)
	h.block()
	workers := []*worker{w}
	for id := range uint64(10) {
		workers = append(workers, c.deployed(0, 1000+id))
		workers[id+1].take().block()
	}
	workers = append(workers, c.deployed(0, 1000)) // another lease of a worker that has tried
	for _, w := range workers {
		w.findsNothing()
		want(t, "the claim is parked", w.parked(), true)
	}
	c.wantStatus(h.id(), waiting)

	mended := c.deployed(0, 2000)
	want(t, "a new worker's claim is parked", mended.parked(), false)
	mended.take().block()
	c.pass(second + 1) // All of that was one failure.
	w.take().finish("done")
}

func TestABlockedRunIsNotMissedWhileAnotherWorkerTriesIt(t *testing.T) {
	c, w, h := story(t)
	h.block()
	w.begin("second").block()
	old, mended := c.deployed(0, 0), c.deployed(0, 0)
	trial := old.claim(1)[0]
	mended.take().finish("done")
	trial.block()
	want(t, "run", mended.take().id(), h.id())
}

func TestABlockedRunRemembersOnlySoManyWorkers(t *testing.T) {
	c, w, h := story(t)
	h.block()
	trials := 0
	for range 100 {
		for _, trial := range c.deployed(0, 0).claim(1) {
			trial.block()
			trials++
		}
	}
	want(t, "trials", trials, 63)
	c.pass(second + 1)
	w.take()
}

func TestAClaimLooksAtOnlySoManyBlockedRuns(t *testing.T) {
	c, w, h := story(t)
	h.block()
	for i := range 3 * state.StepRows {
		w.begin(fmt.Sprint("r", i)).block()
	}
	w = c.deployed(0, w.lease) // another lease of the same worker
	claims := 0
	for ; !w.parked(); claims++ {
		w.findsNothing()
	}
	want(t, "it took several claims", claims > 1, true)
}

func TestAWorkerThatIsTooOldNeverGetsTheRun(t *testing.T) {
	c := newCluster(t)
	old, canary := c.deployed(1, 0), c.deployed(2, 0)
	h := canary.begin("r")
	h.step("0", call("a", "1"))
	h.handBack()
	h = old.take()
	want(t, "version after a rollback", h.Version, 1)
	h.step("1", yielding(sleep(1)))
	c.pass(2)

	h = canary.take()
	want(t, "answer", h.step("2", needing(2, announce("insure"))).RetryNow, true)
	canary.giveUp()
	for range 20 {
		old.findsNothing() // This blocks it, and the next passes it in the line of blocked runs.
		old.findsNothing()
		want(t, "the claim is parked", old.parked(), true)
		info := c.describe(h.id())
		want(t, "status", info.Status, waiting)
		want(t, "says why", strings.Contains(info.Failure.Message, "version 2"), true)
		c.pass(minute)
	}
	old.findsNothing()
	h = c.deployed(3, 0).take()
	want(t, "the open call's version", h.OpenSteps[0].Version, 2)
	want(t, "its event's", h.step("2", call("insure", "1")).Event.Version, 2)

	c.control(h.id(), terminate)
	c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: 3})
	old.findsNothing()
	c.deployed(2, 0).take().continueAsNew("next")
	old.take()
}

func TestTheVersionRisesOnlyWhenNoCallCanBeUnderWay(t *testing.T) {
	for name, test := range map[string]struct {
		leave func(c *cluster, w *worker, h *held)
		want  uint32
	}{
		"lease ends":  {func(_ *cluster, w *worker, _ *held) { w.giveUp() }, 1},
		"handed back": {func(_ *cluster, _ *worker, h *held) { h.handBack() }, 1},
		"settled":     {func(_ *cluster, _ *worker, h *held) { h.handBackSettled() }, 2},
		"blocked":     {func(_ *cluster, _ *worker, h *held) { h.block() }, 2},
		"lost while blocked": {func(c *cluster, _ *worker, h *held) {
			h.block()
			w := c.deployed(1, 0)
			want(c.t, "calls are opened first", w.take().OpenCallsFirst, true)
			w.giveUp()
		}, 2},
		"lost once it is no longer blocked": {func(c *cluster, _ *worker, h *held) {
			h.block()
			w := c.deployed(1, 0)
			w.take().step("0", call("a", "1"))
			w.giveUp()
		}, 1},
		"waits": {func(c *cluster, _ *worker, h *held) {
			h.step("0", yielding(sleep(1)))
			c.pass(2)
		}, 2},
		"the next holder does nothing": {func(c *cluster, w *worker, _ *held) {
			w.giveUp()
			c.deployed(2, 0).take().handBackSettled()
		}, 1},
		"the next holder writes one branch": {func(c *cluster, w *worker, _ *held) {
			w.giveUp()
			h := c.deployed(2, 0).take()
			h.step("0.0/0", call("a", "1"))
			h.handBackSettled()
		}, 1},
		"the next holder gets further": {func(c *cluster, w *worker, _ *held) {
			w.giveUp()
			h := c.deployed(2, 0).take()
			h.step("0", call("a", "1"))
			h.handBackSettled()
		}, 2},
		"a step's outcome comes after the loss": {func(c *cluster, w *worker, h *held) {
			h.step("0", commit("away", add(in(site, "k"))))
			w.giveUp()
			c.settle()
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w := c.deployed(1, 0)
			test.leave(c, w, w.begin("r"))
			want(t, "version", c.deployed(2, 0).take().Version, test.want)
		})
	}
}

// The lowest stamp in a parallel step answers the questions of all its branches, so none may be forgotten.
func TestAStepThatWasPutOffInABranchKeepsItsStamp(t *testing.T) {
	c := newCluster(t)
	h := c.deployed(1, 0).begin("r")
	h.step("0.0/0", &api.Command{Step: &api.Step{Name: "reserve", Kind: api.StepKind_STEP_KIND_COMMIT, Retry: &api.Retry{Postponed: true, AfterMs: 500}}})
	h.handBackSettled()

	w := c.deployed(2, 0)
	h = w.take() // Its other branch is told no, and begins the old call.
	c.pass(second)
	h.handBack()
	h = w.take()
	want(t, "open steps", len(h.OpenSteps), 1)
	want(t, "the stamp", h.step("0.0/0", commit("reserve")).Event.Version, 1)
}

func TestAStepOnAPathAboveTheRunsVersionIsRefused(t *testing.T) {
	c := newCluster(t)
	c.deployed(1, 0).begin("r").handBack()
	h := c.deployed(2, 0).take()
	c.refused(h.try("0", needing(2, announce("insure"))), api.Code_CODE_INVALID)
}

func TestAnInputHasTheVersionOfTheHolderThatMadeIt(t *testing.T) {
	for _, versions := range [][2]uint32{{2, 1}, {1, 2}} {
		c := newCluster(t)
		lost, maker := c.deployed(versions[0], 0), c.deployed(versions[1], 0)
		lost.begin("r")
		lost.giveUp()
		maker.take().continueAsNew("again")
		want(t, "the input's version", maker.take().GetInputVersion(), versions[1])
	}
}

// An SDK that passes on fields would otherwise take newer code's input for a first one, and drop a part of it.
func TestAllCodeIsToldWhoMadeAnInputAndWhichFieldsWereOnlyPassedOn(t *testing.T) {
	for version := range uint32(3) {
		c := newCluster(t)
		h := c.deployed(1, 0).begin("r")
		c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte("{}")}, PassedOn: []byte("name"), GivenNames: []byte("given")})
		w := c.deployed(version, 0)
		h = w.take()
		for _, a := range []*api.Activation{h.Activation, w.forkOf(h, 0).Activation} {
			want(t, "the input's version", a.GetInputVersion(), 1)
			want(t, "the passed-on fields", string(a.PassedOn), "name")
			want(t, "the given names", string(a.GivenNames), "given")
		}
	}
}
