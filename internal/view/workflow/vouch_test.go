package workflow_test

import (
	"testing"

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
