package node_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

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
			return nil, errLinkCut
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

// A freeze is played by a leap of the wall clock.
func TestALoneVoterThatWasFrozenAcknowledgesNothingUntilItIsFoundAtItsAddress(t *testing.T) {
	t.Parallel()
	var (
		links  routes
		frozen atomic.Int64
	)
	c := nodetest.Start(t, nodetest.Options{Nodes: 3, Partitions: 1, Replicas: 1, Configure: func(i int, cfg *node.Config) {
		links.configure(i, cfg)
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(frozen.Load())) }
	}})
	host := int(c.Layout.Partition(1).Nodes[0] - 1)
	client := connect(t, c.Addrs[host])
	client.put("key", "before")
	links.set(func(int, string) string { return "" })
	frozen.Store(int64(time.Minute))

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	put := &api.Effect{Kind: &api.Effect_Put{Put: &api.Put{Key: "other"}}}
	if _, err := client.Do(ctx, &api.Command{Namespace: api.DefaultNamespace, Effects: []*api.Effect{put}}); err == nil {
		t.Fatal("a write was acknowledged by a process that may have been replaced")
	}
	c.Await("the status to say why", func() bool {
		status := sure(apiconnect.NewClusterClient(c.Client.At(c.Addrs[host])).LocalStatus(t.Context(), &api.Empty{}))
		return slices.ContainsFunc(status.Replicas, func(r *api.ReplicaStatus) bool { return strings.Contains(r.Problem, "frozen") })
	})
	c.Stop((host + 1) % 3) // Any one node will do.
	links.to.Store(nil)
	client.put("key", "after")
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

func TestAVouchForAllGoesAroundACutLink(t *testing.T) {
	t.Parallel()
	var links routes
	c := nodetest.Start(t, nodetest.Options{Nodes: 5, Partitions: 1, Replicas: 5, Configure: func(i int, cfg *node.Config) {
		links.configure(i, cfg)
		cfg.WitnessDir = ""
	}})
	connect(t, c.Addrs[2]).put("key", "before")
	for i := range 5 {
		c.Stop(i)
	}
	links.set(func(i int, addr string) string {
		if i == 0 && addr == c.Addrs[1] {
			return ""
		}
		return addr
	})
	for i := range 3 {
		c.Restart(i)
	}
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[0]))
	c.Await("the vouch", func() bool {
		_, err := admin.VouchAll(t.Context(), &api.VouchAll{Without: []uint32{4, 5}, OperatorTimeMs: nowMs()})
		if err != nil && strings.Contains(err.Error(), "the link is cut") {
			t.Fatal(err)
		}
		return (&blackout{t: t, Cluster: c}).replica(2, 1).GetLeader() != 0
	})
	connect(t, c.Addrs[2]).expect(linearizable, "key", "before")
}

func TestARecoveryReachesItsHeirAroundACutLink(t *testing.T) {
	t.Parallel()
	var links routes
	c := nodetest.Start(t, nodetest.Options{Nodes: 5, Partitions: 1, Replicas: 3, Configure: links.configure})
	connect(t, c.Addrs...).put("key", "before")
	hosts, asked := c.Layout.Partition(1).Nodes, 0
	for slices.Contains(hosts, uint32(asked+1)) {
		asked++
	}
	heir := c.Addrs[hosts[0]-1]
	c.Stop(int(hosts[1] - 1))
	c.Stop(int(hosts[2] - 1))
	links.set(func(i int, addr string) string {
		if i == asked && addr == heir {
			return ""
		}
		return addr
	})
	admin := apiconnect.NewClusterClient(c.Client.At(c.Addrs[asked]))
	c.Await("the recovery", func() bool {
		_, err := admin.Recover(t.Context(), &api.Recover{GiveUp: hosts[1:], Confirm: true, OperatorTimeMs: nowMs()})
		if err != nil && strings.Contains(err.Error(), "broke off") && strings.Contains(err.Error(), "the link is cut") {
			t.Fatal(err)
		}
		return err == nil
	})
	connect(t, heir).put("key", "after")
}

func TestALoneVoterThatWasFrozenGoesOnWhereNothingHasReplacedIt(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]error{"the other node has ended": syscall.ECONNREFUSED, "it is silent": errLinkCut, "links are slow": nil} {
		slow := failure == nil
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var frozen atomic.Int64
			var ended atomic.Value
			c := nodetest.Start(t, nodetest.Options{Nodes: 2, Partitions: 1, Replicas: 1, Configure: func(_ int, cfg *node.Config) {
				cfg.Now = func() time.Time { return time.Now().Add(time.Duration(frozen.Load())) }
				cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
					if slow && frozen.Load() != 0 {
						select {
						case <-time.After(1200 * time.Millisecond): // A tunnel takes two.
						case <-t.Context().Done():
							return nil, errLinkCut
						}
					} else if addr == ended.Load() { // The test keeps the port open.
						return nil, failure
					}
					return new(net.Dialer).DialContext(ctx, network, addr)
				}
			}})
			host := int(c.Layout.Partition(1).Nodes[0] - 1)
			client := connect(t, c.Addrs[host])
			if client.put("key", "before"); !slow {
				c.Stop(1 - host)
				ended.Store(c.Addrs[1-host])
			}
			frozen.Store(int64(2 * time.Second))
			client.put("key", "after")
		})
	}
}
