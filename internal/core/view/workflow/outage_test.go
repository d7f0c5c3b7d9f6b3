package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// afterHiddenOutage gives a run, and a counter at 1 whose TTL has ended by one of two clocks.
func afterHiddenOutage(t *testing.T, p int) (c *cluster, h *held, key string) {
	c, key = newCluster(t), in(p, "counter")
	c.do(&api.Add{Key: key, Delta: 1, TtlMs: minute})
	c.at.Ceiling = c.at.Now + 2*minute
	c.term++
	return c, c.worker(home, longLease).begin("run"), key
}

func TestAStepTriesAgainWhileItsKeyMayHaveExpired(t *testing.T) {
	for _, p := range []int{home, site} {
		c, h, key := afterHiddenOutage(t, p)
		refusal := h.try("0", commit("count", add(key))).Error
		if c.settle(); p == site {
			refusal = h.await("0").GetStep().GetRefusal()
		}
		want(t, "the refusal", refusal.GetCode(), api.Code_CODE_CONFLICT)
		c.at.Now = c.at.Ceiling
		h.try("0", commit("count", &api.Add{Key: key, Delta: 5}))
		c.settle()
		want(t, "the counter", c.value(key), "5")
	}
}

func TestAnOutboxWaitsInOrderWhileItsKeyMayHaveExpired(t *testing.T) {
	for _, p := range []int{home, site} {
		c, h, key := afterHiddenOutage(t, p)
		h.step("0", sending(commit("count"), add(in(p, "before")), &api.Add{Key: key, Delta: 5}, add(in(p, "after"))))
		for range 2 {
			applied := c.apply(p, &viewpb.Entry{Relayed: [][]byte{api.Encode(c.unsent(home, p))}})
			c.refused(c.decode(applied.Relayed[0]), api.Code_CODE_UNAVAILABLE)
		}
		want(t, "the later write", c.value(in(p, "after")), "")
		c.at.Now = c.at.Ceiling
		c.settle()
		want(t, "the three writes", c.value(in(p, "before"))+c.value(key)+c.value(in(p, "after")), "151")
	}
}
