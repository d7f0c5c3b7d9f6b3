package worker

import (
	"context"
	"log/slog"
	"strconv"
	"sync"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

func TestAClaimThatComesBackFullStartsAnother(t *testing.T) {
	t.Parallel()
	addrs, _ := StartCluster(t)
	d, err := driver.Connect(t.Context(), driver.Options{Addrs: addrs})
	must(t, err)
	defer d.Close()
	backlog := new(api.Command)
	for i := range claimLimit {
		backlog.Effects = append(backlog.Effects, &api.Effect{Kind: &api.Effect_Start{Start: &api.Start{Workflow: "flow", RunId: "{r}" + strconv.Itoa(i)}}})
	}
	_, err = d.Do(t.Context(), backlog)
	must(t, err)

	leases := make(chan *lease, 1)
	flow := func(main *Branch, _ []byte) *api.Finish {
		select {
		case leases <- main.run.lease:
		default:
		}
		return &api.Finish{Outcome: &api.Finish_Result{}}
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		_ = Run(ctx, Config{
			Driver: d, Namespace: api.DefaultNamespace, Name: "worker", MaxRuns: 2048, MaxCalls: 8, Logger: slog.New(slog.DiscardHandler),
			Handlers: map[string]Handler{"flow": flow}, Sources: []*api.Claim_Source{{Workflow: "flow"}},
		})
	})
	if n := (<-leases).extraClaims.Load(); n != 1 {
		t.Errorf("there are %d further claims, want 1", n)
	}
}
