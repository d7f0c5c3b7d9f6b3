package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

func TestADescriptionFollowsTheWorkersThatComeAndGo(t *testing.T) {
	c := newCluster(t)
	first := c.worker(home, longLease)
	id := first.begin("b1").id()
	want(t, "served", c.describe(id).Served, true)
	first.giveUp()
	want(t, "served after the worker has left", c.describe(id).Served, false)
	c.ok(c.try(first.command(&api.Renew{LeaseMs: longLease, Workflows: []string{"another"}})))
	want(t, "served by a worker of another workflow", c.describe(id).Served, false)
	c.worker(home, shortLease)
	want(t, "served by a new worker", c.describe(id).Served, true)
	c.pass(2 * shortLease)
	want(t, "served after its lease has run out", c.describe(id).Served, false)
}
