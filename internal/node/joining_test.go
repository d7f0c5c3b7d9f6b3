package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// start runs a node outside a nodetest.Cluster, and gives the warnings that it logs.
func start(t *testing.T, cfg node.Config) (*node.Node, logLines) {
	t.Helper()
	lines := make(logLines, 1000)
	cfg.Logger = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if cfg.Listener == nil {
		cfg.Listener = listen(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	n, err := node.Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n, lines
}

func (l logLines) await(words string) {
	for line := ""; !strings.Contains(line, words); line = <-l {
	}
}

func TestManyNodesJoinAtOnceThroughDifferentMembers(t *testing.T) {
	t.Parallel()
	const joiners = 30
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 5})
	connect(t, cluster.Addrs...).put("key", "kept")
	var nodes []*node.Node
	for i := range joiners {
		n, _ := start(t, node.Config{Join: []string{cluster.Addrs[i%5]}, Zone: fmt.Sprint("zone", i%3)})
		nodes = append(nodes, n)
	}
	ids := map[uint32]bool{}
	for i, n := range nodes {
		cluster.Await("every node to know all others", func() bool { return len(n.Layout().GetNodes()) == 5+joiners })
		own := n.Layout().NodeAt(n.Addr())
		if ids[own.Id] || own.Id <= 5 || own.Zone != fmt.Sprint("zone", i%3) {
			t.Errorf("joiner %d became %v", i, own)
		}
		ids[own.Id] = true
	}
	connect(t, nodes[joiners-1].Addr()).expect(linearizable, "key", "kept")
}

func TestAJoinThatBrokeOffIsFinishedUnderTheSameID(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	i := cluster.AddNode()
	cluster.Stop(i)
	if err := os.Remove(filepath.Join(cluster.Dir(i), "identity")); err != nil {
		t.Fatal(err)
	}
	cluster.Restart(i)
	cluster.Await("the node to join again", func() bool { return cluster.Node(i).Layout() != nil })
	if layout := cluster.Node(i).Layout(); len(layout.Nodes) != 2 || layout.LastNode != 2 {
		t.Fatalf("the nodes are %v, and the last id is %d", layout.Nodes, layout.LastNode)
	}
}

func TestReplicasWithoutTheirIdentityDoNotJoinAsANewNode(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	cluster.Stop(2)
	if err := os.Remove(filepath.Join(cluster.Dir(2), "identity")); err != nil {
		t.Fatal(err)
	}
	n, lines := start(t, node.Config{Dir: cluster.Dir(2), Join: cluster.Addrs[:1]})
	lines.await("start the node at its old address")
	if n.Layout() != nil || len(cluster.Node(0).Layout().Nodes) != 3 {
		t.Fatal("it joined all the same")
	}
}

func TestALoneNodeGrowsFromANewAddress(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	connect(t, cluster.Addrs...).put("key", "kept")
	_, lines := start(t, node.Config{Advertise: "db2.example:7420", Join: cluster.Addrs})
	lines.await("restart that node with an address for other machines")

	cluster.Stop(0)
	port := listen(t)
	moved, _ := start(t, node.Config{Dir: cluster.Dir(0), Zone: "north", WitnessDir: cluster.WitnessDir, Join: []string{port.Addr().String()}})
	joiner, _ := start(t, node.Config{Listener: port, Join: []string{moved.Addr()}})
	connect(t, joiner.Addr()).expect(linearizable, "key", "kept")
	if first := joiner.Layout().NodeAt(moved.Addr()); first.GetId() != 1 || first.Zone != "north" {
		t.Fatalf("the nodes are %v", joiner.Layout().Nodes)
	}
}

