package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view"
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

// Home takes a request out of its outbox some time after the outcome, so a site that has lost its answer can get it a second time.
func TestAVouchedSiteDoesNotApplyARequestThatWasAnswered(t *testing.T) {
	for _, then := range []string{"tries again", "records the refusal"} {
		t.Run("the worker "+then, func(t *testing.T) {
			c, _, h := story(t)
			key, vouch := in(site, "n"), c.oldDisk(site)
			c.do(&api.Put{Key: key, Value: []byte("text")}) // It has the step refused, and is then lost.
			h.step("0", commit("remote", add(key)))
			c.receive(c.unsent(home, site))
			c.carry(site, home)
			history, effect := "0:remote", "1"
			next := commit("remote", add(key))
			if then == "records the refusal" {
				history, effect, next = "0:remote!refused", "", commit("remote")
				next.Step.Failure = c.ok(h.await("0")).GetStep().Refusal.AsFailure()
			}
			h.step("0", next)
			vouch()
			next.Id = nil
			h.step("0", next)
			c.settle()
			want(t, "effect", c.value(key), effect)
			c.wantHistory(h.id(), history)
			c.wantStatus(h.id(), running)
		})
	}
}

func TestARunIsPausedIfAVouchedSiteFindsThatARecordedStepWasLost(t *testing.T) {
	c, _, h := story(t)
	key, vouch := in(site, "n"), c.oldDisk(site)
	h.step("0", commit("remote", add(key)))
	c.receive(c.unsent(home, site))
	c.carry(site, home)
	vouch()
	c.wantPausedOver(h.id(), "is recorded, but its effects were lost")
	want(t, "effect", c.value(key), "")
}

func TestOnlyAHomesFirstRequestAfterEachVouchIsSkipped(t *testing.T) {
	c, w, _ := story(t)
	for round := range 2 {
		c.oldDisk(site)()
		first, second := w.begin(fmt.Sprint("first", round)), w.begin(fmt.Sprint("second", round))
		first.step("0", commit("remote", add(in(site, "n"))))
		c.settle()
		want(t, "refusal", c.ok(first.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
		for _, h := range []*held{second, first} {
			h.step("0", commit("remote", add(in(site, "n"))))
			c.settle()
			c.wantHistory(h.id(), "0:remote")
		}
	}
	want(t, "effects", c.value(in(site, "n")), "4")
}
