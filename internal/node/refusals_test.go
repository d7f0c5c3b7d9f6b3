package node_test

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/transport"
	"keelson.dev/keelson/internal/wire/trust"
)

func mustMention(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v; want an error that says %q", err, words)
	}
}

func listen(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func startAlone(t *testing.T) *node.Node {
	t.Helper()
	n, err := node.Start(node.Config{Dir: t.TempDir(), Listener: listen(t)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func admin(addr string) apiconnect.ClusterClient {
	return apiconnect.NewClusterClient(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+addr)
}

func TestAFolderHasOneNodeWithOneAddress(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	_, err := node.Start(node.Config{Dir: cluster.Dir(0), Listener: listen(t)})
	mustMention(t, err, "in use by another process")

	cluster.Stop(0)
	_, err = node.Start(node.Config{Dir: cluster.Dir(0), Listener: listen(t)})
	mustMention(t, err, "knows as "+cluster.Addrs[0])
	cluster.Restart(0)
	connect(t, cluster.Addrs[0]).put("key", "value")
}

func TestAnEmptyNodeFoundsNothingByItself(t *testing.T) {
	t.Parallel()
	_, err := transport.Dial(t.Context(), startAlone(t).Addr(), api.CallsPath, nil)
	mustMention(t, err, "keelson cluster init")
}

func TestFoundingTouchesNoNodeUnlessAllAreEmpty(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	a, b := startAlone(t), startAlone(t)
	_, err := a.Init(t.Context(), &api.Init{Addrs: []string{a.Addr(), b.Addr(), cluster.Addrs[0]}})
	mustMention(t, err, "already belongs to cluster "+cluster.Layout.ClusterId)
	if a.Layout() != nil || b.Layout() != nil {
		t.Fatal("a node was founded all the same")
	}
	if _, err := a.Init(t.Context(), &api.Init{Addrs: []string{a.Addr(), b.Addr(), startAlone(t).Addr()}, Partitions: 2}); err != nil {
		t.Fatal(err)
	}
}

func TestANodeOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	_, err := transport.Dial(t.Context(), cluster.Addrs[0], member.LinksPath+"1/peer", http.Header{
		"Keelson-Cluster": {"another"}, "Keelson-From": {"2"}, "Keelson-To": {"1"},
	})
	mustMention(t, err, "this is node 1 of cluster "+cluster.Layout.ClusterId+", not node 1 of cluster another")
}

func TestADamagedIdentityIsLearnedAgain(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 3})
	connect(t, cluster.Addrs...).put("key", "kept")
	cluster.Stop(1)
	if err := os.WriteFile(filepath.Join(cluster.Dir(1), "identity"), []byte("scrambled"), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.Restart(1)
	connect(t, cluster.Addrs[1]).expect(linearizable, "key", "kept")
}

// logLines drops what nobody is waiting for.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

// Their logs have the same member ids, terms and indexes, so Raft would take one for the other.
func TestReplicasOfAnotherClusterDoNotJoinEvenWithoutTheirIdentity(t *testing.T) {
	t.Parallel()
	lines := make(logLines, 1000)
	theirs := nodetest.Start(t, nodetest.Options{Nodes: 3})
	ours := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: func(_ int, cfg *node.Config) {
		cfg.Logger = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelWarn}))
	}})
	theirs.Stop(0)
	ours.Stop(0)
	if err := errors.Join(
		os.RemoveAll(ours.Dir(0)), os.Rename(theirs.Dir(0), ours.Dir(0)), os.Remove(filepath.Join(ours.Dir(0), "identity")),
	); err != nil {
		t.Fatal(err)
	}
	ours.Restart(0)
	for line := ""; !strings.Contains(line, "holds replicas of cluster "+theirs.Layout.ClusterId); line = <-lines {
		if strings.Contains(line, "takes up its place") {
			t.Fatal(line)
		}
	}
}

// rawClient speaks the batched protocol without a driver's good manners.
type rawClient struct {
	t        *testing.T
	conn     *transport.Conn
	greeting *api.Answer
	arrived  [][]byte
}

func dialRaw(t *testing.T, addr string) *rawClient {
	t.Helper()
	return dialRawAs(t, trust.Client{}, addr)
}

