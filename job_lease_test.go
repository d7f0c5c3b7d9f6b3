package keelson

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
)

func newTestClient(t *testing.T) (*nodetest.Cluster, *Client) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Configure: nodetest.InMemory})
	client, err := Connect(t.Context(), Options{Addr: cluster.Addrs[0]})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return cluster, client
}

func TestAHandlerGetsNoMoreTimeThanIsLeftOfItsLeaseAfterAPause(t *testing.T) {
	_, client := newTestClient(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	jobs := NewQueue[int]("jobs")
	_, pushed := jobs.Push(ctx, client, 1)
	job, popped := jobs.Pop(ctx, client, PopOptions{Lease: time.Hour})
	k := &leaseKeeper{client: client, lease: job.Lease, length: time.Hour, since: time.Now()}
	if err := errors.Join(pushed, popped, k.confirm(ctx)); err != nil {
		t.Fatal(err)
	}
	k.since = k.since.Add(-k.length) // The pause has taken all of the lease.
	if err := k.keep(ctx); ctx.Err() != nil {
		t.Errorf("the handler was left to work on: %v", err)
	}
}

func TestAMemberWaitsForAPlaceThatADeadOneStillHas(t *testing.T) {
	_, client := newTestClient(t)
	scans := NewStreams[int]("")
	if _, err := scans.Append(t.Context(), client, "s", []int{1}); err != nil {
		t.Fatal(err)
	}
	for i := range api.MaxGroupMembers {
		sync := &api.SyncGroup{Group: "g", Member: fmt.Sprint(i), LeaseMs: (10 * time.Minute).Milliseconds()}
		if i == api.MaxGroupMembers-1 {
			sync.LeaseMs = 1000
		}
		if _, err := client.do(t.Context(), &api.Command{Effects: []*api.Effect{{Kind: &api.Effect_SyncGroup{SyncGroup: sync}}}}); err != nil {
			t.Fatal(err)
		}
	}
	handled := errors.New("a record was handled")
	err := scans.Consume(t.Context(), client, "g", GroupOptions{Streams: []string{"s"}, Lease: time.Minute},
		func(context.Context, Record[int]) error { return handled })
	if !errors.Is(err, handled) {
		t.Error(err)
	}
}

func TestAWaitToTryAgainStopsAStepsClock(t *testing.T) {
	cluster, client := newTestClient(t)
	var stopwatch driver.Stopwatch
	ctx := context.WithValue(t.Context(), driver.StopwatchKey{}, &stopwatch)
	cluster.Await("a wait for a right to be counted", func() bool {
		for range 100 {
			go client.driver.AwaitRetryRight(ctx, client.namespace, "k")
		}
		waited, _ := stopwatch.Read(time.Now().Add(time.Second))
		return waited > 0
	})
}
