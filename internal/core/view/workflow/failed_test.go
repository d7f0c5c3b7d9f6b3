package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestAParentThatHasFailedAndCanceledItsChildGoesForwardNoMore(t *testing.T) {
	for name, forward := range map[string]func(*held){
		"a step":          func(h *held) { h.step("1", child(in(third, "shipment"))) },
		"a result":        func(h *held) { h.finish("shipped") },
		"continue as new": func(h *held) { h.continueAsNew("next") },
	} {
		t.Run(name, func(t *testing.T) {
			family(t, func(c *cluster, _ *worker, parent *held, _ *worker, id string) {
				kid := c.startAndTake(parent, "0", id)
				parent.step("1", refund())
				c.settle()
				kid.fail()
				c.wantAwaitedChildren(parent.id())

				forward(c.takeAt(parent.id()))
				info := c.describe(parent.id())
				want(t, "the trouble", info.Failure.GetKind(), api.Failure_KIND_MISMATCH)
				want(t, "the steps", info.Steps, 1)

				c.pass(minute)
				again := c.takeAt(parent.id())
				want(t, "the compensation", show(again.step("1", refund()).Event), "1:refund")
				again.fail()
				want(t, "the status", c.describe(parent.id()).Status, api.RunStatus_RUN_STATUS_FAILED)
			})
		})
	}
}
