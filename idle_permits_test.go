//go:build open

package keelson_test

import (
	"context"
	"testing"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/internal/node/nodetest"
)

// No job is leased at any time, so the limit has all of its room.
func TestJobsThatNobodyPopsDoNotUseUpALimit(t *testing.T) {
	f := newFixture(t, nodetest.Options{})
	f.ok(chores.SetLimit(f.ctx, f.client, keelson.Limit{Concurrency: 3}))
	for range 3 {
		f.ok(errorOf(chores.Push(f.ctx, f.client, 1, keelson.PushOptions{Route: "a truck that is off the road"})))
	}
	f.ok(errorOf(chores.Push(f.ctx, f.client, 2, keelson.PushOptions{Route: "a truck at work"})))
	patient, cancel := context.WithTimeout(f.ctx, 40*time.Second)
	defer cancel()
	if _, err := chores.Pop(patient, f.client, keelson.PopOptions{Route: "a truck at work"}); err != nil {
		info, _ := chores.Describe(f.ctx, f.client)
		t.Errorf("a consumer has waited 40 s for its job, under a limit of 3 leases of which none is out: %+v", info)
	}
}
