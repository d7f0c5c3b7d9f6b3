package workflow_test

import (
	"bytes"
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

const (
	byDefault       = api.IdPolicy_ID_POLICY_UNSPECIFIED
	useExisting     = api.IdPolicy_ID_POLICY_USE_EXISTING
	refuse          = api.IdPolicy_ID_POLICY_FAIL
	replace         = api.IdPolicy_ID_POLICY_REPLACE
	replaceIfFailed = api.IdPolicy_ID_POLICY_REPLACE_IF_FAILED
)

// start gives "created", "existing" or the code of the error.
func (c *cluster) start(start *api.Start) string {
	c.t.Helper()
	reply := c.tryEffect(start)
	if reply.Error != nil {
		return reply.Error.Code.Name()
	}
	result := reply.Results[0].GetStart()
	want(c.t, "uid", result.Uid, c.describe(start.RunId).Uid)
	if result.Created {
		return "created"
	}
	return "existing"
}

func TestIDPolicies(t *testing.T) {
	const taken = "already_exists"
	for _, test := range []struct {
		ending                      string
		policy                      api.IdPolicy
		same, otherInput, otherFlow string
	}{
		{"", byDefault, "existing", taken, taken},
		{"", useExisting, "existing", "existing", taken},
		{"", refuse, taken, taken, taken},
		{"", replace, "created", "created", "created"},
		{"completed", byDefault, "existing", taken, taken},
		{"completed", useExisting, "existing", "existing", taken},
		{"completed", refuse, taken, taken, taken},
		{"completed", replace, "created", "created", "created"},
		{"completed", replaceIfFailed, "existing", taken, taken},
		{"failed", byDefault, "existing", taken, taken},
		{"failed", replaceIfFailed, "created", "created", "created"},
		{"terminated", replaceIfFailed, "created", "created", "created"},
	} {
		t.Run(fmt.Sprint(test.ending, " ", test.policy), func(t *testing.T) {
			c := newCluster(t)
			for i, start := range []*api.Start{
				{Workflow: flow, Input: []byte("order")}, {Workflow: flow, Input: []byte("other")}, {Workflow: "other", Input: []byte("order")},
			} {
				h := c.worker(i, longLease).begin("b")
				// The policy for the other case must not matter.
				start.RunId, start.IfRunning, start.IfEnded = h.id(), test.policy, refuse
				if test.ending != "" {
					endings[test.ending](h)
					start.IfRunning, start.IfEnded = refuse, test.policy
				}
				want(t, fmt.Sprint("start ", i), c.start(start), []string{test.same, test.otherInput, test.otherFlow}[i])
			}
		})
	}
}

func TestARepeatedStartIsRecognisedAfterContinueAsNewAndByItsDigest(t *testing.T) {
	c, w, h := story(t)
	h.continueAsNew("second")
	w.take().continueAsNew("third")
	want(t, "the first input", c.start(&api.Start{RunId: h.id(), Workflow: flow, Input: h.Input}), "existing")
	want(t, "the present one", c.start(&api.Start{RunId: h.id(), Workflow: flow, Input: []byte("third")}), "already_exists")

	sealed := func(input, digest string) string {
		return c.start(&api.Start{RunId: in(home, "sealed"), Workflow: flow, Input: []byte(input), InputDigest: []byte(digest)})
	}
	want(t, "starts", fmt.Sprint(sealed("x", "1"), " ", sealed("y", "1"), " ", sealed("y", "2"), " ", sealed("y", "")),
		"created existing already_exists already_exists")
}

func TestAReplacedRunKeepsItsResultAndGetsNothingMeantForTheNext(t *testing.T) {
	c, w, old := story(t)
	id, oldUID := old.id(), c.describe(old.id()).Uid
	old.step("0", call("charge", string(make([]byte, 4000))))
	awaiting := &api.DescribeRun{RunId: id}
	_, topic := c.query(awaiting)
	c.send(withStart(id, "a"))
	old.finish("first")

	want(t, "woken", c.wasWoken(topic), true)
	want(t, "what the wait finds", string(c.ask(awaiting).GetRun().Result), "first")
	want(t, "previous", c.describe(id).PreviousUid, oldUID)
	want(t, "steps of the old", len(c.ask(&api.History{RunId: id, Uid: oldUID}).GetHistory().Events), 1)
	c.refused(c.tryEffect(&api.Signal{RunId: id, Uid: oldUID, Name: "s"}), api.Code_CODE_RUN_ENDED)
	c.refused(c.tryEffect(&api.Control{RunId: id, Uid: oldUID, Action: cancel}), api.Code_CODE_WRONG_STATUS)
	c.refused(old.try("1", call("late", "")), api.Code_CODE_LEASE_LOST)

	next := w.take()
	want(t, "the same keys", bytes.Equal(next.Incarnation, old.Incarnation), false)
	next.read("0")
	c.pass(minute)
	next.finish("second")
	c.pass(retention + 1 - minute)
	reply, topic := c.query(&api.DescribeRun{RunId: id, Uid: oldUID})
	c.refused(reply, api.Code_CODE_NOT_FOUND)
	want(t, "a topic to wait on", topic, 0)
	want(t, "the result of the next", string(c.describe(id).Result), "second")
	c.pass(minute)
	c.wantNoRows()
}

func TestReplacingALiveRunNeedsTheRightToTerminate(t *testing.T) {
	needs := func(start *api.Start) api.Right { return effects(start)[0].Needs() }
	want(t, "for a live run", needs(&api.Start{IfRunning: replace}), effects(&api.Control{Action: terminate})[0].Needs())
	want(t, "for an ended one", needs(&api.Start{IfEnded: replace}), api.Right_RIGHT_WRITE)
}

func TestOneCommandGivesEachOfItsRunsItsOwnUID(t *testing.T) {
	c := newCluster(t)
	start := &api.Start{RunId: in(home, "b"), Workflow: flow, IfRunning: replace}
	uids := map[string]bool{}
	for _, result := range c.ok(c.try(&api.Command{Effects: effects(start, start, start, start)})).Results {
		uids[c.ok(c.ask(&api.DescribeRun{RunId: start.RunId, Uid: result.GetStart().Uid})).GetRun().Uid] = true
	}
	want(t, "runs", len(uids), 4)
	c.worker(home, longLease).take()
}

func TestARunThatIsReplacedFirstRecordsItsRemoteStep(t *testing.T) {
	c, w, old := story(t)
	id, oldUID := old.id(), c.describe(old.id()).Uid
	old.step("0", commit("remote", add(in(site, "n"))))
	start := &api.Start{RunId: id, Workflow: flow, Input: []byte("new"), IfRunning: replace}
	want(t, "start", c.start(start), "created")
	uid := c.describe(id).Uid
	start.IfRunning = byDefault
	want(t, "a repeat", c.start(start), "existing")
	want(t, "a signal", c.send(keyed(id, "a")), "accepted")
	w.findsNothing()
	c.settle()
	history := c.ask(&api.History{RunId: id, Uid: oldUID}).GetHistory()
	want(t, "the old run", fmt.Sprint(history.Run.Status, " ", show(history.Events...)), "RUN_STATUS_TERMINATED 0:remote")
	next := w.take()
	want(t, "the new run", c.describe(id).Uid+" "+string(next.Input)+" "+next.read("0"), uid+" new a")
}

func awaitStartedAt(h *held, number int) *api.Command {
	record := h.c.events(h.id())[number].Effects[0]
	return wait("await", &api.Wait{ChildRunId: record.Name, ChildUid: record.Uid})
}

func TestEachStartOfAChildGetsItsOwnAnswer(t *testing.T) {
	for _, firstEnds := range []bool{false, true} {
		family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
			parent.step("0", child(id))
			c.settle()
			first := cw.take()
			if firstEnds {
				first.finish("first")
				c.settle()
			}
			parent.step("1", child(id))
			c.settle()
			if !firstEnds {
				first.finish("first")
				c.settle()
			}
			parent.step("2", awaitStartedAt(parent, 1))
			parent.step("3", awaitStartedAt(parent, 0))
			c.wantHistory(parent.id(), "0:child 1:child 2:await!refused 3:await=first")
			c.wantUndelivered("id_taken:start=")
		})
	}
}

