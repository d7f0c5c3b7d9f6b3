package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// The first attempt has succeeded in a deposed leader's log, and the second is recorded. overtaken is home's answer about that log.
func stepWentElsewhere(t *testing.T) (c *cluster, h *held, overtaken bool, vouch, recoverConfirmed func()) {
	c, _, h = story(t)
	first, second := in(site, "n"), in(third, "n")
	h.step("0", commit("remote", add(first)))
	request, majority, confirmed := c.unsent(home, site), c.copyOf(site), c.copyOf(site)
	term, counter := c.term, c.partitions[site].machine.Counter()
	c.receive(request)
	vouch = c.oldDisk(site)

	c.partitions[site].store, c.partitions[site].machine = majority, view.New(majority)
	c.term++
	c.do(&api.Put{Key: first, Value: []byte("text")}) // It has the step refused.
	c.settle()
	h.step("0", commit("remote", add(second)))
	c.settle()
	c.wantHistory(h.id(), "0:remote")
	return c, h, c.heardAfter(term, counter), vouch, func() {
		c.recoverFrom(site, confirmed)
		c.hearOfRecovery()
		c.settle()
	}
}

// Home's marks have the vouch refused, and the heir drop its last entry. TestAVouchIsRefusedOnlyIfALaterLeaderWasHeardOf shows that nodes do so.
func TestAVouchForADeposedLeaderDoesNotApplyAStepThatWentElsewhereTwice(t *testing.T) {
	c, h, overtaken, vouch, recoverConfirmed := stepWentElsewhere(t)
	if overtaken {
		recoverConfirmed()
	} else {
		vouch()
	}
	want(t, "the effects of both attempts", c.value(in(site, "n"))+"/"+c.value(in(third, "n")), "/1")
	c.wantStatus(h.id(), running)
}

// If no replica that answers has kept the refusal, the vouch goes through. At least nobody must miss what that has done.
func TestARunIsPausedIfAVouchGivesItsStepEffectsAtTwoSites(t *testing.T) {
	c, h, _, vouch, _ := stepWentElsewhere(t)
	vouch()
	c.wantPausedOver(h.id(), "go on past the step")
}
