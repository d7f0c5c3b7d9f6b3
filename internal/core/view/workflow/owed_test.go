package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

// wantOwed checks a run's mark, and the reasons and steps of the letters that have its uid.
func (c *cluster) wantOwed(id, uid, mark, letters string) {
	c.t.Helper()
	var listed []string
	for _, job := range c.lettersAtHome() {
		if u := job.Undelivered; u.Kind == "compensation" && u.Target == id && u.Uid == uid {
			listed = append(listed, u.Reason.Name()+":"+u.Step)
		}
	}
	want(c.t, "the letters", strings.Join(listed, " "), letters)
	want(c.t, "the mark", c.ok(c.ask(&api.DescribeRun{RunId: id, Uid: uid})).GetRun().OwedCompensation.Name(), mark)
}

func TestEachWayToTerminateKeepsARefundThatIsOwed(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(c *cluster, parent, id string){
		"a terminate":          func(c *cluster, _, id string) { c.control(id, terminate) },
		"a parent's terminate": func(c *cluster, parent, _ string) { c.control(parent, terminate) },
		"a bulk terminate": func(c *cluster, _, _ string) {
			c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Failing: true}, Action: api.Bulk_ACTION_TERMINATE})
			c.turns(4)
		},
		"a start that replaces": func(c *cluster, _, id string) {
			c.do(&api.Start{RunId: id, Workflow: flow, IfRunning: api.IdPolicy_ID_POLICY_REPLACE})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, parent := anotherStory(t)
			h := c.startAndTake(parent, "0", in(home, "child"))
			parent.step("1", awaitChild(h.id()))
			uid := c.describe(h.id()).Uid
			h.step("0", call("charge", ""))
			h.step("1", yielding(compensating(retry("refund", minute))))
			end(c, parent.id(), h.id())
			c.settle()
			c.wantOwed(h.id(), uid, "in_doubt", "in_doubt:refund")
			want(t, "letters", len(c.lettersAtHome()), 1)
			history := c.ok(c.ask(&api.History{RunId: h.id(), Uid: uid})).GetHistory()
			want(t, "the history", show(history.Events...), "0:charge 1:refund!terminated")
			want(t, "the steps", history.Run.Steps, 2)
			want(t, "the error", history.Events[1].Failure.Message, "the run was terminated before this step had an outcome; attempt 1 had failed: 503")
		})
	}
}

func (h *held) blockBy(kind api.Failure_Kind) {
	h.c.do(&api.Yield{Hold: h.Hold, Settled: true, Reason: &api.Yield_Blocked{Blocked: &api.Failure{Kind: kind, Message: "a bug"}}})
}

