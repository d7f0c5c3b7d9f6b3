package workflow_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// eachTail has a test log some entries at home, and then lose what has followed those. inDoubt says that they are unconfirmed, in format 14.
func eachTail(t *testing.T, test func(c *cluster, outlive func(log func()), inDoubt bool)) {
	for _, loss := range []string{"a recovery", "a vouch", "two recoveries"} {
		for _, how := range []string{"unconfirmed", "confirmed", "format 13"} {
			t.Run(fmt.Sprint(loss, ", ", how), func(t *testing.T) {
				c := newCluster(t)
				if how == "format 13" {
					c.at.Format = 13
				}
				test(c, func(log func()) {
					c.pass(second)
					c.advance(second)
					c.partitions[home].cutOff = how != "confirmed"
					log()
					lose := c.survivor(home)
					if loss == "a vouch" {
						lose = c.oldDisk(home)
					}
					c.partitions[home].cutOff = false
					c.advance(second)
					if lose(); loss == "two recoveries" {
						c.survivor(home)()
					}
				}, how == "unconfirmed")
			})
		}
	}
}

func TestWhatUnconfirmedEntriesStartMayHaveNewKeys(t *testing.T) {
	push := &api.Push{Queue: jobs, Route: routes[home]}
	for name, start := range map[string]func(*cluster, *held){
		"a push":                func(c *cluster, _ *held) { c.do(push) },
		"a step's push":         func(_ *cluster, h *held) { h.step("0", commit("order", push)) },
		"a push from an outbox": func(_ *cluster, h *held) { h.step("0", sending(commit("order"), push)) },
		"a job that is claimed": func(c *cluster, _ *held) { c.do(push); w := c.worker(home, longLease); w.take(); w.giveUp() },
		"a next generation":     func(_ *cluster, h *held) { h.continueAsNew("") },
	} {
		t.Run(name, func(t *testing.T) {
			eachTail(t, func(c *cluster, outlive func(func()), inDoubt bool) {
				h := c.worker(home, longLease).begin("older")
				outlive(func() {
					if start(c, h); name != "a next generation" {
						h.finish("")
					}
				})
				c.releaseRuns("")
				h = c.worker(home, longLease).take()
				want(c.t, "the call may begin", h.step("0", opening("charge")).RetryNow, !inDoubt)
				if c.wantNewKey(h.id(), inDoubt); inDoubt {
					c.ok(h.handBack())
					c.control(h.id(), resume)
					want(c.t, "it is paused only once", c.takeAt(h.id()).step("0", opening("charge")).RetryNow, true)
				}
			})
		})
	}
}

func TestAKeptUnconfirmedKeyedStartMayHaveNewKeysOnceItsPeriodHasEnded(t *testing.T) {
	for _, kind := range []string{"a start", "a push"} {
		for _, wait := range []int64{second, 2 * minute} {
			t.Run(fmt.Sprint(kind, ", lost after ", wait), func(t *testing.T) {
				c, id := newCluster(t), in(site, "booking")
				c.retain(day)
				c.pass(day - c.at.Now%day - minute)
				c.advance(second)
				c.partitions[site].cutOff = true
				c.ok(c.try(&api.Command{IdempotencyKey: "a", Effects: effects(keyedStarts[kind].kinds...)}))
				c.partitions[site].cutOff = false
				c.advance(wait)
				c.term++
				c.partitions[site].machine.Leap(1<<40, 0, c.at.Now)
				c.hearOfRecovery()
				c.releaseRuns("")
				want(t, "the call may begin", c.takeAt(id).step("0", opening("charge")).RetryNow, wait < minute)
				c.wantNewKey(id, wait > minute)
			})
		}
	}
}

func TestAStepThatUnconfirmedEntriesRecordMayHaveEndedOtherwise(t *testing.T) {
	for name, record := range map[string]func(*cluster, *held){
		"a signal":   func(c *cluster, h *held) { h.step("0", signalOr("s", minute)); c.signal(h.id(), "s", "A") },
		"a time-out": func(c *cluster, h *held) { h.step("0", signalOr("s", 5)); c.pass(10) },
		"a commit":   func(_ *cluster, h *held) { h.step("0", commit("read")) },
	} {
		for _, continues := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", continues ", continues), func(t *testing.T) {
				eachTail(t, func(c *cluster, outlive func(func()), inDoubt bool) {
					w := c.worker(home, longLease)
					h, place := w.begin("account"), "1"
					outlive(func() { record(c, h); w.giveUp() })
					if h = c.takeAt(h.id()); continues {
						h.continueAsNew("")
						h, place = c.takeAt(h.id()), "0"
					}
					want(c.t, "the call may begin", h.step(place, opening("charge")).RetryNow, !inDoubt)
					c.wantNewKey(h.id(), inDoubt && continues)
				})
			})
		}
	}
}

func TestARunThatUnconfirmedEntriesNameIsInDoubtAsARepeatIs(t *testing.T) {
	start := &api.Start{RunId: in(home, "new"), Workflow: flow}
	signal := &api.Signal{RunId: start.RunId, Name: "s", Start: start}
	for name, first := range map[string]proto.Message{"a start": start, "a signal": signal, "a push with a run id": &api.Push{Queue: jobs, RunId: start.RunId}} {
		for _, rival := range []string{"none", "before the claim", "after the pause"} {
			t.Run(name+", rival "+rival, func(t *testing.T) {
				eachTail(t, func(c *cluster, outlive func(func()), inDoubt bool) {
					sendAgain := func(when string) {
						if rival == when {
							c.ok(c.try(&api.Command{IdempotencyKey: "lost", Effects: effects(signal)}))
						}
					}
					outlive(func() { c.do(first) })
					sendAgain("before the claim")
					h := c.takeAt(start.RunId)
					if name == "a push with a run id" { // A job is in doubt if it waits through a loss, wherever it was in the log.
						inDoubt = inDoubt || c.at.Format >= 14
					}
					if want(c.t, "the call may begin", h.step("0", opening("charge")).RetryNow, !inDoubt); !inDoubt {
						return
					}
					c.ok(h.handBack())
					sendAgain("after the pause")
					c.releaseRuns("")
					if c.releaseListed(h.id()); rival != "before the claim" {
						want(c.t, "it may begin after the release", c.takeAt(h.id()).step("0", opening("charge")).RetryNow, rival == "none")
					}
					c.wantNewKey(h.id(), rival != "none")
				})
			})
		}
	}
}

func TestARivalCountsAfterTwoLossesThoughTheTailBeganInAnEarlierPeriod(t *testing.T) {
	c, start := newCluster(t), &api.Start{RunId: in(home, "new"), Workflow: flow}
	c.retain(day)
	c.pass(second)
	c.partitions[home].cutOff = true
	c.advance(day)
	c.ok(c.try(&api.Command{IdempotencyKey: "kept", Effects: effects(start)}))
	lose := c.survivor(home)
	c.partitions[home].cutOff = false
	c.advance(second)
	lose()
	h := c.takeAt(start.RunId)
	h.step("0", opening("charge"))
	c.ok(h.handBack())
	c.survivor(home)()
	c.ok(c.try(&api.Command{IdempotencyKey: "lost", Effects: effects(start)}))
	c.releaseRuns("")
	c.releaseListed(start.RunId)
	want(t, "the call may begin", c.takeAt(start.RunId).step("0", opening("charge")).RetryNow, false)
	c.wantNewKey(start.RunId, true)
}
