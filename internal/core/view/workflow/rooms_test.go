package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// The child starts a run with the id of its ended parent, and that run adopts it. Each is then the other's first follower.
func TestNewsOfALimitedRunDoesNotGoRoundForEver(t *testing.T) {
	c, w, parent := story(t)
	c.do(&api.Limit{Scope: &api.LimitScope{Workflow: "limited"}, Concurrency: 1})
	id := in(site, "kid")
	parent.step("0", child(id))
	parent.finish("done")
	c.settle()
	kid := c.worker(site, longLease).take()
	again, limited := child(parent.id()), child(in(site, "limited"))
	again.Step.Sent[0].GetStart().IfEnded, limited.Step.Sent[0].GetStart().Workflow = replace, "limited"
	kid.step("0", again)
	c.settle()
	w.take().step("0", adopt(id))
	c.settle()
	kid.step("1", limited)
	for range 10 {
		c.carry(site, home)
		c.carry(home, site)
	}
	want(t, "a message is still on its way", c.carry(site, home), false)
}
