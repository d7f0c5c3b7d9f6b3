package workflow_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
)

func TestARunKeepsItsJobsPlaceAmongThoseWithOneOrderKey(t *testing.T) {
	c := newCluster(t)
	w, key := c.worker(home, longLease), in(home, "shipment")
	for _, id := range []string{"first", "first", "second", "third"} { // One is a repeat.
		c.do(&api.Push{Queue: jobs, OrderKey: key, RunId: in(home, id)})
	}
	h := w.take()
	w.findsNothing()
	h.continueAsNew("again")
	h = w.take()
	want(t, "the run after continuing as new", h.id(), in(home, "first"))
	h.finish("")

	w.findsNothing() // This claim takes the repeat.
	h = w.take()
	want(t, "the run after the repeat", h.id(), in(home, "second"))
	h.step("0", call("charge", "paid"))
	c.control(h.id(), pause)
	c.do(&api.Fork{RunId: h.id(), NewRunId: in(home, "heir"), FromStep: 1})
	want(t, "the run after a fork has taken over", w.take().id(), in(home, "heir"))
	w.findsNothing()
	c.control(in(home, "heir"), terminate)
	want(t, "the run after a terminate", w.take().id(), in(home, "third"))
}

// No run id can carry this route, so the runs have another.
func TestARunInAnotherPartitionKeepsItsJobsPlaceToo(t *testing.T) {
	c := newCluster(t)
	key := strings.Repeat("k", api.MaxNameBytes)
	workers := []*worker{c.worker(home, longLease), c.worker(site, longLease), c.worker(third, longLease)}
	const n = 8
	for i := range byte(n) {
		c.do(&api.Push{Queue: jobs, OrderKey: key, Payload: []byte{i}})
	}
	for i := range byte(n) {
		var runs []*held
		for range 2 {
			c.settle()
			for _, w := range workers {
				runs = append(runs, w.claim(10)...)
			}
		}
		want(t, "runs at once", len(runs), 1)
		want(t, "its job", runs[0].Input[0], i)
		runs[0].finish("")
	}
}

// No run id can carry these routes. The partition of a job's run loses the entries in which that began.
func TestAnOrderKeyGoesOnAfterARecoveryHasLostItsRun(t *testing.T) {
	partitions := []int{home, site, third}
	for i := range 24 {
		c, key := newCluster(t), fmt.Sprintf("%0*d", api.MaxNameBytes, i)
		if i%2 == 0 {
			key = fmt.Sprint("closing}", i)
		}
		for range 2 {
			c.do(&api.Push{Queue: jobs, OrderKey: key})
		}
		next := func() *held {
			t.Helper()
			for range 3 {
				c.settle()
				for _, p := range partitions {
					if runs := c.worker(p, longLease).claim(1); len(runs) > 0 {
						return runs[0]
					}
				}
			}
			t.Fatal("the key's jobs wait, though none of its runs is left")
			return nil
		}
		var recoveries []func()
		for _, p := range partitions {
			recoveries = append(recoveries, c.survivor(p))
		}
		slot := api.NameSlot(namespace, next().id())
		recoveries[slices.Index(partitions, owner(slot))]()
		c.pass(2 * longLease)
		next()
		want(t, "the run's slot", slot, api.RouteSlot(namespace, key)) // So no split can part them either.
	}
}
