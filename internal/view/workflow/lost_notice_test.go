//go:build open

package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

// Its ask is not sent again, since the next grant might meet the same bug, and so on without end.
func TestARunWhoseGrantWasRefusedStillBegins(t *testing.T) {
	c := limited(t, &api.Limit{Concurrency: 1}, "first")
	c.refuseNext(site, api.EntryItem_KIND_MESSAGE)
	c.settle()
	for range 60 {
		c.pass(minute)
		c.settle()
	}
	c.wantStatus(in(site, "first"), ready)
}

// A run that continues as new keeps no row of its children, so it cannot tell them again that it no longer waits.
func TestAChildGetsBackThePlacesOfFollowersWhoseNoticesARecoveryHasLost(t *testing.T) {
	c, id := newCluster(t), in(site, "kid")
	c.do(&api.Start{RunId: id, Workflow: flow, DelayMs: 100 * longLease})
	w := c.worker(home, longLease)
	join := func(name string) *held {
		h := w.begin(name)
		h.step("0", sharedChild(id))
		h.step("1", awaitChild(id))
		c.settle()
		return h
	}
	gone := times(api.MaxFollowers, func(i int) *held { return join(fmt.Sprint("gone", i)) })
	recoverSite := c.survivor(site)
	for _, h := range gone {
		h.continueAsNew("")
		w.take().finish("")
	}
	c.settle()
	recoverSite()
	c.settle()
	c.wantHistory(join("late").id(), "0:child")
}
