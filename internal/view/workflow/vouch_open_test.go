//go:build open

package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view"
)

// L32: the vouch goes on from a deposed leader, in whose log the first attempt has succeeded.
func TestAVouchForADeposedLeaderDoesNotApplyAStepThatWentElsewhereTwice(t *testing.T) {
	c, _, h := story(t)
	first, second := in(site, "n"), in(third, "n")
	h.step("0", commit("remote", add(first)))
	request, majority := c.unsent(home, site), c.copyOf(site)
	c.receive(request)
	vouch := c.oldDisk(site)

	c.partitions[site].store, c.partitions[site].machine = majority, view.New(majority)
	c.term++
	c.do(&api.Put{Key: first, Value: []byte("text")}) // It has the step refused.
	c.settle()
	h.step("0", commit("remote", add(second)))
	c.settle()
	c.wantHistory(h.id(), "0:remote")

	vouch()
	c.wantPausedOver(h.id(), "go on past the step")
	want(t, "the effects of both attempts", c.value(first)+"/"+c.value(second), "/1")
}
