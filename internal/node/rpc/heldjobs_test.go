package rpc_test

import (
	"slices"
	"testing"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/node/rpc"
)

func TestATransactionThatPopsGetsPastABacklogUnderANewLimit(t *testing.T) { popPastABacklog(t) }

func TestAKeyedTransactionThatPopsGetsPastABacklogUnderANewLimit(t *testing.T) {
	popPastABacklog(t, rpc.IdempotencyHeader, "once")
}

func popPastABacklog(t *testing.T, headers ...string) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: nodetest.InMemory}).Addrs[0]
	g := dial(t, addr)
	transactions := apiconnect.NewTransactionsClient(g.http, g.url)
	push := &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: "jobs", Route: "depot"}}}
	for range 50 {
		must(transactions.Commit(g.ctx, &api.Transaction{Effects: slices.Repeat([]*api.Effect{push}, 200)}))(g)
	}
	admin := must(keelson.Connect(g.ctx, keelson.Options{Addr: addr}))(g)
	defer admin.Close()
	if err := keelson.NewQueue[[]byte]("jobs").SetLimit(g.ctx, admin, keelson.Limit{Concurrency: 5000}); err != nil {
		t.Fatal(err)
	}
	pop := &api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: "jobs", Route: "depot"}}}
	count := &api.Effect{Kind: &api.Effect_Add{Add: &api.Add{Key: "depot", Delta: 1}}}
	ctx, _ := g.with(headers...)
	must(transactions.Commit(ctx, &api.Transaction{Effects: []*api.Effect{pop, count}}))(g)
	if times := must(keelson.NewKeys[int]("").Get(g.ctx, admin, "depot"))(g); times != 1 {
		t.Errorf("it has applied %d times", times)
	}
}
