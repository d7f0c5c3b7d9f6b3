//go:build open

package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view"
	"keelson.dev/keelson/internal/view/viewpb"
)

// K16: the majority's refusal comes under the id of a half that was split off in the lost time, so home's marks do not overtake the heir.
func TestAStepThatALostHalfHasRefusedIsNotAppliedTwice(t *testing.T) {
	c, _, h := story(t)
	gate, first, again := in(site, "gate"), in(site, "n"), in(third, "n")
	attempt := commit("remote", add(first))
	attempt.Conditions = []*api.Condition{wrap(new(api.Condition), &api.KeyCondition{Key: gate, Value: []byte("open")})}
	c.do(&api.Put{Key: gate, Value: []byte("open")})
	h.step("0", attempt)
	majority, confirmed, counter := c.copyOf(site), c.copyOf(site), c.partitions[site].machine.Counter()
	c.receive(c.unsent(home, site))
	heir, term := c.copyOf(site), c.term

	c.partitions[site].store, c.partitions[site].machine = majority, view.New(majority)
	c.term++
	whole := c.partitions[site].config
	whole.Slot++ // The lower half keeps one slot, which nobody uses.
	c.apply(site, &viewpb.Entry{Split: &viewpb.Split{Partition: 99, Slot: whole.Slot, SlotEnd: whole.SlotEnd}})
	c.apply(site, &viewpb.Entry{Config: &viewpb.Config{LayoutVersion: 1, Partition: 99, ClusterId: whole.ClusterId}}) // It goes on as the new half.
	c.do(&api.Put{Key: gate, Value: []byte("shut")})
	c.carry(home, site)
	c.pass(2 * second)
	c.receive(c.unsent(site, home))
	want(t, "refusal", c.ok(h.await("0")).GetStep().GetRefusal().GetCode(), api.Code_CODE_CONFLICT)
	h.step("0", commit("remote", add(again)))
	c.carry(home, third)
	c.carry(third, home)

	if c.heardAfter(term, counter) {
		heir = confirmed
	}
	c.recoverFrom(site, heir)
	c.hearOfRecovery()
	c.settle()
	want(t, "the effects of both attempts", c.value(first)+c.value(again), "1")
}
