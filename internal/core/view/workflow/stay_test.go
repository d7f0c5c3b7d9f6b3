package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func staying(cmd *api.Command) *api.Command {
	cmd.Step.Stay = true
	return cmd
}

func TestARunThatStaysInItsWorkerWaitsLikeOneThatWasYielded(t *testing.T) {
	for name, endLease := range map[string]func(*worker){
		"it expires":     func(w *worker) { w.c.pass(2 * shortLease) },
		"it is given up": (*worker).giveUp,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			w, other := c.worker(home, shortLease), c.worker(home, longLease)
			h := w.begin("r")
			want(t, "yielded", h.step("0", staying(signalOr("go", minute))).Yielded, false)
			c.wantStatus(h.id(), waiting)
			endLease(w)
			c.wantStatus(h.id(), waiting)
			other.findsNothing()
			c.signal(h.id(), "go", "now")
			next := other.take()
			want(t, "probation", next.Probation, nil)
			want(t, "settled", next.Settled, true)
		})
	}
}

func TestAStayEndsWithItsWait(t *testing.T) {
	c := newCluster(t)
	h := c.worker(home, shortLease).begin("r")
	h.step("0", staying(signalOr("go", minute)))
	c.signal(h.id(), "go", "now")
	c.wantStatus(h.id(), running)
	want(t, "the payload", string(c.ok(h.await("0")).GetStep().Event.Result), "now")
	c.pass(2 * shortLease)
	next := c.worker(home, longLease).take()
	want(t, "on probation", next.Probation != nil, true)
	want(t, "settled", next.Settled, false)
}
