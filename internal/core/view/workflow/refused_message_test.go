package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// firstRefuser refuses the first item of a kind, as `keelson cluster refuse --force` does.
type firstRefuser struct {
	kind api.EntryItem_Kind
	done bool
}

func (r *firstRefuser) Enter(item view.Item) (refused bool) {
	refused = item.Kind == r.kind && !r.done
	r.done = r.done || refused
	return refused
}

func (c *cluster) refuseNext(p int, kind api.EntryItem_Kind) {
	c.partitions[p].machine.Supervisor = &firstRefuser{kind: kind}
}

func TestARunWhoseStepWasRefusedOnItsWayCanBeTerminated(t *testing.T) {
	for name, story := range map[string]func(*cluster, *held){
		"the request": func(c *cluster, h *held) {
			c.refuseNext(site, api.EntryItem_KIND_MESSAGE)
			h.step("0", commit("remote", add(in(site, "n"))))
			c.settle()
			c.wantHistory(h.id(), "0:remote!refused")
			want(c.t, "the step's write", c.value(in(site, "n")), "")
		},
		"the outcome": func(c *cluster, h *held) {
			c.refuseNext(home, api.EntryItem_KIND_MESSAGE)
			h.step("0", commit("remote", add(in(site, "n"))))
			c.settle()
			c.wantStatus(h.id(), paused)
		},
		"the outcome that the run's end waits for": func(c *cluster, h *held) {
			c.refuseNext(home, api.EntryItem_KIND_MESSAGE)
			h.step("0", commit("remote", add(in(site, "n"))))
			h.finish("")
			c.settle()
			c.wantStatus(h.id(), paused)
		},
		"the end of a visit": func(c *cluster, h *held) {
			h.step("0", openAt(site))
			c.settle()
			c.refuseNext(site, api.EntryItem_KIND_DUE_ROW)
			c.pass(2 * second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			h := c.worker(home, longLease).begin("b1")
			story(c, h)
			c.control(h.id(), terminate)
			c.pass(minute)
			c.settle()
			c.wantStatus(h.id(), terminated)
		})
	}
}

func TestAWaitForAChildFailsIfAMessageBetweenThemIsRefused(t *testing.T) {
	for name, refusedIn := range map[string]int{"the start": site, "the end": home} {
		t.Run(name, func(t *testing.T) {
			c, _, parent := story(t)
			c.refuseNext(refusedIn, api.EntryItem_KIND_MESSAGE)
			parent.step("0", child(in(site, "kid")))
			parent.step("1", awaitChild(in(site, "kid")))
			c.settle()
			for _, kid := range c.worker(site, longLease).claim(1) {
				kid.finish("")
			}
			c.settle()
			c.wantHistory(parent.id(), "0:child 1:await!refused")
		})
	}
}

// limited sets a limit for the workflow, and starts some runs at the site.
func limited(t *testing.T, limit *api.Limit, names ...string) *cluster {
	c := newCluster(t)
	limit.Scope = &api.LimitScope{Workflow: flow}
	c.do(limit)
	c.settle()
	for _, name := range names {
		c.do(&api.Start{RunId: in(site, name), Workflow: flow})
	}
	return c
}

// nthRefuser refuses the nth message that its partition gets from now on.
type nthRefuser struct{ left int }

func (r *nthRefuser) Enter(item view.Item) (refused bool) {
	if item.Kind == api.EntryItem_KIND_MESSAGE {
		r.left--
		return r.left == 0
	}
	return false
}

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

// The ask and its grant are the first two messages. Each is refused at three tries in a row.
func TestARunAsksAgainLessAndLessOftenWhileItsAskOrGrantIsRefused(t *testing.T) {
	for n := 1; n <= 2; n++ {
		c := limited(t, &api.Limit{Concurrency: 1})
		refuser := &nthRefuser{left: n}
		for _, part := range c.partitions {
			part.machine.Supervisor = refuser
		}
		c.do(&api.Start{RunId: in(site, "first"), Workflow: flow})
		for _, pause := range []int64{5 * minute, 10 * minute, 20 * minute} {
			c.settle()
			want(t, "a message was refused", refuser.left <= 0, true)
			refuser.left = n
			c.pass(pause)
			c.settle()
			want(t, "messages before the pause is over", n-refuser.left, 0)
			if pause == 20*minute {
				refuser.left = 0
			}
			c.pass(1)
		}
		c.settle()
		c.wantStatus(in(site, "first"), ready)
	}
}

func TestALimitLosesNoRoomToARefusedMessage(t *testing.T) {
	limits := map[string]func() *api.Limit{
		"concurrency": func() *api.Limit { return &api.Limit{Concurrency: 1} },
		"rate":        func() *api.Limit { return &api.Limit{Rate: 1, Burst: 1} },
	}
	for name, limit := range limits {
		for victim := range partitionCount {
			for n := 1; n <= 4; n++ { // An ask, a grant, word of its use, and a return.
				t.Run(fmt.Sprint(name, ", partition ", victim, ", message ", n), func(t *testing.T) {
					c := limited(t, limit(), "first")
					c.partitions[victim].machine.Supervisor = &nthRefuser{left: n}
					c.settle()
					w := c.worker(site, longLease)
					for _, h := range w.claim(1) {
						h.finish("")
					}
					c.settle()
					c.partitions[victim].machine.Supervisor = nil
					c.do(&api.Start{RunId: in(site, "second"), Workflow: flow})
					c.do(&api.Start{RunId: in(site, "third"), Workflow: flow})
					for range 2 {
						c.pass(2 * second)
						c.settle()
						w.take().finish("")
						c.settle()
					}
				})
			}
		}
	}
}

func TestASuccessorKeepsItsSignalsIfTheLastStepBeforeItIsLost(t *testing.T) {
	c, w, old := story(t)
	old.step("0", commit("remote", add(in(site, "n"))))
	old.finish("")
	c.do(&api.Start{RunId: old.id(), Workflow: flow, IfEnded: replace})
	want(t, "a signal", c.send(keyed(old.id(), "a")), "accepted")
	c.refuseNext(home, api.EntryItem_KIND_MESSAGE)
	c.settle()
	c.wantUndelivered("")
	want(t, "the signal", w.take().read("0"), "a")
}