func TestATerminateListsWhatTheRunWasUndoing(t *testing.T) {
	t.Parallel()
	declined := func(name string) *api.Command {
		cmd := call(name, "")
		cmd.Step.Result, cmd.Step.Failure = nil, &api.Failure{Kind: api.Failure_KIND_APPLICATION, Message: "declined"}
		return cmd
	}
	lose := func(h *held) {
		h.step("0.1/0", call("charge", ""))
		h.step("0.0/0", win())
		h.step("0.1/1", win())
	}
	for name, tc := range map[string]struct {
		tell                   func(*cluster, *held)
		mark, letters, history string
	}{
		"going forward": {func(_ *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.step("1", retry("ship", minute))
		}, "", "", "0:charge"},
		"canceled with nothing to undo": {func(c *cluster, h *held) {
			h.step("0", sleep(minute))
			c.control(h.id(), api.Control_ACTION_CANCEL)
		}, "", "", "0:sleep!canceled"},
		"canceled before its code has seen that": {func(c *cluster, h *held) {
			h.step("0", call("charge", ""))
			c.control(h.id(), api.Control_ACTION_CANCEL)
		}, "in_doubt", "in_doubt:", "0:charge"},
		"canceled within a call": {func(c *cluster, h *held) {
			h.step("0", opening("charge"))
			c.control(h.id(), api.Control_ACTION_CANCEL)
		}, "in_doubt", "in_doubt:", ""},
		"between two compensations": {func(_ *cluster, h *held) { h.step("0", refund()) }, "in_doubt", "in_doubt:", "0:refund"},
		"within an attempt": {func(_ *cluster, h *held) {
			h.step("0", compensating(opening("refund")))
		}, "in_doubt", "in_doubt:refund", "0:refund!terminated"},
		"after an attempt whose worker has let go of it": {func(c *cluster, h *held) {
			h.step("0", compensating(retry("refund", second)))
			c.pass(2 * second)
			h.step("0", compensating(opening("refund")))
			h.handBackSettled()
		}, "in_doubt", "in_doubt:refund", "0:refund!terminated"},
		"after such an attempt, and another that has failed": {func(c *cluster, h *held) {
			h.step("0", compensating(opening("refund")))
			h.handBackSettled()
			c.pass(minute)
			c.takeAt(h.id()).step("0", yielding(compensating(retry("refund", minute))))
		}, "in_doubt", "in_doubt:refund", "0:refund!terminated"},
		"with a retry that no worker has taken": {func(c *cluster, h *held) {
			h.step("0", yielding(compensating(retry("refund", second))))
			c.pass(2 * second)
		}, "in_doubt", "in_doubt:refund", "0:refund!terminated"},
		"with such a retry in format 13": {func(c *cluster, h *held) {
			c.at.Format = 13
			h.step("0", yielding(compensating(retry("refund", second))))
		}, "failed", "compensation_failed:refund", "0:refund!terminated"},
		"with a commit that keeps failing": {func(_ *cluster, h *held) {
			h.step("0", compensating(retryingCommit()))
		}, "failed", "compensation_failed:book", "0:book!terminated"},
		"at a step that has failed": {func(_ *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.step("1", declined("ship"))
		}, "in_doubt", "in_doubt:", "0:charge 1:ship!application"},
		"going on from a step that has failed": {func(_ *cluster, h *held) {
			h.step("0", declined("ship"))
			h.step("1", sleep(minute))
		}, "", "", "0:ship!application"},
		"just awake": {func(c *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.step("1", yielding(sleep(second)))
			c.pass(2 * second)
		}, "in_doubt", "in_doubt:", ""},
		"just awake in format 13": {func(c *cluster, h *held) {
			c.at.Format = 13
			h.step("0", call("charge", ""))
			h.step("1", yielding(sleep(second)))
			c.pass(2 * second)
		}, "", "", ""},
		"blocked by a bug, perhaps in its first compensation": {func(_ *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_PANIC)
		}, "in_doubt", "in_doubt:", "0:charge"},
		"blocked by a bug, and then paused": {func(c *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_PANIC)
			c.control(h.id(), pause)
		}, "in_doubt", "in_doubt:", "0:charge"},
		"blocked by a bug, and then resumed": {func(c *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_PANIC)
			c.control(h.id(), pause)
			c.control(h.id(), api.Control_ACTION_RESUME)
		}, "in_doubt", "in_doubt:", "0:charge"},
		"going forward after a bug was mended": {func(c *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_PANIC)
			c.control(h.id(), api.Control_ACTION_RESUME)
			c.worker(home, longLease).take().step("1", opening("ship"))
		}, "", "", "0:charge"},
		"between steps after a bug was mended": {shipAfterABug, "in_doubt", "in_doubt:", "0:charge 1:ship"},
		"between steps after a bug was mended, in format 13": {func(c *cluster, h *held) {
			c.at.Format = 13
			shipAfterABug(c, h)
		}, "", "", "0:charge 1:ship"},
		"blocked by code that does not match, in format 13": {func(c *cluster, h *held) {
			c.at.Format = 13
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_MISMATCH)
		}, "", "", "0:charge"},
		"blocked by a bug with nothing to undo": {func(_ *cluster, h *held) { h.blockBy(api.Failure_KIND_PANIC) }, "", "", ""},
		"blocked by code that does not match": {func(_ *cluster, h *held) {
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_MISMATCH)
		}, "in_doubt", "in_doubt:", "0:charge"},
		"after a failure that its code may have handled": {func(_ *cluster, h *held) {
			h.step("0", declinedRefund())
			h.step("1", compensating(call("transfer", "")))
		}, "in_doubt", "in_doubt:refund", "0:refund!application 1:transfer"},
		"after a failure, and within the next compensation": {func(_ *cluster, h *held) {
			h.step("0", declinedRefund())
			h.step("1", compensating(retry("release", minute)))
		}, "in_doubt", "in_doubt:release in_doubt:refund", "0:refund!application 1:release!terminated"},
		"in parallel branches": {func(_ *cluster, h *held) {
			h.step("0.0/0", compensating(opening("release")))
			h.step("0.1/0", compensating(retryingCommit()))
		}, "failed", "compensation_failed:book", "0.0/0:release!terminated 0.1/0:book!terminated"},
		"waiting for its children": {func(c *cluster, h *held) {
			c.startAndTake(h, "0", in(home, "child"))
			h.step("1", refund())
		}, "failed", "compensation_failed:", ""},
		"out in another partition": {func(_ *cluster, h *held) {
			h.step("0", compensating(commit("refund", add(in(third, "refunds")))))
		}, "in_doubt", "in_doubt:refund", ""},
		"a loser that has yet to compensate": {func(_ *cluster, h *held) { lose(h) }, "in_doubt", "in_doubt:", ""},
		"a loser that is compensating": {func(_ *cluster, h *held) {
			lose(h)
			h.step("0.1/2", compensating(retry("refund", minute)))
		}, "in_doubt", "in_doubt:refund", ""},
		"a loser that has compensated": {func(_ *cluster, h *held) {
			lose(h)
			h.step("0.1/2", refund())
			h.step("0", join())
			h.step("1", sleep(minute))
		}, "", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := anotherStory(t)
			tc.tell(c, h)
			c.control(h.id(), terminate)
			c.settle()
			c.wantOwed(h.id(), c.describe(h.id()).Uid, tc.mark, tc.letters)
			if tc.history != "" {
				c.wantHistory(h.id(), tc.history)
			}
		})
	}
}

