package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// withAndWithoutAStepOut tells a story twice. Whether the old run has a step out must make no difference to anybody.
func withAndWithoutAStepOut(t *testing.T, name string, tell func(c *cluster, w *worker, old *held)) {
	for _, out := range []bool{false, true} {
		t.Run(fmt.Sprint(name, ", a step is out: ", out), func(t *testing.T) {
			c, w, old := story(t)
			if out {
				old.step("0", commit("remote", add(in(site, "n"))))
			}
			tell(c, w, old)
			c.settle()
			for _, run := range c.ask(&api.ListRuns{}).GetListRuns().GetRuns() {
				c.tryEffect(&api.Control{RunId: run.RunId, Action: terminate})
			}
			c.outlastStrayCalls()
			c.pass(retention + 1)
			c.wantNoRows()
		})
	}
}

func replacing(id, input string) *api.Start {
	return &api.Start{RunId: id, Workflow: flow, Input: []byte(input), IfRunning: replace}
}

func replacingChild(id string) *api.Command {
	cmd := child(id)
	cmd.Step.Sent[0].GetStart().IfRunning = replace
	return cmd
}

func TestAStartKeepsToItsPolicyWhileTheLastRunHasAStepOut(t *testing.T) {
	withAndWithoutAStepOut(t, "after a terminate", func(c *cluster, w *worker, old *held) {
		c.control(old.id(), terminate)
		want(c.t, "a start that replaces only a live run", c.start(replacing(old.id(), "new")), "already_exists")
		want(c.t, "start", c.start(&api.Start{RunId: old.id(), Workflow: flow, Input: old.Input, IfEnded: replaceIfFailed}), "created")
		want(c.t, "a repeat", c.start(&api.Start{RunId: old.id(), Workflow: flow, Input: old.Input, IfEnded: replace}), "existing")
		want(c.t, "using it", c.start(&api.Start{RunId: old.id(), Workflow: flow, IfRunning: useExisting}), "existing")
		c.settle()
		w.take()
	})
	withAndWithoutAStepOut(t, "replaced twice", func(c *cluster, w *worker, old *held) {
		id, parent := old.id(), w.begin("parent")
		start := replacingChild(id)
		start.Step.Sent[0].GetStart().Input = []byte(largest)
		parent.step("0", start)
		parent.step("1", awaitChild(id))
		want(c.t, "a signal", c.send(keyed(id, "lost")), "accepted")
		want(c.t, "a signal with a start", c.send(withStart(id, "kept")), "accepted")
		awaiting := &api.DescribeRun{RunId: id}
		_, topic := c.query(awaiting)
		want(c.t, "the second", c.do(replacing(id, "newest")).GetStart().Created, true)
		want(c.t, "woken", c.wasWoken(topic), true)
		want(c.t, "the first", c.ask(awaiting).GetRun().Status, terminated)
		c.wantHistory(parent.id(), "0:child 1:await!terminated")
		c.wantUndelivered("unread:signal=lost")
		c.settle()
		next := w.take()
		want(c.t, "input and signal", string(next.Input)+" "+next.read("0"), "newest kept")
		want(c.t, "previous", c.describe(id).PreviousUid, awaiting.Uid)
	})
	withAndWithoutAStepOut(t, "a signal with the start of another workflow", func(c *cluster, _ *worker, old *held) {
		c.do(&api.Start{RunId: old.id(), Workflow: "other", IfRunning: replace})
		signal := withStart(old.id(), "a")
		want(c.t, "for the old run's workflow", c.send(signal), "already_exists")
		signal.Start.Workflow = "other"
		want(c.t, "for the new run's", c.send(signal), "accepted")
	})
}

func TestARunCanBeControlledWhileItWaitsForTheOneThatItReplaces(t *testing.T) {
	withAndWithoutAStepOut(t, "cancel", func(c *cluster, w *worker, old *held) {
		start := replacing(old.id(), "new")
		start.DelayMs = minute
		c.do(start)
		c.control(old.id(), cancel)
		c.settle()
		want(c.t, "canceled", w.take().CancelRequested, true)
	})
	withAndWithoutAStepOut(t, "pause", func(c *cluster, w *worker, old *held) {
		c.do(replacing(old.id(), "new"))
		c.control(old.id(), pause)
		c.wantStatus(old.id(), paused)
		c.settle()
		w.findsNothing()
		c.control(old.id(), resume)
		w.take()
	})
	withAndWithoutAStepOut(t, "terminate", func(c *cluster, w *worker, old *held) {
		letters := "unread:signal=a"
		if len(c.describe(old.id()).OpenSteps) > 0 { // It goes on to apply.
			letters += " in_doubt:compensation=order"
		}
		uid := c.do(replacing(old.id(), "new")).GetStart().Uid
		c.send(withStart(old.id(), "a"))
		c.control(old.id(), terminate)
		want(c.t, "a later signal", c.send(keyed(old.id(), "b")), "run_ended")
		c.settle()
		w.findsNothing()
		c.wantStatus(old.id(), terminated)
		want(c.t, "uid", c.describe(old.id()).Uid, uid)
		c.wantUndelivered(letters)
	})
	withAndWithoutAStepOut(t, "terminate, and start again", func(c *cluster, w *worker, old *held) {
		c.do(replacing(old.id(), "new"))
		c.control(old.id(), terminate)
		want(c.t, "start", c.start(&api.Start{RunId: old.id(), Workflow: flow, Input: []byte("again"), IfEnded: replace}), "created")
		c.settle()
		want(c.t, "input", string(w.take().Input), "again")
	})
}

