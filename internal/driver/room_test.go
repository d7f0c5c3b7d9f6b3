package driver_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

// Callers who await runs take all of their room, and never give it back. What would end their wait must still be sent.
func TestWaitingRequestsDoNotKeepOutThoseOfAnotherPurpose(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Partitions: 1, Configure: nodetest.InMemory})
	full, awaits := make(chan struct{}), 0
	c := connect(t, &tap{onCall: func(r *request) *api.Error {
		if r.query.GetDescribeRun() == nil {
			return api.Errorf(api.Code_CODE_DENIED, "it has arrived")
		}
		if awaits++; awaits == driver.RoomForWaits {
			close(full)
		}
		return nil
	}, onAnswer: func(*request, *api.Answer) bool { return false }}, cluster.Addrs...)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for range driver.RoomForWaits {
		callers.Go(func() { _, _ = c.AwaitRun(ctx, "", "r", "") })
	}
	select {
	case <-full:
	case <-ctx.Done():
		t.Fatal("the waits were not sent")
	}

	claim := &api.Claim{Lease: 1, Limit: 1, Sources: []*api.Claim_Source{{Workflow: "w"}}}
	_, claimErr := c.Do(ctx, &api.Command{WaitMs: 1000, Effects: []*api.Effect{{Kind: &api.Effect_Claim{Claim: claim}}}})
	_, popErr := c.Pop(ctx, "", &api.Pop{Queue: "q", Limit: 1}, time.Second)
	_, readErr := c.Ask(ctx, &api.Query{WaitMs: 1000, Kind: &api.Query_Read{Read: &api.Read{Stream: "s"}}})
	for _, err := range []error{claimErr, popErr, readErr} {
		if driver.Refusal(err).GetCode() != api.Code_CODE_DENIED {
			t.Errorf("it was not sent: %v", err)
		}
	}
}
