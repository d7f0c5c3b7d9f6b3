package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// selecting waits for the signals "s" and "t", and for some children.
func (h *held) selecting(children ...string) *api.Command {
	sources := []*api.Source{{Signal: "s"}, {Signal: "t"}}
	for _, id := range children {
		sources = append(sources, &api.Source{ChildRunId: id, ChildUid: h.childUID(id)})
	}
	return wait("select", &api.Wait{Sources: sources})
}

func sourceOf(event *api.Event) string {
	return event.GetSource().GetSignal() + event.GetSource().GetChildRunId()
}

func win() *api.Command {
	return &api.Command{Step: &api.Step{Name: "race", Kind: api.StepKind_STEP_KIND_WIN}}
}

func TestASelectKeepsTheOrderOfTheLogWithinOneMillisecond(t *testing.T) {
	c, _, h := story(t)
	a, b := in(site, "a"), in(site, "b")
	first, second := c.startAndTake(h, "0", a), c.startAndTake(h, "1", b)
	c.signal(h.id(), "t", "")
	second.finish("")
	c.settle()
	c.signal(h.id(), "s", "")
	first.finish("")
	c.settle()
	c.signal(h.id(), "t", "")
	var order []string
	for i, children := range [][]string{{a, b}, {a, b}, {a}, {a}, nil} {
		order = append(order, sourceOf(h.step(fmt.Sprint(2+i), h.selecting(children...)).Event))
	}
	want(t, "the order", fmt.Sprint(order), fmt.Sprint([]string{"t", b, "s", a, "t"}))
}

func TestAChildDoesNotOvertakeASignalThatWaitsForTheClocksToAgree(t *testing.T) {
	for jump, winner := range map[int64]string{0: "s", day: ""} {
		t.Run(fmt.Sprint(jump), func(t *testing.T) {
			c, _, h := story(t)
			kid := c.startAndTake(h, "0", in(site, "kid"))
			cmd := h.selecting(kid.id())
			cmd.Step.Wait.UntilMs = new(c.at.Now + 10*minute)
			h.step("1", cmd)
			c.at.Ceiling = c.at.Now + day
			c.signal(h.id(), "s", "")
			kid.finish("")
			c.settle()
			want(t, "it has ended in doubt", h.await("1").GetStep().Event != nil, false)
			c.at.Now, c.at.Ceiling = c.at.Now+jump, 0
			c.pass(minute)
			want(t, "the winner", sourceOf(c.events(h.id())[1]), winner)
		})
	}
}

func TestOpenSelectsStayWithinAnActivation(t *testing.T) {
	c, _, h := story(t)
	wide := new(api.Wait)
	for i := range api.MaxWaitSources {
		wide.Sources = append(wide.Sources, &api.Source{Signal: fmt.Sprint(strings.Repeat("n", api.MaxNameBytes-4), i)})
	}
	h.step("0.0/0", wait("select", wide))
	c.refused(h.try("0.1/0", wait("select", wide)), api.Code_CODE_TOO_LARGE)
}

func TestASelectIsFoundByWhatItWaitsFor(t *testing.T) {
	c, _, h := story(t)
	h.step("1", yielding(h.selecting(c.startAndTake(h, "0", in(site, "kid")).id())))
	for filter, found := range map[*api.ListRuns]int{
		{AwaitedSignal: "t"}: 1, {AwaitedSignal: "u"}: 0, {WaitingFor: api.WaitKind_WAIT_KIND_SIGNAL}: 1, {WaitingFor: api.WaitKind_WAIT_KIND_CHILD}: 1,
	} {
		want(t, filter.String(), len(c.ask(filter).GetListRuns().Runs), found)
	}
}

func TestAnAnswerOnItsWayOutlastsATerminationAndThenItsRetention(t *testing.T) {
	c, _, h := story(t)
	c.do(&api.Signal{RunId: h.id(), Name: "s", UpdateId: "u"})
	h.step("0", h.selecting())
	h.step("1", sending(commit("award", add(in(site, "loads"))), &api.AnswerUpdate{Name: "s", UpdateId: "u", Result: []byte("won")}))
	c.control(h.id(), terminate)
	question := &api.AwaitUpdate{RunId: h.id(), Name: "s", UpdateId: "u"}
	reply, topic := c.query(question)
	want(t, "its status", reply.GetUpdate().Status, api.UpdateOutcome_STATUS_TAKEN)
	c.settle()
	want(t, "its caller is woken", c.wasWoken(topic), true)
	want(t, "the answer and the write", string(c.ask(question).GetUpdate().Result)+c.value(in(site, "loads")), "won1")
	c.pass(2 * day)
	want(t, "outcomes left", c.rows(workflow.Updates, workflow.Updates+1), 0)
}

func TestALoserCompensatesOnceAllOfItsManyChildrenHaveEnded(t *testing.T) {
	c, w, h := story(t)
	elder := in(site, "elder")
	h.step("0.0/0", child(elder)) // The next generation's loser has the same branch.
	h.step("0", join())
	h.continueAsNew("")
	h = w.take()
	var losers []string
	for i := range state.StepRows + 2 {
		losers = append(losers, in(site, fmt.Sprint("loser", i)))
		h.step(fmt.Sprint("0.0/", i), child(losers[i]))
	}
	h.step("0.1/0", child(in(site, "heir")))
	want(t, "the first has won", h.step("0.1/1", win()).Event.Failure == nil, true)
	want(t, "the second", h.step(fmt.Sprint("0.0/", len(losers)), win()).Event.Failure.GetKind(), api.Failure_KIND_CANCELED)
	next := fmt.Sprint("0.0/", len(losers)+1)
	want(t, "the compensation is put off", h.step(next, refund()).Event == nil, true)
	h.yield(h.await(next).GetStep().News)
	for _, id := range losers {
		c.wantFate(id, "cancel")
		w.findsNothing()
		c.control(id, terminate)
	}
	c.settle()
	want(t, "the compensation is recorded", w.take().step(next, refund()).Event != nil, true)
	c.wantFate(elder, "nothing")
	c.wantFate(in(site, "heir"), "nothing")
}

func TestToStopWaitingForALosersChildSaysNothingOfTheRunsOthers(t *testing.T) {
	c, _, h := story(t)
	h.step("0.0/0", child(in(site, "loser")))
	h.step("0.1/0", child(in(site, "heir")))
	h.step("0.1/1", win())
	h.step("0.0/1", refund())
	c.control(h.id(), stopWaiting)
	want(t, "the loser compensates", h.step("0.0/1", refund()).Event != nil, true)
	h.step("0", join())
	want(t, "the run's compensation is put off", h.step("1", refund()).Yielded, true)
	c.wantFate(in(site, "heir"), "cancel")
}
