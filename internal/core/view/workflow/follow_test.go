package workflow_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

func TestOneRunUsesASharedChildInManyStarts(t *testing.T) {
	c, w, h := story(t)
	shared, other := c.worker(site, longLease).begin("shared"), w.begin("other")
	const starts = 3 * api.MaxFollowers
	for i := range starts {
		h.startAndAwait(i, adopt(shared.id()))
	}
	other.startAndAwait(0, adopt(shared.id()))
	c.settle()
	shared.finish("done")
	c.settle()
	for i := range starts {
		want(t, "the result", string(h.await(fmt.Sprintf("0.%d/1", i)).GetStep().GetEvent().GetResult()), "done")
	}
	want(t, "the other's result", string(other.await("0.0/1").GetStep().GetEvent().GetResult()), "done")
}

func TestAForkStandsInForARunThatAStartHasUsed(t *testing.T) {
	c, _, h := story(t)
	payment := c.worker(site, longLease).begin("payment")
	h.startAndAwait(0, adopt(payment.id()))
	c.settle()
	c.forkChild(payment).finish("paid")
	c.settle()
	want(t, "the result", string(h.await("0.0/1").GetStep().GetEvent().GetResult()), "paid")
}

func TestAChildsSmallResultFitsBesideLargeOnes(t *testing.T) {
	c, _, h := story(t)
	const large, all = 9, 200
	kids := make([]*held, all)
	for i := range kids {
		kids[i] = c.startAndTake(h, fmt.Sprintf("0.%d/0", i), in(site, fmt.Sprint("kid", i)))
		h.step(fmt.Sprintf("0.%d/1", i), awaitChild(kids[i].id()))
	}
	for i, kid := range kids {
		result := largest[:2000]
		if i < large {
			result = largest[:1_030_000]
		}
		kid.finish(result)
		c.settle()
		want(t, "bytes in the result", len(h.await(fmt.Sprintf("0.%d/1", i)).GetStep().Event.Result), len(result))
	}
}
