package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/format"
	"keelson.dev/keelson/internal/view"
)

// A vouch for an old disk loses a signal and the call that followed it. The run reads another signal, and its call has the lost one's key.
func TestACallIsHeldAfterAVouchThatLostItsRunsSteps(t *testing.T) {
	t.Run("for a group", func(t *testing.T) { playVouchForAnOldDisk(t, 1<<format.EraBits) })
	t.Run("for a lone voter", func(t *testing.T) { playVouchForAnOldDisk(t, format.LoneVouchTerms) })
}

func playVouchForAnOldDisk(t *testing.T, terms uint64) {
	c, w, _ := story(t)
	w.giveUp()
	oldDisk := c.copyOf(home)
	charge := func(invoice string) (mayBegin bool) {
		h := c.worker(home, longLease).take()
		c.signal(h.id(), "s", invoice)
		h.step("0", signalOr("s", 5))
		return h.step("1", opening("charge")).RetryNow
	}
	want(t, "the first call may begin", charge("1"), true)
	c.term += terms
	c.partitions[home].store, c.partitions[home].machine = oldDisk, view.New(oldDisk)
	c.pass(1000)
	want(t, "another call may begin under its key", charge("2"), false)
}

// oldDisk copies a partition as it is. The result goes on from the copy, as a vouch would. The other partitions keep their terms.
func (c *cluster) oldDisk(p int) (vouch func()) {
	s := c.copyOf(p)
	return func() {
		c.partitions[p].store, c.partitions[p].machine = s, view.New(s)
		c.partitions[p].skippedTerms += 1 << format.EraBits
		for range 10 {
			c.pass(1)
			c.settle()
		}
	}
}

func TestAStepThatAVouchHasLostAtItsSiteIsTriedAgain(t *testing.T) {
	c, _, h := story(t)
	key, vouch := in(site, "n"), c.oldDisk(site)
	h.step("0", commit("remote", add(key)))
	c.carry(home, site)
	vouch()
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	h.step("0", commit("remote", add(key)))
	c.settle()
	want(t, "effect", c.value(key), "1")
	c.wantHistory(h.id(), "0:remote")
}

func TestARunIsPausedIfAVouchHasLostTheOutcomeOfItsStep(t *testing.T) {
	c, _, h := story(t)
	h.step("0", commit("remote", add(in(site, "n"))))
	c.carry(home, site)
	vouch := c.oldDisk(home)
	c.settle()
	vouch()
	c.wantPausedOver(h.id(), "may have had its effects")
}
