package rpc_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

// Each of these must either be refused, or do what the method of its own does.
func TestATransactionWithOneEffectMeansTheSameWhateverTheLayout(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Partitions: 4})
	queues := apiconnect.NewQueuesClient(c.Client.At(c.Addrs[0]))
	check := func(t *testing.T, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	commit := func(t *testing.T, effect *api.Effect) (result *api.Result, refused bool) {
		got, err := apiconnect.NewTransactionsClient(c.Client.At(c.Addrs[0])).Commit(t.Context(), &api.Transaction{Effects: []*api.Effect{effect}})
		if driver.WireRefusal(err).GetCode() == api.Code_CODE_INVALID {
			return nil, true
		}
		check(t, err)
		return got.Results[0], false
	}
	// fill pushes ten jobs, which live in the first partition or else in the others.
	fill := func(t *testing.T, queue string, first, dead bool) {
		for i, pushed := 0, 0; pushed < 10; i++ {
			route := fmt.Sprint("route-", i)
			if (c.Layout.Owner(api.RouteSlot(api.DefaultNamespace, route)).Slot == 0) != first {
				continue
			}
			pushed++
			_, err := queues.Push(t.Context(), &api.Push{Queue: queue, Route: route, MaxAttempts: 1})
			check(t, err)
			if dead {
				popped, err := queues.Pop(t.Context(), &api.PopRequest{Queue: queue, Route: route})
				check(t, err)
				_, err = queues.Release(t.Context(), &api.Release{Lease: popped.Jobs[0].Lease})
				check(t, err)
			}
		}
	}
	describe := func(t *testing.T, queue string) *api.QueueInfo {
		info, err := queues.Describe(t.Context(), &api.DescribeQueue{Queue: queue})
		check(t, err)
		return info
	}

	t.Run("a pop says that a queue is empty only if it is", func(t *testing.T) {
		fill(t, "ready", false, false)
		if result, refused := commit(t, &api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "ready"}}}); !refused && len(result.GetPop().GetJobs()) == 0 {
			t.Errorf("the pop found no job, and the queue has %v", describe(t, "ready"))
		}
	})
	t.Run("a redrive says that there are no more only if there are none", func(t *testing.T) {
		fill(t, "dead", false, true)
		result, refused := commit(t, &api.Effect{Kind: &api.Effect_Redrive{Redrive: &api.Redrive{Queue: "dead"}}})
		if left := describe(t, "dead").Dead; !refused && !result.GetRedrive().GetMore() && left > 0 {
			t.Errorf("the redrive answered {%v}, and %d dead letters are left", result.GetRedrive(), left)
		}
	})
	t.Run("a discard needs a job's id or a limit", func(t *testing.T) {
		fill(t, "kept", true, true)
		commit(t, &api.Effect{Kind: &api.Effect_Redrive{Redrive: &api.Redrive{Queue: "kept", JobId: "", Discard: true}}})
		if left := describe(t, "kept").Dead; left != 10 {
			t.Errorf("a discard with an empty id has deleted %d of 10 dead letters", 10-left)
		}
	})
}

func TestARepeatedCommitGivesNoJobWhoseLeaseHasEnded(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{}).Addrs[0])
	queues := service(g, apiconnect.NewQueuesClient)
	must(queues.Push(g.ctx, &api.Push{Queue: "q", Route: "r"}))(g)
	pop := func() *api.PopResult {
		ctx, call := connect.NewClientContext(g.ctx)
		call.RequestHeader().Set(rpc.IdempotencyHeader, "once")
		tx := &api.Transaction{Effects: []*api.Effect{{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "q", Route: "r", LeaseMs: 600_000}}}}}
		return must(service(g, apiconnect.NewTransactionsClient).Commit(ctx, tx))(g).Results[0].GetPop()
	}
	first, again := pop(), pop()
	if len(first.Jobs) != 1 || len(again.Jobs) != 1 || again.Jobs[0].Lease != first.Jobs[0].Lease {
		t.Fatalf("the pop gave %v, and its repeat %v", first, again)
	}
	must(queues.Release(g.ctx, &api.Release{Lease: first.Jobs[0].Lease}))(g)
	if late := pop(); len(late.Jobs) != 0 || late.Lost != 1 {
		t.Errorf("after the lease had ended, a repeat gave %v", late)
	}
}
