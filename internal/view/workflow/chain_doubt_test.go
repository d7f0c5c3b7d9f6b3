//go:build open

package workflow_test

import (
	"fmt"
	"testing"
)

// Each run makes a call and starts the next, a day later. The lost history was far too short to have had the later ones.
func TestAChainOfRunsIsNotHeldForEverAfterOneRecovery(t *testing.T) {
	c, w, h := afterLoss(t)
	held := 0
	const days = 10
	for day := range days {
		h.step("0", commit("read"))
		h.step("1", opening("charge"))
		if c.describe(h.id()).HasKeyInDoubt() {
			held++
			c.ok(h.handBack())
			c.control(h.id(), resume)
			h = w.take()
		}
		h.step("1", call("charge", ""))
		h.step("2", commit("next", startOf(in(home, fmt.Sprint("day-", day)))))
		h.finish("")
		c.pass(24 * 60 * minute)
		w = c.worker(home, longLease)
		h = w.take()
	}
	if held == days {
		t.Errorf("all %d runs were held, the last of them %d days after the recovery", days, days-1)
	}
}
