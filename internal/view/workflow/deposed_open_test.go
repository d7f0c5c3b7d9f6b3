//go:build open

package workflow_test

import "testing"

// The second attempt is applied and recorded before the recovery. The heir then cannot tell its last entry from one
// that was acknowledged, so it keeps it, and the first attempt's effects are back. The run is paused.
func TestAStepThatIsTriedAgainAtAnotherSiteIsNotAppliedTwice(t *testing.T) {
	c, h, first, _, recoverSite := refusedButInDeposedLog(t)
	second := in(third, "n")
	h.step("0", commit("remote", add(second)))
	c.settle()
	recoverSite()
	c.hearOfRecovery()
	c.settle()
	want(t, "the effects of both attempts", c.value(first)+c.value(second), "1")
}
