package member

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/peers"
)

// A leader whose certificate has expired, or whose port a firewall has shut, still has its Raft links. So it keeps the
// lead, and nothing else can connect to it, not even the controller. Only its followers can still tell it to hand over.
// journal/bug-CC2-a-leader-that-takes-no-connections.md has the reasons.
const (
	// tryLeadersEvery separates the new connections to each node that leads a replica here.
	tryLeadersEvery = 4 * time.Second
	// A leader must fail reachRounds in a row, with reachPause between them.
	reachRounds = 3
	reachPause  = time.Second
	// reachTime is far longer than an election takes, so a leader that is only short of CPU, and still keeps its lead, answers within it.
	reachTime = 5 * time.Second
)

// relieveLeaders asks for the leads of nodes that take no new connections.
func (m *Member) relieveLeaders(ctx context.Context) {
	for sleep(ctx, tryLeadersEvery) {
		peers.Survey(m.leaders(ctx), func(leader uint32) bool {
			shut := isShut(ctx, m.ID, leader, detour.Config{Ping: m.ping, Helpers: m.helpers}, reachPause)
			if shut {
				m.cfg.Logger.Warn("a node that leads takes no new connections, so it is asked to hand over: check its certificate and its firewall", "peer", leader)
				m.Replicas.Each(func(h *hosting.Hosted) { h.AskForLead(ctx, leader) })
			}
			return shut
		})
	}
}

// leaders lists the other nodes that the replicas here follow.
func (m *Member) leaders(ctx context.Context) (nodes []uint32) {
	var mu sync.Mutex
	m.Replicas.Each(func(h *hosting.Hosted) {
		leader := h.Leader(ctx)
		mu.Lock()
		defer mu.Unlock()
		if leader != 0 && leader != m.ID && !slices.Contains(nodes, leader) {
			nodes = append(nodes, leader)
		}
	})
	return nodes
}

// isShut is true if a node keeps taking no new connection, directly or through a third node, while this one takes them through a third.
// Without that last test, nodes that all have the same fault would pass the lead around for ever.
func isShut(ctx context.Context, self, node uint32, network detour.Config, pause time.Duration) bool {
	answers := func(node uint32, vias ...uint32) bool {
		ctx, cancel := context.WithTimeout(ctx, reachTime)
		defer cancel()
		return slices.Contains(peers.Survey(vias, func(via uint32) bool {
			return network.Ping(ctx, node, detour.Way{Via: via, InUse: ctx}) == nil
		}), true)
	}
	if answers(node, 0) {
		return false
	}
	for range reachRounds - 1 {
		helpers := network.Helpers(node)
		if !sleep(ctx, pause) || answers(node, append([]uint32{0}, helpers...)...) || !answers(self, helpers...) {
			return false
		}
	}
	return true
}

// sleep is false if ctx has ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
