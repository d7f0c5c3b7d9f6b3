package workflow_test

import (
	"fmt"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func (h *held) succeedLate(at, result string) api.Code {
	cmd := call("slow", result)
	cmd.Step.LateFor = h.Incarnation
	return h.try(at, cmd).Error.GetCode()
}

func TestALateSuccessCostsNoOtherBranchItsCall(t *testing.T) {
	_, _, h := story(t)
	h.step("0.0/0", retry("slow", second))
	want(t, "the late success", h.succeedLate("0.0/0", "late"), api.Code_CODE_WRONG_STATUS)
	want(t, "the other call is recorded", h.step("0.1/0", call("other", "")).Event != nil, true)
}

func TestALateSuccessThatDoesNotFitIsRefused(t *testing.T) {
	_, _, h := story(t)
	large, n := strings.Repeat("x", 900_000), 0
	for h.try(fmt.Sprint(n), call("fill", large)).GetStep().GetEvent() != nil {
		n++
	}
	h.step(fmt.Sprint(n), retry("slow", second))
	want(t, "the late success", h.succeedLate(fmt.Sprint(n), large), api.Code_CODE_TOO_LARGE)
}

func TestALateSuccessNeedNotWaitForAnotherBranchsBackOff(t *testing.T) {
	for passed, code := range map[int64]api.Code{second: 0, 3 * second: api.Code_CODE_WRONG_STATUS} {
		c := newCluster(t)
		w := c.worker(home, longLease)
		w.opensCalls = true
		h := w.begin("r")
		h.step("0.0/0", retry("slow", minute))
		h.step("0.1/0", retry("other", 2*second))
		c.pass(passed)
		want(t, "the late success", h.succeedLate("0.0/0", "late"), code)
	}
}