func shipAfterABug(c *cluster, h *held) {
	h.step("0", call("charge", ""))
	h.blockBy(api.Failure_KIND_PANIC)
	c.control(h.id(), api.Control_ACTION_RESUME)
	c.worker(home, longLease).take().step("1", call("ship", ""))
}

func TestATerminateSaysNothingOfABugThatWasMended(t *testing.T) {
	c, _, h := story(t)
	shipAfterABug(c, h)
	c.control(h.id(), terminate)
	want(t, "the letter speaks of a bug", strings.Contains(c.undelivered()[0].LastError, "a bug"), false)
}

func TestACompensatingCallThatRanOutOfTimeIsInDoubt(t *testing.T) {
	t.Parallel()
	late := func(cmd *api.Command) *api.Command {
		cmd.Step.Result, cmd.Step.Failure = nil, &api.Failure{Message: "too long", Causes: []*api.Cause{{Code: api.DeadlineExceededCode}}}
		return cmd
	}
	for name, tc := range map[string]struct {
		format        uint32
		steps         []*api.Command
		mark, letters string
	}{
		"alone":                  {13, []*api.Command{late(compensating(call("release", "")))}, "in_doubt", "in_doubt:release"},
		"beside a refusal":       {13, []*api.Command{declinedRefund(), late(compensating(call("release", "")))}, "failed", "compensation_failed: in_doubt:release"},
		"a step that is no undo": {13, []*api.Command{late(call("charge", "")), declinedRefund()}, "failed", "compensation_failed:"},
		"a commit":               {13, []*api.Command{late(compensating(commit("release")))}, "failed", "compensation_failed:"},
		"in format 12":           {12, []*api.Command{late(compensating(call("release", "")))}, "failed", "compensation_failed:"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.at.Format = tc.format
			h := c.worker(home, longLease).begin("run")
			for i, step := range tc.steps {
				h.step(fmt.Sprint(i), step)
			}
			c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: "boom\ncompensation: too long"}}})
			uid := ""
			if tc.format == 13 {
				uid = c.describe(h.id()).Uid
			}
			c.wantOwed(h.id(), uid, tc.mark, tc.letters)
		})
	}
}

func TestAForkAnswersOnlyForTheWorkThatItCopies(t *testing.T) {
	t.Parallel()
	for from, letters := range map[uint32]string{1: "in_doubt:", 2: ""} {
		c, _, h := anotherStory(t)
		h.step("0", call("reserve", ""))
		h.step("1", call("charge", ""))
		c.control(h.id(), api.Control_ACTION_CANCEL)
		c.control(h.id(), api.Control_ACTION_PAUSE)
		c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "fork"), FromStep: from})
		c.wantOwed(h.id(), c.describe(h.id()).Uid, strings.TrimSuffix(letters, ":"), letters)
	}
}

