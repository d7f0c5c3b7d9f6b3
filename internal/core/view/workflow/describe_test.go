package workflow_test

import (
	"strconv"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

func TestAListThatTakesSeveralSlicesShowsEachRunsOwnStep(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	w := c.worker(home, longLease)
	const runs = 40
	for i := range runs {
		h := w.begin(strconv.Itoa(i))
		h.step("0", yielding(wait(h.id(), &api.Wait{Signal: "go"})))
	}
	machine := c.partitions[home].machine
	q := &api.Query{
		Namespace: namespace, Slot: machine.Config().Slot, SlotEnd: machine.Config().SlotEnd,
		Kind: &api.Query_ListRuns{ListRuns: &api.ListRuns{Limit: runs}},
	}
	var reply *api.Reply
	var draft view.Draft
	turns := 0
	for ; turns == 0 || draft != nil; turns++ {
		reply, _, draft = machine.Browse(q, draft, func() bool { return true })
	}
	want(t, "whether it took several slices", turns > 1, true)
	want(t, "runs", len(reply.GetListRuns().GetRuns()), runs)
	for _, run := range reply.GetListRuns().GetRuns() {
		want(t, "the open step", run.OpenSteps[0].Name, run.RunId)
	}
}

func TestAStepThatHasBegunNoLongerSaysWhyItWasPutOff(t *testing.T) {
	c, _, h := story(t)
	putOff := opening("charge")
	putOff.Step.Retry.AfterMs, putOff.Step.Retry.Error = 5, "no room"
	h.step("0", putOff)
	want(t, "while it waits", c.describe(h.id()).OpenSteps[0].LastError, "no room")
	c.pass(10)
	h.step("0", opening("charge"))
	want(t, "once it has begun", c.describe(h.id()).OpenSteps[0].LastError, "")
}
