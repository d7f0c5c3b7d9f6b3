package workflow_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func TestStartIsIdempotentUntilRetentionIsOver(t *testing.T) {
	c, w, h := story(t)
	again := &api.Start{RunId: h.id(), Workflow: flow, Input: h.Input}
	want(t, "created", c.do(again).GetStart().Created, false)
	h.finish("")
	want(t, "created", c.do(again).GetStart().Created, false)
	w.findsNothing()
	c.pass(retention + 1)
	want(t, "created", c.do(again).GetStart().Created, true)
	want(t, "same incarnation", bytes.Equal(c.worker(home, longLease).take().Incarnation, h.Incarnation), false)
}

func TestLogTimeThatCatchesUpRemovesNoRunAndNoSignal(t *testing.T) {
	c, _, h := story(t)
	c.at.Ceiling = c.at.Now + 2*retention
	h.finish("")
	early := &api.Signal{RunId: in(home, "later"), Name: "go", Key: "once", BeforeStart: true}
	c.do(early)
	c.at.Now = c.at.Ceiling
	for _, pass := range []int64{retention, 1} {
		c.pass(pass)
		want(t, "created", c.do(&api.Start{RunId: h.id(), Workflow: flow, Input: h.Input}).GetStart().Created, pass == 1)
		want(t, "accepted", c.do(early).GetSignal().Accepted, pass == 1)
	}
}

func TestTheIncarnationDoesNotDependOnTheLog(t *testing.T) {
	incarnations := func(busy bool) string {
		c := newCluster(t)
		c.do(&api.Push{Queue: jobs, RunId: in(home, "b1")})
		if busy {
			c.do(add(in(home, "n")))
			c.pass(second)
		}
		h := c.worker(home, longLease).take()
		h.step("0", child(in(site, "b2")))
		c.settle()
		return fmt.Sprintf("%x %x", h.Incarnation, c.worker(site, longLease).take().Incarnation)
	}
	want(t, "incarnations", incarnations(true), incarnations(false))
}

func TestADelayedStart(t *testing.T) {
	c, w, _ := story(t)
	id := in(home, "later")
	c.do(&api.Start{RunId: id, Workflow: flow, DelayMs: minute})
	c.signal(id, "s", "")
	c.control(id, resume)
	c.pass(minute)
	w.findsNothing()
	c.pass(1)
	want(t, "run", w.take().id(), id)
}

func TestCancelStopsAllButCompensationsAndFacts(t *testing.T) {
	c, w, h := story(t)
	key := in(home, "n")
	h.step("0.0/0", retry("backing off", minute))
	h.step("0.1/0", retry("under way", 0))
	h.step("0.2/0", compensating(sleep(second)))
	c.pass(1)
	c.control(h.id(), cancel)
	h.step("0.1/0", call("under way", "charged"))
	c.pass(second)
	h.step("0", join())
	for i, cmd := range []*api.Command{commit("commit", add(key)), sleep(1), child(in(home, "b2")), retry("retry", 1), compensating(commit("undo", add(key)))} {
		h.step(fmt.Sprint(i+1), cmd)
	}
	c.wantHistory(h.id(), "0.0/0:backing off!canceled 0.1/0:under way=charged 0.2/0:sleep!timeout 0:join "+
		"1:commit!canceled 2:sleep!canceled 3:child!canceled 4:retry!canceled 5:undo")
	want(t, "key", c.value(key), "1")

	h.continueAsNew("")
	h = w.take()
	want(t, "the cancel outlives continuing as new", h.CancelRequested, true)
	c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Kind: api.Failure_KIND_CANCELED}}})
	c.wantStatus(h.id(), canceled)
	c.control(h.id(), cancel)
	c.refused(c.tryEffect(&api.Control{RunId: h.id(), Action: pause}), api.Code_CODE_WRONG_STATUS)
}

func TestAPausedRunsWaitsStillEnd(t *testing.T) {
	c, w, h := story(t)
	h.step("0", signalOr("s", minute))
	_, topic := c.query(&api.AwaitStep{Hold: h.Hold, Place: place("0")})
	c.control(h.id(), pause)
	want(t, "the holder hears of it", c.wasWoken(topic), true)
	c.signal(h.id(), "s", "x")
	c.wantHistory(h.id(), "0:s=x")
	w.findsNothing()
	c.ok(h.handBack())
	w.findsNothing()
	c.control(h.id(), cancel)
	want(t, "a cancel resumes it", w.take().CancelRequested, true)
}

func TestAResumedRunIsFreedByTheEndOfItsFormerLease(t *testing.T) {
	c, w, h := story(t)
	other := c.worker(home, longLease)
	c.control(h.id(), pause)
	c.control(h.id(), resume)
	c.refused(h.try("0", call("a", "1")), api.Code_CODE_LEASE_LOST)
	other.findsNothing()
	w.giveUp()
	other.take().step("0", call("a", "1"))
}

