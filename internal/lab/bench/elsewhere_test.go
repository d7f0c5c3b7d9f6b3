package bench

import (
	"strings"
	"testing"
	"time"

	"keelson.dev/keelson/internal/lab/bench/fill"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/lab/cluster/fault"
	"keelson.dev/keelson/internal/lab/kit/parallel"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("want an error with %q: %v", text, err)
	}
}

func TestTheSkewOfSomebodyElsesNodeIsMeasuredAndBounded(t *testing.T) {
	t.Parallel()
	opts, n := options(t, small+`}`), clustertest.Start(t, cluster.Options{Nodes: 1, Faulty: true}).Nodes[0]
	opts.Addr = n.Addr
	must(t, errorOf(n.Impose(t.Context(), fault.Conditions{Skew: 15 * time.Millisecond})))
	if skew := pass(t, opts).Skew; skew < 15 {
		t.Errorf("a clock that is 15 ms ahead was measured as %v ms", skew)
	}
	must(t, errorOf(n.Impose(t.Context(), fault.Conditions{Skew: time.Second})))
	wantError(t, errorOf(Run(t.Context(), opts)), "the limit is 50ms")
}

// Its own nodes share its clock. So timers that fire early are their fault, even if their clocks are the cause.
func TestNoSkewExcusesTheBenchmarksOwnNodes(t *testing.T) {
	t.Parallel()
	opts := options(t, small+`}`)
	opts.PowerCut = true // for nodes that can be given faults
	ctx, r := setUpRun(t, opts)
	r.PowerCut = false
	for _, n := range r.cluster.Nodes {
		must(t, errorOf(n.Impose(ctx, fault.Conditions{Skew: 10 * time.Second})))
	}
	must(t, r.play(ctx))
	wantBroken(ctx, t, r, "no timer fired early")
}

func TestEachNodeOfSomebodyElsesClusterCanBeFilledByItself(t *testing.T) {
	t.Parallel()
	opts := options(t, small+`, "truck_pallets": 100000, "sleeping": {"count": 2000, "wakes_per_s": 50, "cloned": true}}`)
	c, s := clustertest.Start(t, cluster.Options{Nodes: 3, Partitions: 2}), opts.Workload.Schedule()
	opts.Addr = c.Nodes[0].Addr
	fillFolder := func(n *cluster.Node) error { return errorOf(fill.Folder(t.Context(), n.Dir, s)) }
	must(t, fill.Patterns(t.Context(), c.Credentials, opts.Addr, s))
	wantError(t, errorOf(Run(t.Context(), opts)), "tidewell fill")
	wantError(t, fillFolder(c.Nodes[0]), "stop the node first")
	must(t, parallel.Each(c.Nodes, (*cluster.Node).Terminate), parallel.Each(c.Nodes, fillFolder))
	wantError(t, fillFolder(c.Nodes[0]), "already")
	must(t, parallel.Each(c.Nodes, func(n *cluster.Node) error { return n.Start(t.Context()) }), c.AwaitHealthy(t.Context()))
	pass(t, opts)
}
