package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// A worker of an earlier release does not say not_begun, and begins the call without opening it again.
func TestACallThatWaitsForRoomHasNotBegunIfItsWorkerSaysSo(t *testing.T) {
	for _, says := range []bool{true, false} {
		c, parent, kid := timedOutBeside(t, sleep(30*second))
		notBegun := func() bool {
			open := c.describe(parent.id()).OpenSteps
			return open[len(open)-1].NotBegun
		}
		open := func() bool {
			cmd := opening("report")
			cmd.Step.Retry.NotBegun = says
			return parent.step("0.2/1", cmd).RetryNow
		}
		want(t, "it begins without room", open(), false)
		want(t, "it has not begun", notBegun(), says)
		c.control(kid, terminate)
		c.settle()
		want(t, "it begins with room", open(), true)
		want(t, "it has not begun then", notBegun(), false)
	}
}

func TestAnOverdueCallMakesItsRunFailingUntilItEnds(t *testing.T) {
	c, _, h := story(t)
	overdue := func() {
		cmd := opening("export")
		cmd.Step.Retry.Overdue, cmd.Step.Retry.Error = true, "slow"
		h.step("0", cmd)
	}
	listed := func() (failing, stuck int) {
		return len(c.ok(c.ask(&api.ListRuns{Failing: true})).GetListRuns().Runs), len(c.ok(c.ask(&api.ListRuns{Stuck: true})).GetListRuns().Runs)
	}
	h.step("0", opening("export"))
	overdue()
	step := c.describe(h.id()).OpenSteps[0]
	want(t, "the call is overdue, and has not failed", step.Overdue && step.LastError == "slow" && step.Attempts == 0 && step.WakeAtMs == 0, true)
	failing, stuck := listed()
	want(t, "it is failing and stuck", failing+stuck, 2)
	h.step("0", call("export", ""))
	overdue() // The outcome has overtaken it.
	failing, stuck = listed()
	want(t, "it is failing or stuck", failing+stuck, 0)
	want(t, "open steps", len(c.describe(h.id()).OpenSteps), 0)
}