func TestAChildThatWaitsForItsIDCanBeCanceledAndFollowed(t *testing.T) {
	withAndWithoutAStepOut(t, "by its parent", func(c *cluster, w *worker, old *held) {
		parent := w.begin("parent")
		parent.step("0", replacingChild(old.id()))
		parent.step("1", awaitChild(old.id()))
		c.control(parent.id(), cancel)
		c.settle()
		want(c.t, "canceled", w.take().CancelRequested, true)
	})
	withAndWithoutAStepOut(t, "by its parent's fork", func(c *cluster, w *worker, old *held) {
		parent, fork := w.begin("parent"), in(home, "fork")
		parent.step("0", replacingChild(old.id()))
		c.control(parent.id(), pause)
		c.do(&api.Fork{RunId: parent.id(), NewRunId: fork, FromStep: 1})
		runs := map[string]*held{}
		claim := func() {
			for _, h := range w.claim(10) {
				runs[h.id()] = h
			}
		}
		claim()
		runs[fork].step("1", awaitChild(old.id()))
		c.settle()
		claim()
		runs[old.id()].finish("done")
		c.wantHistory(fork, "0:child 1:await=done")
	})
}

func TestTheRunThatASignalStartsIsAtOnceTheLatest(t *testing.T) {
	withAndWithoutAStepOut(t, "terminated twice", func(c *cluster, w *worker, old *held) {
		id := old.id()
		for _, key := range []string{"a", "b"} {
			c.control(id, terminate)
			want(c.t, "a signal with a start", c.send(withStart(id, key)), "started")
			want(c.t, "a plain one", c.send(keyed(id, key+"2")), "accepted")
		}
		c.control(id, terminate)
		c.settle()
		c.wantStatus(id, terminated)
		w.findsNothing()
	})
	withAndWithoutAStepOut(t, "it starts no second run", func(c *cluster, w *worker, old *held) {
		c.control(old.id(), terminate)
		c.send(withStart(old.id(), "a"))
		c.settle()
		w.take().finish("")
		w.findsNothing()
	})
}

func TestSearchesHaveARunFromItsStart(t *testing.T) {
	withAndWithoutAStepOut(t, "a bulk cancel", func(c *cluster, _ *worker, old *held) {
		start, acme := replacing(old.id(), "new"), &api.ListRuns{Tags: tags("shipper=acme")}
		start.Tags = acme.Tags
		c.pass(2 * second)
		c.do(start)
		c.wantFound(acme, "b1")
		created := c.describe(old.id()).CreatedAtMs
		c.do(&api.Bulk{Id: "b", Filter: acme, Action: api.Bulk_ACTION_CANCEL})
		c.pass(10)
		c.pass(10)
		c.wantFate(old.id(), "cancel")
		c.wantFound(&api.ListRuns{}, "b1")
		want(c.t, "its time of creation", c.describe(old.id()).CreatedAtMs, created)
		c.turns(5)
		c.pass(61 * second)
	})
	withAndWithoutAStepOut(t, "ended before it began", func(c *cluster, w *worker, old *held) {
		w.begin("earlier")
		c.pass(10)
		c.do(replacing(old.id(), "new"))
		c.control(old.id(), terminate)
		c.settle()
		c.wantFound(&api.ListRuns{Status: terminated}, "b1")
	})
}

func TestATerminationPassesThroughAChildWhoseEndWaitsForAStep(t *testing.T) {
	c, _, parent := story(t)
	kid := c.startAndTake(parent, "0", in(home, "kid"))
	grandchild := c.startAndTake(kid, "0", in(home, "grandchild"))
	kid.step("1", commit("remote", add(in(site, "n"))))
	kid.fail()
	c.control(parent.id(), terminate)
	c.wantFate(grandchild.id(), "terminate")
}

func TestAStepThatReplacesItsOwnRunsSuccessorLeavesNoRowOfThat(t *testing.T) {
	c, _, parent := story(t)
	kid := c.startAndTake(parent, "0", in(home, "kid"))
	kid.step("0", sending(commit("again", add(in(site, "n"))), replacing(kid.id(), "third")))
	c.do(replacing(kid.id(), "second"))
	c.settle()
	want(t, "the input", string(c.takeAt(kid.id()).Input), "third")
	want(t, "runs that are listed as still ending", c.rows(workflow.Replaced, workflow.Replaced+1), 0)
}
