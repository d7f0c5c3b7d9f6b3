package rpc_test

import (
	"testing"

	"connectrpc.com/connect"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node/nodetest"
)

func TestABoundOfZeroIsNotOneThatIsLeftOut(t *testing.T) {
	t.Parallel()
	g := dial(t, nodetest.Start(t, nodetest.Options{}).Addrs[0])
	limits, scope := service(g, apiconnect.NewLimitsClient), &api.LimitScope{Queue: "q"}
	must(limits.Set(g.ctx, &api.LimitChange{Scope: scope, Concurrency: new(uint32(2))}))(g)
	must(limits.Set(g.ctx, &api.LimitChange{Scope: scope, Rate: new(5.0)}))(g)
	for _, zero := range []*api.LimitChange{{Scope: scope, Concurrency: new(uint32)}, {Scope: scope, Rate: new(float64)}, {Scope: scope}} {
		if _, err := limits.Set(g.ctx, zero); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%v: got %v", zero, err)
		}
	}
	must(limits.Remove(g.ctx, &api.LimitRemoval{Scope: scope, Rate: true}))(g)
	if got := must(limits.List(g.ctx, new(api.ListLimits)))(g).Limits; len(got) != 1 || got[0].Concurrency != 2 || got[0].Rate != 0 {
		t.Errorf("the limits are %v", got)
	}

	streams := service(g, apiconnect.NewStreamsClient)
	must(streams.Retain(g.ctx, &api.RetentionChange{Stream: "s", MaxAgeMs: new(int64(9000)), MaxBytes: new(uint64(50))}))(g)
	must(streams.Retain(g.ctx, &api.RetentionChange{Stream: "s", MaxAgeMs: new(int64)}))(g)
	if _, err := streams.Retain(g.ctx, &api.RetentionChange{Stream: "s"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a retention without a bound: got %v", err)
	}
	onlyAge := &api.Transaction{Effects: []*api.Effect{{Kind: &api.Effect_Retain{Retain: &api.Retain{Stream: "s", MaxAgeMs: 9000}}}}}
	if _, err := service(g, apiconnect.NewTransactionsClient).Commit(g.ctx, onlyAge); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a transaction that leaves a bound out: got %v", err)
	}
	if got := must(streams.Describe(g.ctx, &api.DescribeStream{Stream: "s"}))(g); got.MaxAgeMs != 0 || got.MaxBytes != 50 {
		t.Errorf("the stream is %v", got)
	}
}