func TestAReadyRunLeavesTheLineWhenItIsStopped(t *testing.T) {
	c, w, _ := story(t)
	for _, action := range []api.Control_Action{pause, terminate} {
		id := in(home, action.String())
		c.do(&api.Start{RunId: id, Workflow: flow})
		c.control(id, action)
		c.control(id, action)
		w.findsNothing()
	}
}

func TestFork(t *testing.T) {
	c, w, h := story(t)
	fork := func(name string, from uint32) *api.Reply {
		return c.tryEffect(&api.Fork{RunId: h.id(), NewRunId: in(home, name), FromStep: from})
	}
	h.step("0.0/0", call("a", "1"))
	h.step("0", join())
	h.step("1.0/0", call("b", "2"))
	c.refused(fork("f", 1), api.Code_CODE_WRONG_STATUS)
	c.control(h.id(), pause)
	c.refused(fork("f", 2), api.Code_CODE_INVALID)
	c.refused(fork("b1", 1), api.Code_CODE_ALREADY_EXISTS)
	c.ok(fork("f", 1))
	f := w.take()
	want(t, "history", show(f.History...), "0.0/0:a=1 0:join")
	want(t, "input", string(f.Input), "order")
	want(t, "same incarnation", bytes.Equal(f.Incarnation, h.Incarnation), false)
	f.step("1.0/0", call("b", "3"))

	h = f
	h.step("1", join())
	c.outlastStrayCalls()
	h.step("2", compensating(call("undo", "")))
	h.finish("")
	c.refused(fork("copies the compensation", 3), api.Code_CODE_WRONG_STATUS)
	c.refused(fork("copies what it undid", 1), api.Code_CODE_WRONG_STATUS)
	c.ok(fork("afresh", 0))
	want(t, "history", show(w.take().History...), "nothing")
}

func TestListRuns(t *testing.T) {
	c, w, _ := story(t)
	begin := func(name string) *held {
		c.pass(second)
		return w.begin(name)
	}
	begin("done").finish("")
	c.control(begin("paused").id(), pause)
	begin("retrying").step("0", yielding(retry("charge", minute)))
	c.do(&api.Finish{Hold: begin("failed").Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{}}})
	c.pass(second)
	c.do(&api.Start{RunId: in(home, "other"), Workflow: "unserved"})

	list := func(q *api.ListRuns) string {
		var names []string
		for q.Limit = 2; ; {
			result := c.ok(c.ask(q)).GetListRuns()
			for _, run := range result.Runs {
				names = append(names, strings.TrimPrefix(run.RunId, in(home, "")))
			}
			q.Page = result.NextPage
			if len(q.Page) == 0 {
				return strings.Join(names, " ")
			}
		}
	}
	want(t, "all", list(&api.ListRuns{}), "other failed retrying paused done b1")
	want(t, "by workflow", list(&api.ListRuns{Workflow: "unserved"}), "other")
	want(t, "ended, by workflow", list(&api.ListRuns{Workflow: flow, Status: completed}), "done")
	want(t, "running, by time", list(&api.ListRuns{Status: running, CreatedAfterMs: dawn + second}), "")
	want(t, "by id", list(&api.ListRuns{IdContains: "ed"}), "failed paused")
	want(t, "by time", list(&api.ListRuns{CreatedAfterMs: dawn + second, CreatedBeforeMs: dawn + 4*second}), "retrying paused")
	want(t, "failing", list(&api.ListRuns{Failing: true}), "retrying")
	for status, names := range map[api.RunStatus]string{paused: "paused", failed: "failed", completed: "done", running: "b1", ready: "other"} {
		want(t, status.String(), list(&api.ListRuns{Status: status}), names)
	}
	want(t, "worker", c.describe(in(home, "b1")).Worker, "w")
	want(t, "served", c.describe(in(home, "b1")).Served, true)
	want(t, "served", c.describe(in(home, "other")).Served, false)
}

func TestRareRunsAreFoundInOneCallAmongMany(t *testing.T) {
	c, w, h := story(t)
	c.control(h.id(), pause)
	w.begin("held")
	c.pass(1)
	for i := range 9 * api.MaxPage { // more than one answer passes over
		c.do(&api.Start{RunId: in(home, fmt.Sprint(i)), Workflow: flow})
	}
	want(t, "paused runs", len(c.ask(&api.ListRuns{Status: paused}).GetListRuns().Runs), 1)
	want(t, "running runs", len(c.ask(&api.ListRuns{Status: running}).GetListRuns().Runs), 1)
	want(t, "ready runs", len(c.ask(&api.ListRuns{Status: ready}).GetListRuns().Runs), api.DefaultPage)
	want(t, "completed runs, and a next page", c.ask(&api.ListRuns{Status: completed}).GetListRuns().SizeVT(), 0)
	none := c.ask(&api.ListRuns{IdContains: "none"}).GetListRuns()
	want(t, "a search of the rest stops early", len(none.Runs) == 0 && len(none.NextPage) > 0, true)
}

