package node_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	connectrpc "connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/member"
	"keelson.dev/keelson/internal/node/nodepb"
	"keelson.dev/keelson/internal/node/nodepb/nodepbconnect"
	"keelson.dev/keelson/internal/node/nodetest"
	"keelson.dev/keelson/internal/wire/trust"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startWith(t *testing.T, cfg node.Config) *node.Node {
	cfg.Dir, cfg.Listener = t.TempDir(), listen(t)
	n := sure(node.Start(cfg))
	t.Cleanup(func() { n.Close() })
	return n
}

// forger has a node's certificate from a CA of its own, and trusts the cluster's too.
func forger(t *testing.T, cluster *nodetest.Cluster) *trust.Certs {
	dir := sure(sure(trust.NewAuthority(t.TempDir())).Issue(trust.Holder{Role: trust.Node, Names: []string{"node1"}}, trust.DefaultLifetime))
	bundle := sure(os.OpenFile(filepath.Join(dir, trust.CAFile), os.O_WRONLY|os.O_APPEND, 0))
	defer bundle.Close()
	sure(bundle.Write(sure(os.ReadFile(filepath.Join(cluster.CertsDir, trust.CAFile)))))
	return sure(trust.Load(dir, nil))
}

func adminSecret(t *testing.T, cluster *nodetest.Cluster) string {
	wish := &api.CreateToken{Name: "all", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces}
	return sure(apiconnect.NewTokensClient(cluster.Client.At(cluster.Addrs[0])).Create(t.Context(), wish)).Secret
}

// Each deed is well-formed, as the last caller shows: only the certificate stands in the way.
func TestOnlyANodesCertificateMakesAPeer(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	addr, ca, ctx := cluster.Addrs[0], filepath.Join(cluster.CertsDir, trust.CAFile), t.Context()
	token := adminSecret(t, cluster)
	founder, joiner := startWith(t, node.Config{Certs: cluster.Issue(trust.Node, "a")}), startWith(t, node.Config{Certs: cluster.Issue(trust.Node, "b")})
	cluster.Expect(joiner.Addr())
	alone := &nodepb.Identity{Node: 1, Layout: proto.CloneOf(cluster.Layout)}
	alone.Layout.ClusterId, alone.Layout.Nodes[0].Addr = "another", founder.Addr()
	link := func(purpose string) func(trust.Client) error {
		return func(c trust.Client) error {
			conn, err := c.Dial(ctx, addr, member.LinksPath+"1/"+purpose, http.Header{
				"Keelson-Cluster": {cluster.Layout.ClusterId}, "Keelson-From": {"9"}, "Keelson-To": {"1"},
			})
			if err == nil {
				conn.Close()
			}
			return err
		}
	}
	only := func(_ any, err error) error { return err }
	deeds := []struct {
		name string
		do   func(trust.Client) error
	}{
		{"send Raft messages, or fetch a snapshot", link("peer")},
		{"relay or forward calls", link("leader")},
		{"read from a follower", link("follower")},
		{"gossip", func(c trust.Client) error {
			return only(nodepbconnect.NewGossipClient(c.At(addr)).Compare(ctx, &nodepb.Version{ClusterId: cluster.Layout.ClusterId}))
		}},
		{"reserve an empty node", func(c trust.Client) error {
			return only(nodepbconnect.NewFoundingClient(c.At(founder.Addr())).Reserve(ctx, alone))
		}},
		{"found on it", func(c trust.Client) error {
			return only(nodepbconnect.NewFoundingClient(c.At(founder.Addr())).Found(ctx, alone))
		}},
		{"join", func(c trust.Client) error {
			return only(nodepbconnect.NewAdmissionClient(c.At(addr)).Admit(ctx, &nodepb.Application{ClusterId: cluster.Layout.ClusterId, Addr: joiner.Addr()}))
		}},
	}
	for who, c := range map[string]trust.Client{
		"somebody without TLS": {},
		"a stranger":           sure(trust.NewClient("", ca, "")),
		"an admin's token":     sure(trust.NewClient(token, ca, "")),
		"an operator":          cluster.Client,
		"a forger":             {Certs: forger(t, cluster)},
	} {
		for _, deed := range deeds {
			if deed.do(c) == nil {
				t.Fatalf("%s could %s", who, deed.name)
			}
		}
	}
	peer := trust.Client{Certs: cluster.Issue(trust.Node, "peer")}
	for _, deed := range deeds {
		cluster.Await("a peer to "+deed.name, func() bool { return deed.do(peer) == nil })
	}
}

// lines is a log that can be waited on.
type lines chan string

func (l lines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func TestANodeThatMayNotJoinIsToldWhy(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	for reason, certs := range map[string]*trust.Certs{"needs TLS": nil, "has refused our certificate": forger(t, cluster)} {
		log := make(lines, 1)
		n := startWith(t, node.Config{Certs: certs, Join: cluster.Addrs, Logger: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn}))})
		if line := <-log; !strings.Contains(line, reason) || n.Layout() != nil {
			t.Errorf("the node is in %v, and said %q", n.Layout(), line)
		}
	}
	// With a context that never ends, it would otherwise try for ten seconds and be "unavailable".
	if _, err := driver.Connect(context.Background(), driver.Options{Addrs: cluster.Addrs}); driver.Refusal(err).GetCode() != api.Code_CODE_UNAUTHENTICATED {
		t.Errorf("a client without TLS got %v", err)
	}
}

