package node_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/api/apiconnect"
	"keelson.dev/keelson/internal/node"
	"keelson.dev/keelson/internal/node/nodetest"
)

// The leader's open links stay, and so do its own dials, as behind a firewall.
func TestALeaderThatTakesNoNewConnectionsHandsOver(t *testing.T) {
	t.Parallel()
	var shut atomic.Value
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 4, Replicas: 3, Secure: true, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if shut.Load() == addr {
				return nil, errors.New("the port is shut")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	leader, outsider := c.roles()
	followers := slices.DeleteFunc(slices.Clone(c.Layout.Partition(1).Nodes), func(id uint32) bool { return id == leader })
	c.Await("the followers' links", func() bool {
		return !slices.ContainsFunc(followers, func(id uint32) bool { return c.replica(id).GetLeader() == 0 })
	})
	shut.Store(c.Addrs[leader-1])
	c.Await("another leader", func() bool {
		return slices.ContainsFunc(followers, func(id uint32) bool { return c.replica(id).Leads() })
	})
	c.clientOf(outsider).put("k", "v")

	// A controller that still reached the old leader would give it the lead back, and the follower would ask again.
	handBack := func() error {
		for _, id := range followers {
			if c.replica(id).Leads() {
				_, err := apiconnect.NewClusterClient(c.Client.At(c.Addrs[id-1])).HandOver(t.Context(), &api.HandOver{Partition: 1, ToNode: leader})
				return err
			}
		}
		return errors.New("no follower leads")
	}
	c.Await("a refusal to hand back", func() bool {
		err := handBack() // One that leads by an election, and not by asking, hands back once.
		return err != nil && strings.Contains(err.Error(), "takes no new connections")
	})
	shut.Store("")
	c.Await("the lead to go back", func() bool { return handBack() == nil || c.replica(leader).Leads() })
}

// The two nodes that are up are a majority, and the follower takes connections. But only the leader can show it that.
func TestALeaderThatTakesNoNewConnectionsHandsOverWhileTheThirdNodeIsDown(t *testing.T) {
	t.Parallel()
	var shut atomic.Value
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Secure: true, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		cfg.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if shut.Load() == addr {
				return nil, errors.New("the port is shut")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		}
	}})
	var leader uint32
	c.Await("a leader that all follow", func() bool {
		leader = c.replica(1).GetLeader()
		return leader != 0 && c.replica(2).GetLeader() == leader && c.replica(3).GetLeader() == leader
	})
	others := slices.DeleteFunc([]uint32{1, 2, 3}, func(id uint32) bool { return id == leader })
	c.Stop(int(others[1] - 1))
	shut.Store(c.Addrs[leader-1])
	began := time.Now()
	c.Await("the follower to lead", func() bool {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the lead has stayed for 30 s, where a third node would have had it move within 6 s")
		}
		return c.replica(others[0]).Leads()
	})
}

func TestALeaderThatCanOpenNoConnectionHandsOver(t *testing.T) {
	t.Parallel()
	var links routes
	c := &grayCluster{t: t}
	c.Cluster = nodetest.Start(t, nodetest.Options{Nodes: 3, Replicas: 3, Configure: func(i int, cfg *node.Config) {
		nodetest.InMemory(i, cfg)
		links.configure(i, cfg)
	}})
	var leader uint32
	c.Await("a leader that all follow", func() bool {
		leader = c.replica(1).GetLeader()
		return leader != 0 && c.replica(2).GetLeader() == leader && c.replica(3).GetLeader() == leader
	})
	links.set(func(i int, addr string) string {
		if uint32(i+1) == leader {
			return ""
		}
		return addr
	})
	c.Await("the lead to move", func() bool { return !c.replica(leader).Leads() })
	links.to.Store(nil)
	c.Await("the lead to go back", func() bool {
		if id := c.replica(leader).GetLeader(); id != 0 && id != leader { // It is refused until the node is known to dial again.
			_, _ = apiconnect.NewClusterClient(c.Client.At(c.Addrs[id-1])).HandOver(t.Context(), &api.HandOver{Partition: 1, ToNode: leader})
		}
		return c.replica(leader).Leads()
	})
}
