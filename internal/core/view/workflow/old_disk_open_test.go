//go:build open

package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
)

// The site's disks go back to a time in the term that refused the step, so home knows of no later leader.
func TestARefusedStepDoesNotComeBackOnOldDisksOfTheSameTerm(t *testing.T) {
	c, _, h := story(t)
	gate, key := in(site, "gate"), in(site, "n")
	attempt := commit("remote", add(key))
	attempt.Conditions = []*api.Condition{wrap(new(api.Condition), &api.KeyCondition{Key: gate, Value: []byte("open")})}
	c.do(&api.Put{Key: gate, Value: []byte("open")})
	h.step("0", attempt)
	request, old := c.unsent(home, site), c.copyOf(site)
	term, counter := c.term, c.partitions[site].machine.Counter()

	c.do(&api.Put{Key: gate, Value: []byte("shut")})
	c.settle()
	c.pass(2 * second)
	c.settle()
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	if c.heardAfter(term, counter) {
		return // The site waits for an operator.
	}
	c.partitions[site].store, c.partitions[site].machine = old, view.New(old)
	c.term++
	c.receive(request) // from a former leader of home that wakes
	want(t, "the effect of the refused step", c.value(key), "")
}