func TestEveryProtocolWorksOverTLS(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 2, Replicas: 1, Secure: true})
	addr, token := cluster.Addrs[cluster.AddNode()], adminSecret(t, cluster)
	d := sure(driver.Connect(t.Context(), driver.Options{Addrs: []string{addr}, Client: cluster.Client}))
	defer d.Close()
	client{d, t, t.Context()}.put("key", "value")

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(sure(os.ReadFile(filepath.Join(cluster.CertsDir, trust.CAFile))))
	for h2, option := range map[bool]connectrpc.ClientOption{true: connectrpc.WithGRPC(), false: connectrpc.WithProtoJSON()} {
		stock := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, Protocols: new(http.Protocols)}
		stock.Protocols.SetHTTP1(!h2)
		stock.Protocols.SetHTTP2(h2)
		ctx, call := connectrpc.NewClientContext(t.Context())
		call.RequestHeader().Set("Authorization", "Bearer "+token)
		got, err := apiconnect.NewKeysClient(&http.Client{Transport: stock}, "https://"+addr, option).Get(ctx, &api.Get{Key: "key"})
		if stock.CloseIdleConnections(); string(got.GetValue()) != "value" {
			t.Errorf("with HTTP/2 %t: %v, %v", h2, got, err)
		}
	}
}

func TestAClientSaysWhyItIsKeptOutAndOutlastsIt(t *testing.T) {
	t.Parallel()
	var mistake *trust.Certs
	cluster := nodetest.Start(t, nodetest.Options{Secure: true, Configure: func(_ int, cfg *node.Config) { cfg.Certs = cmp.Or(mistake, cfg.Certs) }})
	d := sure(driver.Connect(t.Context(), driver.Options{Addrs: cluster.Addrs, Client: cluster.Client}))
	defer d.Close()
	mistake = forger(t, cluster)
	cluster.Restart(0)
	cluster.Await("a request to name the reason", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := d.Ask(ctx, &api.Query{Namespace: api.DefaultNamespace, Kind: &api.Query_Get{Get: &api.Get{Key: "key"}}})
		return strings.Contains(fmt.Sprint(err), "not among our CAs")
	})
	mistake = nil
	cluster.Restart(0)
	client{d, t, t.Context()}.put("key", "value")
}

// exposed is a port on the loopback that claims to be open to all.
type exposed struct{ net.Listener }

func (exposed) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6unspecified, Port: 7420} }

func TestANodeLeavesTheLoopbackOnlySecuredOrWhenToldTo(t *testing.T) {
	t.Parallel()
	authority := sure(trust.NewAuthority(t.TempDir()))
	certs := func(role trust.Role, name string) *trust.Certs {
		return sure(trust.Load(sure(authority.Issue(trust.Holder{Role: role, Names: []string{name}}, trust.DefaultLifetime)), nil))
	}
	own := certs(trust.Node, "db1")
	for _, c := range []struct {
		node.Config
		refusal string
	}{
		{node.Config{}, "accept that with --insecure"},
		{node.Config{Insecure: true}, "<nil>"},
		{node.Config{Certs: own}, "<nil>"},
		{node.Config{Certs: own, Insecure: true}, "contradict"},
		{node.Config{Certs: certs(trust.Node, "db2")}, "does not name the address"},
		{node.Config{Certs: certs(trust.Operator, "alice")}, "is for a keelson-operator"},
	} {
		c.Dir, c.Listener, c.Advertise = t.TempDir(), exposed{listen(t)}, "db1:7420"
		n, err := node.Start(c.Config)
		if err == nil {
			n.Close()
		}
		if !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("got %v, want %q", err, c.refusal)
		}
	}
}