func TestARunIsFoundWhateverBecameOfOthersFromItsSecond(t *testing.T) {
	c := newCluster(t)
	w := c.worker(home, longLease)
	found := func(status api.RunStatus) int { return len(c.ask(&api.ListRuns{Status: status}).GetListRuns().Runs) }
	w.begin("gone before the others").finish("")
	c.pass(1)
	c.control(w.begin("stays").id(), pause)
	want(t, "completed", found(completed), 1)
	c.pass(1)
	w.begin("last").finish("")
	want(t, "completed", found(completed), 2)
	want(t, "paused", found(paused), 1)
}

func TestSchedules(t *testing.T) {
	c := newCluster(t)
	name := in(home, "report")
	set := func(cron string) *api.Reply {
		return c.tryEffect(&api.Schedule{Name: name, Cron: cron, Workflow: flow, Input: []byte("daily")})
	}
	for _, bad := range []string{"soon", "TZ=Europe/Oslo 0 * * * *", "CRON_TZ=", "0 0 30 2 *"} {
		c.refused(set(bad), api.Code_CODE_INVALID)
	}
	c.ok(set("*/5 * * * *"))
	w := c.worker(home, longLease)
	c.pass(5*minute - 1)
	w.findsNothing()
	c.advance(1)
	c.ok(set("*/5 * * * *"))
	h := w.take()
	want(t, "run", h.id(), name+"@2027-01-04T00:05:00Z")
	want(t, "input", string(h.Input), "daily")

	c.pass(31 * minute)
	for _, missed := range []string{"10", "15", "20", "25", "30", "35"} {
		want(t, "a start after an outage", w.claim(1)[0].id(), name+"@2027-01-04T00:"+missed+":00Z")
	}
	want(t, "next", c.ask(&api.ListSchedules{}).GetListSchedules().Schedules[0].NextAtMs, dawn+40*minute)
	want(t, "schedules after it", len(c.ask(&api.ListSchedules{After: name}).GetListSchedules().Schedules), 0)
	c.ok(set(""))
	c.pass(10 * minute)
	w.findsNothing()
}

func TestOnlyOneRunCanCompensateAStep(t *testing.T) {
	c, w, h := story(t)
	fork := func(source, name string, from uint32) *api.Reply {
		return c.tryEffect(&api.Fork{RunId: source, NewRunId: in(home, name), FromStep: from})
	}
	h.step("0", call("charge", "paid"))
	c.control(h.id(), pause)
	c.ok(fork(h.id(), "shares nothing", 0))
	w.take().finish("")
	want(t, "the source", c.describe(h.id()).Status, api.RunStatus_RUN_STATUS_PAUSED)

	c.ok(fork(h.id(), "heir", 1))
	want(t, "the source", c.describe(h.id()).Status, api.RunStatus_RUN_STATUS_TERMINATED)
	c.refused(fork(h.id(), "rival", 1), api.Code_CODE_WRONG_STATUS)

	c.control(in(home, "heir"), pause)
	c.ok(fork(in(home, "heir"), "next heir", 1))
	// A refund that timed out may have been paid, though no history shows it.
	h = w.take()
	h.step("1", compensating(retry("refund", minute)))
	c.control(h.id(), api.Control_ACTION_TERMINATE)
	c.refused(fork(h.id(), "refunds again", 1), api.Code_CODE_WRONG_STATUS)
}

func TestAWorkerIsToldSinceWhenARunHasBeenDue(t *testing.T) {
	c := newCluster(t)
	c.do(&api.Start{RunId: in(home, "r"), Workflow: flow, DelayMs: minute})
	c.pass(minute + second)
	w := c.worker(home, longLease)
	h := w.take()
	want(t, "seconds from its creation, after a delayed start", (h.DueSinceMs-h.CreatedAtMs)/second, 60)
	h.continueAsNew("")
	want(t, "after a continue-as-new", w.take().DueSinceMs, c.at.Now)
}

func TestACancelTakesBackAContinueAsNewThatWouldDropCompensations(t *testing.T) {
	again := func(h *held) *api.Finish {
		return &api.Finish{Hold: h.Hold, Outcome: &api.Finish_ContinueAsNew{ContinueAsNew: []byte("next")}, HasCompensations: true}
	}
	for name, race := range map[string]func(*cluster, *held){
		"after the last step": func(c *cluster, h *held) {
			h.step("0", call("last", ""))
			c.control(h.id(), cancel)
			c.do(again(h))
		},
		"during the last call": func(c *cluster, h *held) {
			c.control(h.id(), cancel)
			last := call("last", "")
			last.Step.Finish = again(h)
			want(c.t, "yielded", h.step("0", last).Yielded, true)
		},
		"while the last step is on its way home": func(c *cluster, h *held) {
			h.step("0", commit("last", add(in(site, "n"))))
			c.do(again(h))
			c.control(h.id(), cancel)
			c.settle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, w, h := story(t)
			race(c, h)
			h = w.take()
			want(t, "the next activation", fmt.Sprint(string(h.Input), " ", show(h.History...), " ", h.CancelRequested), "order 0:last true")
		})
	}
	t.Run("a later cancel is for the next generation", func(t *testing.T) {
		c, w, h := story(t)
		c.do(again(h))
		c.control(h.id(), cancel)
		want(t, "input", string(w.take().Input), "next")
	})
}
