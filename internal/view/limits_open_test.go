//go:build open

package view_test

import (
	"fmt"
	"testing"

	"keelson.dev/keelson/api"
)

// Z3: patience with jobs that nobody pops is kept for each route and each fairness key, so jobs that share neither never use it up.
func TestAFlowOfNewKeysAndRoutesThatNobodyPopsDoesNotSlowAnotherKeyForLong(t *testing.T) {
	f := newFleet(t, 1)
	f.set(&api.Limit{Scope: &api.LimitScope{Queue: "q"}, Concurrency: 3})
	f.settle()
	for range 300 {
		f.must(f.parts[0], &api.Push{Queue: "q", Route: "at work", FairnessKey: "at work"})
	}
	done := 0
	for i := range 900 {
		if away := fmt.Sprint("away ", i); i%10 == 0 {
			f.must(f.parts[0], &api.Push{Queue: "q", Route: away, FairnessKey: away})
		}
		f.settle()
		for _, job := range f.must(f.parts[0], &api.Pop{Queue: "q", Route: "at work", Limit: 3}).GetPop().GetJobs() {
			f.must(f.parts[0], &api.Ack{Lease: job.Lease})
			done++
		}
		f.pass(100)
	}
	if done < 300 {
		t.Fatalf("%d jobs of 300 are done after 90 s", done)
	}
}
