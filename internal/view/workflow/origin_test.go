package workflow_test

import (
	"testing"

	"keelson.dev/keelson/api"
)

// Each run lasts so long that nothing is left of the one before it, and a job comes only when its id is free again.
func TestRunsThatOneCommandStartsUnderOneIDHaveTheirOwnIncarnations(t *testing.T) {
	id := in(home, "truck")
	job := func(n int64) *api.Push { return &api.Push{Queue: jobs, RunId: id, DelayMs: n * 2 * retention} }
	step := func(cmd *api.Command) func(*cluster) {
		return func(c *cluster) {
			h := c.worker(home, longLease).begin("sender")
			h.step("0", cmd)
			h.finish("")
		}
	}
	for name, send := range map[string]func(*cluster){
		"signals": func(c *cluster) {
			c.ok(c.try(&api.Command{Effects: effects(withStart(id, "a"), withStart(id, "b"), withStart(id, "c"))}))
		},
		"jobs":                       func(c *cluster) { c.ok(c.try(&api.Command{Effects: effects(job(0), job(1), job(2))})) },
		"signals from an outbox":     step(sending(commit("send"), withStart(id, "a"), withStart(id, "b"), withStart(id, "c"))),
		"a step's jobs and its sent": step(sending(commit("send", job(0)), job(1), job(2))),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			send(c)
			seen := map[string]bool{}
			for range 3 {
				h := c.worker(home, longLease).take()
				seen[string(h.Incarnation)] = true
				h.read("0")
				h.finish("")
				c.pass(2*retention + 1)
			}
			want(t, "different incarnations", len(seen), 3)
		})
	}
}
