package trials

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/examples/tidewell/gateway"
	"keelson.dev/keelson/internal/lab/chaos/clients"
	"keelson.dev/keelson/internal/lab/chaos/history"
	"keelson.dev/keelson/internal/lab/cluster"
	"keelson.dev/keelson/internal/lab/cluster/clustertest"
	"keelson.dev/keelson/internal/node/rpc"
)

const (
	// giveUp ends a trial that is stuck.
	giveUp = 4 * time.Minute
	// chance is how long a node gets to give an answer that it must not give: more than an election takes.
	chance = 3 * time.Second
)

var texts = keelson.NewKeys[string]("")

// trial is a cluster, as a rule of three nodes with one partition.
type trial struct {
	*testing.T
	*cluster.Cluster
	ctx context.Context
	// steps is the file that its worker writes to, if it has one.
	steps string
}

func newTrial(t *testing.T) *trial {
	return newTrialOf(t, cluster.Options{Faulty: true, ShortLog: true})
}

func newTrialOf(t *testing.T, opts cluster.Options) *trial {
	t.Parallel()
	c := clustertest.Start(t, opts)
	ctx, cancel := context.WithTimeout(t.Context(), giveUp)
	t.Cleanup(cancel)
	tr := &trial{T: t, Cluster: c, ctx: ctx}
	t.Cleanup(func() { tr.check(cluster.CheckLogs(c.All())) })
	return tr
}

func (t *trial) check(errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func (t *trial) await(what string, happened func() bool) {
	t.Helper()
	for !happened() {
		select {
		case <-t.ctx.Done():
			t.Fatalf("gave up waiting until %s; the replicas are %v", what, t.Replicas(context.Background(), 1))
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// roles names the nodes as they stand.
func (t *trial) roles() (leader, follower, other *cluster.Node) {
	t.Helper()
	leader, err := t.Leader(t.ctx, 1)
	t.check(err)
	rest := slices.DeleteFunc(slices.Clone(t.Nodes), func(n *cluster.Node) bool { return n == leader })
	return leader, rest[0], rest[1]
}

func (t *trial) replica(n *cluster.Node) *api.ReplicaStatus { return t.Replicas(t.ctx, 1)[n] }

func (t *trial) awaitSuccessor(deposed *cluster.Node) {
	t.Helper()
	t.await("another node leads", func() bool {
		leader, _, _ := t.roles()
		return leader != deposed
	})
}

func (t *trial) isolate(n *cluster.Node) cluster.Heal {
	t.Helper()
	heal, err := t.Partition(t.ctx, []*cluster.Node{n}, t.Nodes)
	t.check(err)
	return heal
}

// connect makes a client that begins at the given node.
func (t *trial) connect(first *cluster.Node) *keelson.Client {
	t.Helper()
	client, err := keelson.Connect(t.ctx, keelson.Options{Addr: first.Addr + "," + strings.Join(t.Addrs(), ",")})
	t.check(err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (t *trial) startLoad(workloads ...clients.Workload) *clients.Load {
	t.Helper()
	load, err := clients.Start(t.ctx, t.Cluster, 1, workloads...)
	t.check(err)
	t.Cleanup(load.Close)
	t.progress(load)
	return load
}

func (t *trial) progress(load *clients.Load) {
	t.Helper()
	t.check(load.AwaitProgress(t.ctx, 500))
}

// judge fails if any promise was broken, or if one of those named was not put to the test.
func (t *trial) judge(load *clients.Load, tested ...history.Promise) {
	t.Helper()
	t.check(load.Settle(t.ctx, t.Cluster))
	ops := load.Ops()
	if t.steps != "" {
		lines, unreadable := os.ReadFile(t.steps)
		steps, malformed := history.Read(lines)
		t.check(unreadable, malformed)
		ops = append(ops, steps...)
	}
	for _, v := range history.Check(ops) {
		if len(v.Broken) > 0 {
			t.Errorf("%s: broken %d times, first: %s", v.Promise, len(v.Broken), v.Broken[0])
		}
		if slices.Contains(tested, v.Promise) && v.Checked == 0 {
			t.Errorf("%s: nothing was checked", v.Promise)
		}
	}
}

// ask reads a key through one node. It returns "" if the node gives no answer in its chance.
func (t *trial) ask(n *cluster.Node, key string, stale bool) string {
	ctx, cancel := context.WithTimeout(t.ctx, chance)
	defer cancel()
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(rpc.StaleHeader, fmt.Sprint(stale))
	entry, err := apiconnect.NewKeysClient(http.DefaultClient, "http://"+n.Addr).Get(ctx, &api.Get{Key: key})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return "absent"
	}
	return string(entry.GetValue())
}

// startGateway runs a payment gateway until the trial ends.
func (t *trial) startGateway(behavior gateway.Behavior) (addr string) {
	t.Helper()
	server, err := gateway.Open(filepath.Join(t.TempDir(), "ledger"), 1, func() gateway.Behavior { return behavior })
	t.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	t.check(err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() {
		_ = server.Close()
		serving.Wait()
	})
	return listener.Addr().String()
}

// startWorker runs a worker and a payment gateway until the trial ends, and gives the bookings that use them.
// judge reads what the worker writes down.
func (t *trial) startWorker() clients.Workload {
	t.Helper()
	payments := t.startGateway(gateway.Behavior{MaxLatency: 5 * time.Millisecond, FailBefore: 0.1, FailAfter: 0.1, Decline: 0.1})
	t.steps = filepath.Join(t.TempDir(), "steps")
	steps, err := os.Create(t.steps)
	t.check(err)
	ctx, stop := context.WithCancel(t.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = clients.RunWorker(ctx, strings.Join(t.Addrs(), ","), payments, 0, steps) })
	t.Cleanup(func() {
		stop()
		running.Wait()
		t.check(steps.Close())
	})
	return clients.Bookings(gateway.NewClient(payments))
}
