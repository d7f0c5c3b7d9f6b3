package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

// A run that continues as new keeps no row of its children, so it cannot tell them again that it no longer waits.
func TestAChildGetsBackThePlacesOfFollowersWhoseNoticesARecoveryHasLost(t *testing.T) {
	playLostNotices(t, (*cluster).survivor)
}

func TestAChildGetsBackThePlacesOfFollowersWhoseNoticesAVouchHasLost(t *testing.T) {
	playLostNotices(t, (*cluster).oldDisk)
}

func playLostNotices(t *testing.T, keepCopy func(*cluster, int) (goBack func())) {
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
	goBack := keepCopy(c, site)
	for _, h := range gone {
		h.continueAsNew("")
		w.take().finish("")
	}
	c.settle()
	goBack()
	c.settle()
	c.wantHistory(join("late").id(), "0:child")
}

func TestFollowersThatAnswerARollCallCountAgainAndHearOfTheEnd(t *testing.T) {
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
	waiting := times(api.MaxFollowers, func(i int) *held { return join(fmt.Sprint("waits", i)) })
	c.recoverFrom(site, c.copyOf(site)) // Once home has heard of it, they would follow again unasked.
	waiting = append(waiting, join("begins the roll call"))
	want(t, "steps of one that is refused", c.describe(join("too many").id()).Steps, 2)
	for _, h := range waiting {
		c.wantHistory(h.id(), "0:child")
	}
	c.control(id, terminate)
	c.settle()
	for _, h := range waiting {
		want(t, "steps after the child's end", c.describe(h.id()).Steps, 2)
	}
}