func TestAPageOfAnotherSiteCannotDriveANode(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	const put, rebound = "POST /keelson.v1.Keys/Put", "Host: evil.example:7420, Origin: http://evil.example:7420, Sec-Fetch-Site: same-origin"
	for _, c := range []struct {
		request, headers string
		refused          bool
	}{
		{put, "", false},
		{put, "Host: localhost:7420", false},
		{put, "Host: [::1]:7420", false},
		{put, "Origin: http://" + addr, false},
		{put, "Origin: http://" + addr + ", Sec-Fetch-Site: same-origin", false},
		{"GET /", "Sec-Fetch-Site: cross-site, Sec-Fetch-Dest: document", false},
		{put, "Origin: http://evil.example", true},
		{put, "Origin: null", true},
		{put, "Origin: http://127.0.0.1:3000", true},
		{put, "Sec-Fetch-Site: same-site", true},
		{put, "Sec-Fetch-Site: cross-site, Sec-Fetch-Dest: document", true},
		{"OPTIONS /keelson.v1.Keys/Put", "Origin: http://evil.example", true},
		{put, rebound, true},
		{"GET /", "Host: localhost.evil.example", true},
		{"GET /", "Sec-Fetch-Site: cross-site, Sec-Fetch-Dest: iframe", true},
		{"GET /debug/pprof/", "Sec-Fetch-Site: cross-site, Sec-Fetch-Dest: document", true},
		{"GET /debug/pprof/", "Host: 0.0.0.0:7420, User-Agent: Mozilla/5.0", true},
		{"GET /debug/pprof/", "Sec-Fetch-Site: none, User-Agent: Mozilla/5.0", false},
		{"GET /debug/pprof/", "", false},
		{"GET " + api.CallsPath, "Origin: http://evil.example, Connection: Upgrade, Upgrade: keelson/1", true},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		request := sure(http.NewRequestWithContext(t.Context(), method, trust.URL(addr)+path, strings.NewReader(`{"key":"k"}`)))
		for header := range strings.SplitSeq("Content-Type: application/json, "+c.headers, ", ") {
			if name, value, ok := strings.Cut(header, ": "); ok {
				request.Header.Set(name, value)
			}
		}
		request.Host = request.Header.Get("Host")
		response := sure(trust.Client{}.HTTP(0).Do(request))
		if response.Body.Close(); (response.StatusCode == http.StatusForbidden) != c.refused {
			t.Errorf("%s with %q: %s", c.request, c.headers, response.Status)
		}
	}
}

func TestNoRequestIsUnpacked(t *testing.T) {
	t.Parallel()
	client, url := trust.Client{}.At(nodetest.Start(t, nodetest.Options{}).Addrs[0])
	for _, path := range []string{"/grpc.health.v1.Health/Check", apiconnect.TokensWhoAmIProcedure, apiconnect.KeysScanProcedure} {
		_, err := connectrpc.NewClient[api.Empty, api.Empty](client, url+path, connectrpc.WithSendGzip()).
			CallUnary(t.Context(), connectrpc.NewRequest(&api.Empty{}))
		if connectrpc.CodeOf(err) != connectrpc.CodeUnimplemented {
			t.Errorf("%s: %v", path, err)
		}
	}
}

// An operator often makes the folder, or mounts a disk there, and it is then open to all.
func TestOtherUsersCanEnterNothingInTheDataFolder(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{})
	connect(t, cluster.Addrs...).put("key", "value")
	cluster.Stop(0)
	for _, entry := range sure(os.ReadDir(cluster.Dir(0))) {
		if mode := sure(entry.Info()).Mode(); mode.IsDir() && mode&0o077 != 0 {
			t.Errorf("%s is %v", entry.Name(), mode)
		}
	}
}

func TestARequestOfCountlessFieldsIsNotDecoded(t *testing.T) {
	t.Parallel()
	addr := nodetest.Start(t, nodetest.Options{}).Addrs[0]
	appendOf := func(records [][]byte) []*api.Effect {
		return []*api.Effect{{Kind: &api.Effect_Append{Append: &api.Append{Stream: `"{s},\\`, Records: records}}}}
	}
	countless, large := appendOf(make([][]byte, api.MaxFields+1)), appendOf([][]byte{bytes.Repeat([]byte{10, 0}, 2*api.MaxFields)})
	const reason = "more than 65536 fields"
	mustMention(t, dialRaw(t, addr).ask(&api.Call{Tag: 1, Command: api.Encode(&api.Command{Effects: countless})}).Error, reason)
	for _, options := range [][]connectrpc.ClientOption{nil, {connectrpc.WithProtoJSON()}} {
		client := apiconnect.NewTransactionsClient(trust.Client{}.HTTP(0), trust.URL(addr), options...)
		_, err := client.Commit(t.Context(), &api.Transaction{Effects: countless})
		mustMention(t, err, reason)
		sure(client.Commit(t.Context(), &api.Transaction{Effects: large}))
	}
}

func TestAClaimUnderAnotherRequestsNumberGetsThatOnesReply(t *testing.T) {
	t.Parallel()
	raw := dialRaw(t, nodetest.Start(t, nodetest.Options{}).Addrs[0])
	id := &api.RequestId{Session: make([]byte, api.SessionBytes), Number: 1, FirstSentMs: time.Now().UnixMilli()}
	for _, effect := range []*api.Effect{{Kind: &api.Effect_Put{Put: &api.Put{Key: "k"}}}, {Kind: &api.Effect_Claim{Claim: &api.Claim{OpensCalls: true}}}} {
		cmd := &api.Command{Id: id, Namespace: ours, Slot: api.NameSlot(ours, "k"), Effects: []*api.Effect{effect}}
		if reply := raw.ask(&api.Call{Tag: 1, Slot: cmd.Slot, Command: api.Encode(cmd)}); len(reply.Results) != 1 || reply.Results[0].GetPut() == nil {
			t.Errorf("%v: %v", effect, reply)
		}
	}
}