func TestRunsThatOweACompensationAreFoundWhateverTheirStatus(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	w := c.worker(home, longLease)
	for name, why := range map[string]string{"clean": "no longer wanted", "owing": "no longer wanted\ncompensation: declined"} {
		c.do(&api.Finish{Hold: w.begin(name).Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Kind: api.Failure_KIND_CANCELED, Message: why}}})
	}
	c.pass(second)
	h := w.begin("raced")
	h.step("0.0/0", win())
	h.step("0.1/0", win())
	h.step("0.1/1", declinedRefund())
	h.step("0", join())
	h.continueAsNew("")
	c.wantFound(&api.ListRuns{OwesCompensation: true}, "raced owing")
	c.wantFound(&api.ListRuns{OwesCompensation: true, Unfinished: true}, "raced")
	w.take().finish("")
	c.wantFound(&api.ListRuns{OwesCompensation: true, IdPrefix: in(home, "")}, "raced owing")
	c.wantFound(&api.ListRuns{OwesCompensation: true, Status: completed}, "raced")
	c.wantOwed(h.id(), c.describe(h.id()).Uid, "in_doubt", "in_doubt:refund")

	old := c.describe(in(home, "owing"))
	c.do(&api.Start{RunId: old.RunId, Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE_IF_FAILED})
	c.wantOwed(old.RunId, old.Uid, "failed", "compensation_failed:")
	c.wantOwed(old.RunId, c.describe(old.RunId).Uid, "", "")
	c.wantFound(&api.ListRuns{OwesCompensation: true}, "raced")
}

func TestAnUndeliveredMessageHasTheUIDOfItsRun(t *testing.T) {
	c, w, h := story(t)
	id, names := h.id(), map[string]string{c.describe(h.id()).Uid: "first"}
	c.signal(id, "read", "")
	c.signal(id, "unread", "")
	h.step("0", signalOr("read", minute))
	c.do(&api.Start{RunId: id, Workflow: flow, Input: []byte("other"), IfRunning: api.IdPolicy_ID_POLICY_REPLACE})
	names[c.describe(id).Uid] = "second"
	c.pass(second)
	w.take().finish("")
	w.begin("sender").step("0", sending(commit("send"), &api.Signal{RunId: id, Name: "late"}, &api.Start{RunId: id, Workflow: flow, Input: []byte("third")}))
	c.settle()
	var listed []string
	for _, job := range c.lettersAtHome() {
		listed = append(listed, fmt.Sprint(job.Undelivered.Reason.Name(), ":", names[job.Undelivered.Uid]))
	}
	want(t, "the letters", strings.Join(listed, " "), "in_doubt:first unread:first run_ended:second id_taken:second")
}

func TestABulkActionThatNamesRunsTakesNoOther(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var uids []string
	for _, name := range []string{"named", "replaced", "other"} {
		uids = append(uids, c.do(&api.Start{RunId: in(home, name), Workflow: flow}).GetStart().Uid)
	}
	c.do(&api.Start{RunId: in(home, "replaced"), Workflow: flow, IfRunning: api.IdPolicy_ID_POLICY_REPLACE})
	c.do(&api.Bulk{Id: "b", Filter: &api.ListRuns{Workflow: flow}, Action: api.Bulk_ACTION_PAUSE, Uids: uids[:2]})
	c.turns(5)
	want(t, "the action", c.bulk("b"), "completed 1+0")
	c.wantFound(&api.ListRuns{Status: api.RunStatus_RUN_STATUS_PAUSED}, "named")
}

func TestABugFromBeforeTheRaiseOutlastsAPauseAndAResume(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.at.Format = 12
	h := c.worker(home, longLease).begin("run")
	h.step("0", call("charge", ""))
	h.blockBy(api.Failure_KIND_PANIC)
	c.at.Format = 13
	for _, action := range []api.Control_Action{api.Control_ACTION_PAUSE, api.Control_ACTION_RESUME, api.Control_ACTION_TERMINATE} {
		c.control(h.id(), action)
	}
	c.wantOwed(h.id(), c.describe(h.id()).Uid, "in_doubt", "in_doubt:")
}

func TestFormat12ListsAndMarksAsItsReleaseDid(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.at.Format = 12
	w := c.worker(home, longLease)
	h, failed := w.begin("run"), w.begin("failed")
	h.step("0", declinedRefund())
	h.step("1", compensating(retry("release", minute)))
	c.control(h.id(), terminate)
	c.wantHistory(h.id(), "0:refund!application")
	c.wantOwed(h.id(), "", "", "compensation_failed:")

	c.do(&api.Finish{Hold: failed.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: "boom\ncompensation: declined"}}})
	c.wantOwed(failed.id(), "", "failed", "compensation_failed:") // A query reads this mark from the error.
}