func TestAChildCanUseOrReplaceTheRunThatHasItsID(t *testing.T) {
	family(t, func(c *cluster, _ *worker, parent *held, cw *worker, id string) {
		for i, policy := range []api.IdPolicy{byDefault, useExisting, replace} {
			cmd := child(id)
			cmd.Step.Sent[0].GetStart().IfRunning = policy
			parent.step(fmt.Sprint(i), cmd)
		}
		c.settle()
		cw.take().finish("last")
		c.settle()
		for i := range 3 {
			parent.step(fmt.Sprint(3+i), awaitStartedAt(parent, i))
		}
		c.wantHistory(parent.id(), "0:child 1:child 2:child 3:await!terminated 4:await!terminated 5:await=last")
	})
}

func TestAForkWaitsForTheChildThatItsSourceStartedAndNoLaterOne(t *testing.T) {
	family(t, func(c *cluster, w *worker, parent *held, cw *worker, id string) {
		parent.step("0", child(id))
		c.settle()
		cw.take().finish("the child")
		c.do(&api.Start{RunId: id, Workflow: flow, IfEnded: replace})
		cw.take().finish("a stranger")
		c.control(parent.id(), terminate)
		c.do(&api.Fork{RunId: parent.id(), NewRunId: in(home, "fork"), FromStep: 1})
		fork := w.take()
		fork.step("1", awaitStartedAt(fork, 0))
		c.settle()
		c.wantHistory(fork.id(), "0:child 1:await=the child")
	})
}