// On another machine the node has no proof that its folder is current, so an operator must say that it is.
func TestALoneNodeGrowsFromAnotherMachine(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	connect(t, cluster.Addrs...).put("key", "kept")
	cluster.Stop(0)
	port := listen(t)
	moved, _ := start(t, node.Config{Dir: cluster.Dir(0), Join: []string{port.Addr().String()}})
	joiner, _ := start(t, node.Config{Listener: port, Join: []string{moved.Addr()}})
	cluster.Await("the operator's word", func() bool {
		_, err := apiconnect.NewClusterClient(cluster.Client.At(moved.Addr())).Vouch(t.Context(), &api.Vouch{OperatorTimeMs: nowMs()})
		return err == nil
	})
	cluster.Await("the second node to join", func() bool { return joiner.Layout() != nil })
	connect(t, joiner.Addr()).expect(linearizable, "key", "kept")
}

func TestANodeThatCannotJoinSaysWhy(t *testing.T) {
	t.Parallel()
	const nobody = "127.0.0.1:1"
	cluster := nodetest.Start(t, nodetest.Options{})
	running := cluster.Addrs[cluster.AddNode()]
	cluster.Await("the second node to join", func() bool { return cluster.Node(1).Layout() != nil })
	empty, _ := start(t, node.Config{})
	for words, cfg := range map[string]node.Config{
		"no node answers there":               {Join: []string{nobody}},
		"that node belongs to no cluster yet": {Join: []string{empty.Addr()}},
		"cannot reach this node at " + nobody: {Join: cluster.Addrs[:1], Advertise: nobody},
		"is running at " + running:            {Join: cluster.Addrs[:1], Advertise: running},
	} {
		n, lines := start(t, cfg)
		lines.await(words)
		if layout := cluster.Node(0).Layout(); n.Layout() != nil || len(layout.Nodes) != 2 {
			t.Errorf("it said %q, and joined all the same: %v", words, layout.Nodes)
		}
	}
	_, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listen(t), Join: []string{"db1"}})
	mustMention(t, err, `--join: the address "db1" must be a HOST:PORT`)
}

func TestTheFolderOfAnotherClusterIsPointedOut(t *testing.T) {
	t.Parallel()
	old, wanted := nodetest.Start(t, nodetest.Options{}), nodetest.Start(t, nodetest.Options{})
	old.Stop(0)
	_, lines := start(t, node.Config{Dir: old.Dir(0), Join: wanted.Addrs})
	lines.await("--join names another cluster")
}

func TestTheStatusNamesANodeThatSeemsFrozen(t *testing.T) {
	t.Parallel()
	var frozen atomic.Bool
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 2, Replicas: 1, Configure: func(_ int, cfg *node.Config) {
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if frozen.Load() {
				<-t.Context().Done()
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	frozen.Store(true)
	status, err := admin(cluster.Addrs[0]).Status(t.Context(), &api.Empty{})
	check(t, err)
	if problem := status.Nodes[1].Error; !strings.Contains(problem, "frozen") {
		t.Fatalf("its problem is %q", problem)
	}
}

func TestABadZoneIsRefused(t *testing.T) {
	t.Parallel()
	_, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listen(t), Zone: "two words"})
	mustMention(t, err, `the zone "two words"`)
}

func TestALayoutSaysWhenItsSettingsLastChanged(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	_, err := admin(cluster.Addrs[0]).Configure(t.Context(), &api.Configure{WatchWindowMs: new(int64(5000))})
	check(t, err)
	if layout := cluster.Node(cluster.AddNode()).Layout(); layout.Version != 3 || layout.Configured != 2 {
		t.Fatalf("version %d says that the settings last changed in %d", layout.Version, layout.Configured)
	}
}

func TestANodeJoinsThoughOnlyOneOfTheDirectorysHostsReachesIt(t *testing.T) {
	t.Parallel()
	var links routes
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: links.configure})
	listener, last := listen(t), int(c.Layout.Partition(0).Nodes[2]-1)
	links.set(func(i int, addr string) string {
		if i != last && addr == listener.Addr().String() {
			return ""
		}
		return addr
	})
	newcomer, _ := start(t, node.Config{Listener: listener, Join: c.Addrs})
	c.Await("the node to join", func() bool { return newcomer.Layout() != nil })
}
