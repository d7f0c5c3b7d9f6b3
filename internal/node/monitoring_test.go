package node_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/core/replica"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

// fetch gives a page's status and its text.
func fetch(t *testing.T, addr, path string) string {
	t.Helper()
	client, url := trust.Client{}.At(addr)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url+path, nil)
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

const yes, notReady = "200 ok\n", "503 not ready\n"

func TestANodeWithoutAClusterLivesAndIsNotReady(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listener})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	for path, want := range map[string]string{"/livez": yes, "/readyz": notReady, "/metrics": "\nkeelson_ready 0\n"} {
		if got := fetch(t, n.Addr(), path); !strings.Contains(got, want) {
			t.Errorf("%s is %q, and lacks %q", path, got, want)
		}
	}
}

func TestReadyMeansThatTheNodeHasCaughtUpOnce(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	awaitReady := func(i int) {
		cluster.Await("readiness", func() bool { return fetch(t, cluster.Addrs[i], "/readyz") == yes })
	}
	applied := func(i int) uint64 {
		status, err := apiconnect.NewClusterClient(trust.Client{}.At(cluster.Addrs[i])).LocalStatus(t.Context(), &api.Empty{})
		if err != nil {
			t.Fatal(err)
		}
		return status.Replicas[1].AppliedIndex
	}
	awaitReady(0)
	cluster.Stop(2)
	c := connect(t, cluster.Addrs[0])
	for i := range 24 { // A follower is fed at a pace, so this takes it a while.
		c.put(fmt.Sprint("key", i), strings.Repeat("x", api.MaxValueBytes))
	}
	missed := applied(0)
	cluster.Restart(2)
	if awaitReady(2); applied(2) < missed {
		t.Errorf("the node was ready at index %d, and had missed up to %d", applied(2), missed)
	}

	cluster.Stop(1)
	cluster.Stop(2)
	cluster.Await("the loss of the leader", func() bool {
		return strings.Contains(fetch(t, cluster.Addrs[0], "/metrics"), "\nkeelson_replica_troubled{partition=\"1\"} 1\n")
	})
	if got := fetch(t, cluster.Addrs[0], "/readyz"); got != yes {
		t.Errorf("a node that has only lost its peers says %q", got)
	}
	cluster.Restart(0)
	if got := fetch(t, cluster.Addrs[0], "/readyz"); got != notReady {
		t.Errorf("a node that has started without its peers says %q", got)
	}
}

func TestHealthIsNotServingWithoutAMajority(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	await := func(want string) {
		cluster.Await(want, func() bool {
			client, url := trust.Client{}.At(cluster.Addrs[0])
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/grpc.health.v1.Health/Check", strings.NewReader("{}"))
			request.Header.Set("Content-Type", "application/json")
			response, err := client.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return strings.Contains(string(text), want)
		})
	}
	await("STATUS_SERVING")
	cluster.Stop(1)
	cluster.Stop(2)
	await("STATUS_NOT_SERVING")
	cluster.Restart(1)
	await("STATUS_SERVING")
}

func TestAnUndeliveredSignalShowsInTheMetrics(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	c := connect(t, cluster.Addrs...)
	for _, effect := range []*api.Effect{
		{Kind: &api.Effect_Signal{Signal: &api.Signal{RunId: "r", Name: "s", Start: &api.Start{Workflow: "w"}}}},
		{Kind: &api.Effect_Control{Control: &api.Control{RunId: "r", Action: api.Control_ACTION_TERMINATE}}},
	} {
		if _, err := c.Do(c.ctx, &api.Command{Namespace: "n", Effects: []*api.Effect{effect}}); err != nil {
			t.Fatal(err)
		}
	}
	for _, series := range []string{`undelivered_total{partition="1",reason="unread"}`, `queue_jobs{namespace="n",queue="keelson.undelivered",status="dead"}`} {
		cluster.Await(series, func() bool {
			return strings.Contains(fetch(t, cluster.Addrs[0], "/metrics"), "\nkeelson_"+series+" 1\n")
		})
	}
}

func TestTheStoresOfAllPartitionsShareTheirSeries(t *testing.T) {
	t.Parallel()
	const keys = 20
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 4, Configure: func(_ int, cfg *node.Config) {
		cfg.Tune = func(r *replica.Config) { r.FlushBytes = 1 << 10 }
	}})
	c := connect(t, cluster.Addrs...)
	for i := range keys {
		c.put(fmt.Sprint("key", i), strings.Repeat("x", 100_000))
	}
	var text string
	cluster.Await("the bytes of all keys to count as flushed", func() bool {
		text = fetch(t, cluster.Addrs[0], "/metrics")
		_, rest, _ := strings.Cut(text, "\nkeelson_store_flushed_bytes_total{table=\"keys\"} ")
		var bytes float64
		_, _ = fmt.Sscan(rest, &bytes)
		return int(bytes)/100_000 == keys
	})
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "keelson_store_") && strings.Contains(line, "partition=") {
			t.Errorf("each partition has its own %s", line)
		}
	}
	if n := strings.Count(text, "\nkeelson_loop_disk_reads_total{partition="); n != 4+1 {
		t.Errorf("%d loops have a series, of four and the directory's", n)
	}
}

func TestManyNamesMakeFewSeriesAndHideNobody(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	c := connect(t, cluster.Addrs...)
	push := func(namespace string, first, queues int) {
		cmd := &api.Command{Namespace: namespace}
		for i := range queues {
			cmd.Effects = append(cmd.Effects, &api.Effect{Kind: &api.Effect_Push{Push: &api.Push{Queue: fmt.Sprint(`q"\`, first+i), Route: "r"}}})
		}
		if _, err := c.Do(c.ctx, cmd); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(lines ...string) {
		t.Helper()
		text := fetch(t, cluster.Addrs[0], "/metrics")
		if n := strings.Count(text, "\nkeelson_queue_oldest_seconds{"); n != 201 {
			t.Errorf("%d queues have series", n)
		}
		for _, line := range lines {
			if !strings.Contains(text, "\nkeelson_"+line+"\n") {
				t.Errorf("the metrics lack %s", line)
			}
		}
	}
	push("small", 0, 1)
	push("large", 0, 250)
	expect(`queue_jobs{namespace="small",queue="q\"\\0",status="ready"} 1`, `queue_jobs{namespace="",queue="",status="ready"} 51`,
		`census_cut{partition="1"} 0`)
	for i := range 20 {
		push("large", 250*(i+1), 250)
	}
	expect(`census_cut{partition="1"} 1`)
}

func TestAScrapeReportsALoopThatHangs(t *testing.T) {
	t.Parallel()
	var clock sync.RWMutex // A lone leader reads it at every turn.
	cluster := nodetest.Start(t, nodetest.Options{Configure: func(_ int, cfg *node.Config) {
		cfg.Now = func() time.Time {
			clock.RLock()
			defer clock.RUnlock()
			return time.Now()
		}
	}})
	connect(t, cluster.Addrs...).put("key", "there is a leader")
	clock.Lock()
	defer clock.Unlock()
	cluster.Await("the replica to count as stopped", func() bool { // The first scrape may be answered in the turn that hangs.
		return strings.Contains(fetch(t, cluster.Addrs[0], "/metrics"), `keelson_replica_role{partition="1",role="stopped"} 1`)
	})
}
