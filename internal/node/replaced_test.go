package node_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// routes says where a dial by node i really leads. An empty address fails.
type routes struct {
	to atomic.Pointer[func(i int, addr string) string]
}

func (r *routes) set(to func(i int, addr string) string) { r.to.Store(&to) }

func (r *routes) configure(i int, cfg *node.Config) {
	cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if to := r.to.Load(); to != nil {
			addr = (*to)(i, addr)
		}
		if addr == "" {
			return nil, errors.New("the link is cut")
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
}

func TestALoneVoterStopsWhileAnotherProcessAnswersAtItsAddress(t *testing.T) {
	t.Parallel()
	var names routes
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 3, Replicas: 1, Configure: names.configure})
	listener := listen(t)
	start(t, node.Config{Listener: listener, Advertise: c.Addrs[2], Join: c.Addrs[:2]})
	names.set(func(i int, addr string) string {
		if i != 2 && addr == c.Addrs[2] {
			return listener.Addr().String()
		}
		return addr
	})
	old := func() *api.NodeStatus {
		return sure(apiconnect.NewClusterClient(c.Client.At(c.Addrs[2])).LocalStatus(t.Context(), &api.Empty{}))
	}
	c.Await("the old process to stop its replicas", func() bool {
		status := old()
		return strings.Contains(status.Error, "another process") && len(status.Replicas) == 0
	})
	names.to.Store(nil)
	c.Await("it to start them again", func() bool {
		status := old()
		return status.Error == "" && len(status.Replicas) > 0
	})
}

func TestOneCutLinkDoesNotStopAClusterAfterAPowerCut(t *testing.T) {
	t.Parallel()
	var links routes
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 2, Configure: func(i int, cfg *node.Config) {
		links.configure(i, cfg)
		cfg.WitnessDir = ""
	}})
	connect(t, c.Addrs[2]).put("key", "before")
	for i := range 3 {
		c.Stop(i)
	}
	links.set(func(i int, addr string) string {
		if i < 2 && addr == c.Addrs[1-i] {
			return ""
		}
		return addr
	})
	for i := range 3 {
		c.Restart(i)
	}
	connect(t, c.Addrs[2]).put("key", "after")
}

func TestNoNodeConfirmsARevocationForAnother(t *testing.T) {
	t.Parallel()
	var names routes
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Configure: names.configure})
	tokens := apiconnect.NewTokensClient(c.Client.At(c.Addrs[0]))
	sure(tokens.Create(t.Context(), &api.CreateToken{Name: "stolen", Right: api.Right_RIGHT_ADMIN, Namespace: api.AllNamespaces}))
	names.set(func(i int, addr string) string {
		if i == 0 && addr == c.Addrs[2] {
			return c.Addrs[1]
		}
		return addr
	})
	if got := sure(tokens.Revoke(t.Context(), &api.RevokeToken{Name: "stolen"})).Unconfirmed; len(got) != 1 || got[0] != c.Addrs[2] {
		t.Fatalf("the unconfirmed nodes are %v", got)
	}
}
