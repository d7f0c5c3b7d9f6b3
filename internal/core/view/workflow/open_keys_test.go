//go:build open

package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

func TestAKeyedStartKeepsItsKeysThoughTheLostHistoryHadLongerPeriods(t *testing.T) {
	c := newCluster(t)
	c.retain(60 * minute)
	recoverSite := c.survivor(site)
	c.retain(day)
	_, lost := c.startKeyed(keyedStarts["a start"])
	recoverSite()
	runs, again := c.startKeyed(keyedStarts["a start"])
	c.releaseRuns("")
	want(t, "it makes its call under new keys", again != lost && runs[0].step("0", opening("charge")).RetryNow, false)
}

// In the lost history the job has come first, and its run has made the call.
func TestAReleasedRunWaitsForAnOlderJobThatNamesItsID(t *testing.T) {
	c, id := newCluster(t), in(site, "booking")
	c.retain(day)
	c.do(&api.Push{Queue: jobs, RunId: id, DelayMs: minute})
	c.survivor(site)()
	c.ok(c.try(&api.Command{IdempotencyKey: "a", Effects: effects(startOf(id))}))
	c.releaseRuns("")
	want(t, "the call is made", c.takeAt(id).step("0", opening("charge")).RetryNow, false)
}

func TestAnIDThatAReleasedRunReusesIsFreeOfRivalsAfterTheRetention(t *testing.T) {
	c, w, _ := story(t)
	c.retain(minute)
	w.giveUp()
	c.survivor(home)()
	c.releaseRuns("")
	h, id := c.worker(home, longLease).take(), in(home, "charge")
	for i, paused := range []bool{false, true, false} {
		if i == 2 {
			c.pass(2 * minute)
		}
		h.step(fmt.Sprint(i), commit("start", &api.Start{RunId: id, Workflow: flow, IfEnded: api.IdPolicy_ID_POLICY_REPLACE}))
		c.takeAt(id).step("0", opening("charge"))
		c.wantNewKey(id, paused)
		c.control(id, terminate)
		c.settle()
		c.pass(second)
	}
}
