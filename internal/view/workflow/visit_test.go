package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func swap(key, old, value string) *api.Command {
	cmd := commit("swap", &api.Put{Key: key, Value: []byte(value)})
	cmd.Conditions = []*api.Condition{wrap(new(api.Condition), &api.KeyCondition{Key: key, Value: []byte(old)})}
	return cmd
}

func atSite(cmd *api.Command) *api.Command {
	cmd.Step.AtSite = true
	return cmd
}

// visiting is a run whose first step has lost a conflict in another partition.
func visiting(t *testing.T) (c *cluster, w *worker, h *held, key string) {
	c, w, h = story(t)
	key = in(site, "n")
	c.do(&api.Put{Key: key, Value: []byte("2")})
	c.refused(h.try("0", atSite(swap(key, "2", "too early"))), api.Code_CODE_LEASE_LOST)
	h.step("0", swap(key, "1", "lost"))
	c.settle()
	outcome := c.ok(h.await("0")).GetStep()
	want(t, "open at its site", outcome.OpenAtSite && outcome.Refusal.Code == api.Code_CODE_CONFLICT, true)
	return c, w, h, key
}

func TestAStepThatLostAConflictIsTriedAgainAtItsSite(t *testing.T) {
	c, _, h, key := visiting(t)
	c.refused(h.try("0", atSite(swap(key, "1", "lost again"))), api.Code_CODE_CONFLICT)
	h.step("0", atSite(sending(swap(key, "2", "3"), add(in(third, "n")))))
	c.refused(h.try("0", atSite(swap(key, "3", "twice"))), api.Code_CODE_LEASE_LOST)
	_, topic := c.query(&api.AwaitStep{Hold: h.Hold, Place: place("0"), PastSite: true})
	c.settle()
	want(t, "woken", c.wasWoken(topic), true)
	c.wantHistory(h.id(), "0:swap")
	want(t, "effect", c.value(key), "3")
	want(t, "sent effect", c.value(in(third, "n")), "1")
}

func TestAVisitEndsByItselfAndFencesItsWorker(t *testing.T) {
	c, w, h, key := visiting(t)
	w.giveUp()
	wantStillOpen(c, h.id())
	c.advance(2 * second)
	c.refused(h.try("0", atSite(swap(key, "2", "late"))), api.Code_CODE_LEASE_LOST)
	c.settle()

	next := c.worker(home, longLease).take()
	next.step("0", swap(key, "1", "lost"))
	c.settle()
	c.refused(h.try("0", atSite(swap(key, "2", "former holder"))), api.Code_CODE_LEASE_LOST)
	next.step("0", atSite(swap(key, "2", "3")))
	c.settle()
	c.wantHistory(h.id(), "0:swap")
	want(t, "effect", c.value(key), "3")
}

func TestTerminateWaitsForAVisit(t *testing.T) {
	c, _, h, key := visiting(t)
	c.control(h.id(), terminate)
	wantStillOpen(c, h.id())
	h.step("0", atSite(swap(key, "2", "3")))
	c.settle()
	c.wantStatus(h.id(), terminated)
	c.wantHistory(h.id(), "0:swap")
	c.pass(retention + 1)
	c.wantNoRows()
}