func dialRawAs(t *testing.T, client trust.Client, addr string) *rawClient {
	t.Helper()
	conn, err := client.Dial(t.Context(), addr, api.CallsPath, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	c := &rawClient{t: t, conn: conn}
	if c.greeting = c.next(); c.greeting.Layout == nil {
		t.Fatal("the first message has no layout")
	}
	return c
}

func (c *rawClient) next() *api.Answer {
	c.t.Helper()
	var err error
	if len(c.arrived) == 0 {
		if c.arrived, err = c.conn.Receive(); err != nil {
			c.t.Fatal(err)
		}
	}
	answer := new(api.Answer)
	if err := answer.UnmarshalVT(c.arrived[0]); err != nil {
		c.t.Fatal(err)
	}
	c.arrived = c.arrived[1:]
	return answer
}

func (c *rawClient) ask(message transport.Message) *api.Reply {
	c.t.Helper()
	reply := new(api.Reply)
	sent, answer := c.conn.Send(message), c.next()
	for answer.Layout != nil {
		answer = c.next()
	}
	if err := errors.Join(sent, reply.UnmarshalVT(answer.Reply)); err != nil {
		c.t.Fatal(err)
	}
	return reply
}

func TestMalformedCallsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Partitions: 2})
	good := connect(t, cluster.Addrs...)
	for _, key := range []string{"a", "b", "c", "d"} {
		good.put(key, "kept")
	}
	slot := api.NameSlot(api.DefaultNamespace, "a")
	get := func(namespace, key string) []byte {
		q := &api.Query{Namespace: namespace, Kind: &api.Query_Get{Get: &api.Get{Key: key}}}
		q.Address()
		return api.Encode(q)
	}
	c := dialRaw(t, cluster.Addrs[0])
	for name, test := range map[string]struct {
		call *api.Call
		want api.Code
	}{
		"no body":           {&api.Call{}, api.Code_CODE_INVALID},
		"two bodies":        {&api.Call{Command: []byte{1}, Query: []byte{1}}, api.Code_CODE_INVALID},
		"a relay batch":     {&api.Call{Relay: []byte{1}}, api.Code_CODE_INVALID},
		"garbage":           {&api.Call{Slot: slot, Command: []byte{0xff, 0xff, 0xff}}, api.Code_CODE_INVALID},
		"no such slot":      {&api.Call{Slot: 1 << 31, Query: get("default", "a")}, api.Code_CODE_INVALID},
		"too large":         {&api.Call{Command: make([]byte, api.MaxCommandBytes+1)}, api.Code_CODE_TOO_LARGE},
		"a zero in a name":  {&api.Call{Slot: slot, Query: get("default", "a\x00")}, api.Code_CODE_INVALID},
		"another partition": {&api.Call{Slot: (slot + api.Slots/2) % api.Slots, Query: get("default", "a")}, api.Code_CODE_MOVED},
		"the directory":     {&api.Call{Slot: api.DirectorySlot, Query: get(api.DirectoryNamespace, "layout")}, api.Code_CODE_INVALID},
		"it in disguise":    {&api.Call{Slot: slot, Query: get(api.DirectoryNamespace, "layout")}, api.Code_CODE_INVALID},
	} {
		test.call.Tag = 1
		if err := c.ask(test.call).Error; err.GetCode() != test.want || err.OutcomeUnknown {
			t.Errorf("%s: got %v; want %s, not applied", name, err, test.want.Name())
		}
	}

	mustMention(t, c.ask(&api.Layout{ClusterId: "not a call"}).Error, "not a Call")
	if _, err := c.conn.Receive(); err == nil {
		t.Error("the connection outlived a message that is not a call")
	}
	good.expect(linearizable, "a", "kept")
}

func TestSettingsReachEveryNodeAndSurviveARestart(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 4})
	_, err := admin(cluster.Addrs[0]).Configure(t.Context(), &api.Configure{WatchWindowMs: new(int64(-1))})
	mustMention(t, err, "watch window")

	far := dialRaw(t, cluster.Addrs[3])
	if _, err := admin(cluster.Addrs[0]).Configure(t.Context(), &api.Configure{WatchWindowMs: new(int64(5000))}); err != nil {
		t.Fatal(err)
	}
	if got := far.next().Layout.GetSettings().GetWatchWindowMs(); got != 5000 {
		t.Fatalf("a client was told of a watch window of %d ms", got)
	}
	for i := range cluster.Addrs {
		cluster.Stop(i)
	}
	cluster.Restart(3)
	if layout, err := admin(cluster.Addrs[3]).GetLayout(t.Context(), &api.Empty{}); layout.GetSettings().GetWatchWindowMs() != 5000 {
		t.Fatalf("with the directory down, the node has the layout %v, %v", layout, err)
	}
}