// The code has failed after its charge, and its first compensation is on its way when the terminate comes.
func TestATerminateJustAfterAFailureListsTheRefund(t *testing.T) {
	c, _, h := story(t)
	h.step("0", call("charge", ""))
	c.control(h.id(), terminate)
	c.refused(h.try("1", refund()), api.Code_CODE_LEASE_LOST)
	c.wantOwed(h.id(), c.describe(h.id()).Uid, "in_doubt", "in_doubt:")
}

// The worker goes on from the site's answer, so its code may fail before home has heard of the step.
func TestATerminateJustAfterAStepElsewhereListsTheRefund(t *testing.T) {
	t.Parallel()
	charge := func(h *held, place string) { h.step(place, commit("charge", add(in(site, "charges")))) }
	refused := func(h *held, place string) {
		cmd := commit("charge", add(in(site, "charges")))
		cmd.Conditions = []*api.Condition{(&api.KeyValue{Key: in(site, "charges"), Version: 7}).Unchanged()}
		h.step(place, cmd)
	}
	for name, tc := range map[string]struct {
		tell func(*cluster, *held)
		mark string
	}{
		"its first step": {func(_ *cluster, h *held) { charge(h, "0") }, "in_doubt"},
		"its last before it continues as new": {func(_ *cluster, h *held) {
			charge(h, "0")
			h.continueAsNew("")
		}, "in_doubt"},
		"in two branches": {func(_ *cluster, h *held) {
			charge(h, "0.0/0")
			charge(h, "0.1/0")
		}, "in_doubt"},
		"beside a branch that waits": {func(_ *cluster, h *held) {
			h.step("0.0/0", sleep(minute))
			charge(h, "0.1/0")
		}, ""},
		"a refusal that home has, after a charge": {func(c *cluster, h *held) {
			charge(h, "0")
			c.settle()
			refused(h, "1")
			c.settle()
		}, "in_doubt"},
		"a refusal that waits for the next holder": {func(c *cluster, h *held) {
			charge(h, "0")
			c.settle()
			h.step("1", commit("signal", &api.Signal{RunId: in(site, "nobody"), Name: "s"}))
			c.settle()
			c.ok(h.handBack())
			c.takeAt(h.id())
		}, "in_doubt"},
		"a first step that is refused": {func(_ *cluster, h *held) { refused(h, "0") }, ""},
		"in format 13": {func(c *cluster, h *held) {
			c.at.Format = 13
			charge(h, "0")
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := anotherStory(t)
			tc.tell(c, h)
			c.carry(home, site)
			c.control(h.id(), terminate)
			c.settle()
			c.pass(minute)
			c.settle()
			c.wantStatus(h.id(), api.RunStatus_RUN_STATUS_TERMINATED)
			c.wantOwed(h.id(), c.describe(h.id()).Uid, tc.mark, map[string]string{"in_doubt": "in_doubt:"}[tc.mark])
		})
	}
}

func TestATerminateListsAStepWhoseOutcomeARecoveryHasLost(t *testing.T) {
	c, _, h := story(t)
	h.step("0", commit("charge", add(in(site, "charges"))))
	c.control(h.id(), terminate)
	recoverHome := c.survivor(home)
	c.settle()
	recoverHome()
	c.settle()
	c.outlastStrayCalls()
	c.wantHistory(h.id(), "nothing")
	c.wantOwed(h.id(), c.describe(h.id()).Uid, "in_doubt", "in_doubt:")
}

func TestATerminateBetweenStepsCopiesNoLargeInput(t *testing.T) {
	for bytes, copied := range map[int]int{100: 100, 100_000: 0} {
		c, id := newCluster(t), in(home, "run")
		c.do(&api.Start{RunId: id, Workflow: flow, Input: make([]byte, bytes)})
		c.takeAt(id).step("0", call("charge", ""))
		c.control(id, terminate)
		c.wantOwed(id, c.describe(id).Uid, "in_doubt", "in_doubt:")
		want(t, "the bytes in its letter", len(c.lettersAtHome()[0].Payload), copied)
	}
}

func TestATerminateBetweenStepsListsCompensationsThatAContinueHasDropped(t *testing.T) {
	for dropped, letters := range map[bool]int{true: 1, false: 0} {
		c, w, h := anotherStory(t)
		c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte("second")}, HasCompensations: dropped})
		c.control(w.take().id(), terminate)
		want(t, "its letters", len(c.lettersAtHome()), letters)
		want(t, "it is in doubt", c.describe(h.id()).OwedCompensation == api.OwedCompensation_OWED_COMPENSATION_IN_DOUBT, dropped)
	}
}
