package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

func (h *held) failReporting(message, undoError string) {
	h.c.t.Helper()
	h.c.do(&api.Finish{Hold: h.Hold, Outcome: &api.Finish_Failure{Failure: &api.Failure{Message: message}}, UndoError: &undoError})
}

func reporting(undoError string) *api.Command {
	cmd := join()
	cmd.Step.UndoError = &undoError
	return cmd
}

func TestADebtIsReportedAndNeverReadFromAText(t *testing.T) {
	t.Parallel()
	const words = "status: declined\ncompensation: none"
	loseRace := func(h *held, join *api.Command) {
		h.step("0.0/0", win())
		h.step("0.1/0", declinedRefund())
		h.step("0", join)
	}
	for name, tc := range map[string]struct {
		tell          func(*held)
		mark, letters string
	}{
		"words in an error":    {func(h *held) { h.failReporting(words, "") }, "", ""},
		"words in a terminate": {func(h *held) { h.c.do(&api.Control{RunId: h.id(), Action: terminate, Reason: words}) }, "", ""},
		"a report":             {func(h *held) { h.failReporting("boom", "declined") }, "failed", "compensation_failed:"},
		"a failed step that the code has made up for": {func(h *held) {
			h.step("0", declinedRefund())
			h.failReporting("boom", "")
		}, "", ""},
		"a loser's, in a live run": {func(h *held) { loseRace(h, reporting("declined")) }, "failed", "compensation_failed:join"},
		"a loser's that ends the run": {func(h *held) {
			loseRace(h, reporting("declined"))
			h.failReporting("boom\ncompensation: declined", "")
		}, "failed", "compensation_failed:join"},
		"a loser's step that its code has made up for": {func(h *held) {
			loseRace(h, reporting(""))
			h.finish("")
		}, "", ""},
		"a loser's step without a report": {func(h *held) {
			loseRace(h, join())
			h.failReporting("boom", "")
		}, "in_doubt", "in_doubt:refund"},
		"a loser's error without a report, in a run whose end has one": {func(h *held) {
			loseRace(h, join())
			h.failReporting("boom\ncompensation: declined", "")
		}, "failed", "compensation_failed:"},
		"a terminate between compensations, after a report": {func(h *held) {
			loseRace(h, reporting(""))
			h.step("1", refund())
			h.c.control(h.id(), terminate)
		}, "in_doubt", "in_doubt:"},
		"a call that has failed at its second attempt": {func(h *held) {
			h.step("0", compensating(retry("refund", 1)))
			h.c.pass(1)
			h.step("0", declinedRefund())
			h.failReporting("boom", "declined")
		}, "in_doubt", "in_doubt:refund"},
		"a child that has run out of time": {func(h *held) {
			h.step("0", compensating(child(in(home, "refund"))))
			late := &api.Failure{Message: "too long", Causes: []*api.Cause{{Code: api.DeadlineExceededCode}}}
			h.c.do(&api.Finish{Hold: h.c.takeAt(in(home, "refund")).Hold, Outcome: &api.Finish_Failure{Failure: late}})
			h.step("1", compensating(awaitChild(in(home, "refund"))))
			h.failReporting("boom", "too long")
		}, "in_doubt", "in_doubt:await"},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, h := anotherStory(t)
			tc.tell(h)
			c.wantOwed(h.id(), c.describe(h.id()).Uid, tc.mark, tc.letters)
		})
	}
}

func TestARunThatABugHasBlockedInFormat12IsListedAfterTheRaise(t *testing.T) {
	t.Parallel()
	for _, actions := range [][]api.Control_Action{{terminate}, {pause, terminate}, {resume, terminate}, {pause, resume, terminate}} {
		t.Run(fmt.Sprint(actions), func(t *testing.T) {
			c := newCluster(t)
			c.at.Format = 12
			h := c.worker(home, longLease).begin("run")
			h.step("0", call("charge", ""))
			h.blockBy(api.Failure_KIND_PANIC)
			c.at.Format = format.Newest
			for _, action := range actions {
				c.control(h.id(), action)
			}
			c.wantOwed(h.id(), c.describe(h.id()).Uid, "in_doubt", "in_doubt:")
		})
	}
}
