package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/directory"
	"keelson.dev/keelson/internal/directory/placement"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// This script changes its cluster, so it shares it with no other.
func TestReshaping(t *testing.T) {
	t.Parallel()
	addrs := nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 1}).Addrs
	testscript.Run(t, testscript.Params{Dir: "testdata/reshape", Setup: func(env *testscript.Env) error {
		env.Setenv("KEELSON_ADDR", addrs[0])
		env.Setenv("LAST_ADDR", addrs[3])
		return nil
	}})
}

// runCluster runs a verb of the noun cluster in this process.
func runCluster(ctx context.Context, args ...string) error {
	root := newRoot()
	root.SetArgs(append([]string{"cluster"}, args...))
	root.SetOut(io.Discard)
	return root.ExecuteContext(ctx)
}

func TestAChangeWithoutTheDirectorySaysWhatItNeeds(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	cluster.Stop(0)
	cluster.Stop(1)
	err := runCluster(t.Context(), "split", "1", "--addr", cluster.Addrs[2], "--timeout", "10s")
	if refusal := driver.Refusal(err); !strings.Contains(refusal.GetMessage(), "a majority of the directory's replicas") || refusal.OutcomeUnknown {
		t.Fatalf("got %v", err)
	}
}

func TestANodeThatCannotAnswerIsPassedOverFromThenOn(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	empty, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listener})
	if err != nil {
		t.Fatal(err)
	}
	defer empty.Close()
	member := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	s := &session{globals: &globals{addr: empty.Addr() + "," + member, timeout: time.Minute}, ctx: t.Context()}
	if _, err := administer(s, apiconnect.ClusterClient.GetLayout, &api.Empty{}); err != nil || s.addr != member+","+empty.Addr() {
		t.Fatalf("got %v, and the order is now %s", err, s.addr)
	}
}

// Nodes that are frozen accept connections, and answer nothing. Were each given a share of the
// time-out in turn, the last address would be tried only long after that has ended.
func TestFrozenNodesDoNotUseUpTheTimeOut(t *testing.T) {
	t.Parallel()
	var addrs []string
	for range 200 {
		frozen, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer frozen.Close()
		addrs = append(addrs, frozen.Addr().String())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := &session{globals: &globals{addr: strings.Join(addrs, ","), timeout: time.Second}, ctx: ctx}
	if _, err := s.fetchStatus(); driver.Refusal(err).GetCode() != api.Code_CODE_UNAVAILABLE || driver.Refusal(err).OutcomeUnknown || ctx.Err() != nil {
		t.Fatalf("with all nodes frozen, got %v; the test's own deadline: %v", err, ctx.Err())
	}
	s.addr, s.timeout = s.addr+","+nodetest.Start(t, nodetest.Options{}).Addrs[0], time.Minute
	if _, err := s.fetchStatus(); err != nil {
		t.Fatal(err)
	}
}

func TestAnInterruptedOperationIsNotCalledUnknownButExitsSo(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	_, _, err := (&follower{session: &session{ctx: ctx}}).look(1)
	if !strings.HasSuffix(err.Error(), "goes on: see `keelson cluster status`") || !driver.Refusal(err).GetOutcomeUnknown() {
		t.Fatalf("got %v", err)
	}
}

func TestALongWaitSaysWhatItIsFor(t *testing.T) {
	var out, result strings.Builder
	var now time.Time
	cmd := newRoot()
	cmd.SetErr(&out)
	tell := (&session{globals: new(globals), cmd: cmd, out: &result}).waitTeller(func() time.Time { return now })
	for _, amiss := range []string{"brief", "down", "down", "down", "behind", "brief"} {
		now = now.Add(tellEvery / 2)
		tell(errors.New(amiss))
	}
	if out.String() != "not yet: down\nnot yet: behind\n" || result.Len() > 0 {
		t.Fatalf("it said %q on standard error, and %q on standard output", out.String(), result.String())
	}
}

func TestTheStatusOfAThousandNodesShowsWhatNeedsAttention(t *testing.T) {
	init := &api.Init{Partitions: 333}
	for i := range 999 {
		init.Addrs = append(init.Addrs, fmt.Sprint("node:", i+1))
	}
	layout, refusal := directory.Plan(init)
	if refusal != nil {
		t.Fatal(refusal)
	}
	status := &api.ClusterStatus{Layout: layout}
	for _, n := range layout.Nodes {
		status.Nodes = append(status.Nodes, &api.NodeStatus{Node: n})
	}
	for _, p := range layout.Partitions {
		for _, id := range p.Nodes {
			status.Nodes[id-1].Replicas = append(status.Nodes[id-1].Replicas, &api.ReplicaStatus{Partition: p.Id, Role: "follower"})
		}
	}
	status.Nodes[776] = &api.NodeStatus{Node: layout.Nodes[776], Error: "connection refused"}
	layout.Nodes[500].Duty = api.Duty_DUTY_DRAIN
	status.Operations = placement.Operations(layout, nil)

	show := func(all bool) string {
		var out strings.Builder
		if err := (&session{globals: new(globals), out: &out}).printStatus(status, all); err != nil {
			t.Fatal(err)
		}
		return strings.Join(strings.FieldsFunc(out.String(), func(r rune) bool { return r == ' ' }), " ")
	}
	brief := show(false)
	for _, want := range []string{"777 node:777 - silent 1 0 - connection refused", "501 node:501 - draining", " 777 unreachable", "drain node 501"} {
		if !strings.Contains(brief, want) {
			t.Errorf("it lacks %q:\n%s", want, brief)
		}
	}
	if lines, all := strings.Count(brief, "\n"), strings.Count(show(true), "\n"); lines > 20 || all < 2000 {
		t.Errorf("%d lines, and %d with --all", lines, all)
	}
}

func TestStatusCountsLeadersByZoneAndMarksThePreferred(t *testing.T) {
	t.Parallel()
	addrs := nodetest.Start(t, nodetest.Options{Nodes: 3, Empty: true, Configure: func(i int, cfg *node.Config) {
		cfg.Zone = []string{"a", "b", "c"}[i]
	}}).Addrs
	for _, step := range []struct{ args, want string }{
		{"init --partitions 2 --leader-zones b", "founded"},
		{"wait", ""},
		{"status", "leaders by zone: a 0, b 2 (preferred), c 0\n"},
		{"configure --run-retention 1h", " b\n"},
		{"configure --leader-zones=", " all alike\n"},
		{"status", "leaders by zone: a 0, b 2, c 0\n"},
	} {
		var out strings.Builder
		root := newRoot()
		root.SetArgs(strings.Fields("cluster " + step.args + " --addr " + strings.Join(addrs, ",")))
		root.SetOut(&out)
		if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), step.want) {
			t.Fatalf("%s: %v, and %q is not in\n%s", step.args, err, step.want, &out)
		}
	}
}
