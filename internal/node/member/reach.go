package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/hosting"
	"keelson.dev/keelson/internal/node/peers"
)

// A leader whose certificate has expired, or whose port a firewall has shut, still has its Raft links. So it keeps the
// lead, and nothing else can connect to it, not even the controller. Only its followers can still tell it to hand over.
// journal/bugs/CC2-a-leader-that-takes-no-connections.md has the reasons.
const (
	// tryLeadersEvery separates the new connections to each node that leads a replica here.
	tryLeadersEvery = 4 * time.Second
	// A leader must fail reachRounds in a row, with reachPause between them.
	reachRounds = 3
	reachPause  = time.Second
	// reachTime is far longer than an election takes, so a leader that is only short of CPU, and still keeps its lead, answers within it.
	reachTime = 5 * time.Second
)

// A leader that calls its follower puts its id and their callSecrets into a request for /livez.
const (
	leaderHeader = "Keelson-Calling-Leader"
	secretHeader = "Keelson-Call-Secret"
)

// A leader that can open no connection keeps its links too, but its messages reach no other partition. It says so in its answers to
// pings, and then counts as shut. Its followers decide, since it cannot tell whether the fault is theirs.
const cannotDialHeader = "Keelson-Cannot-Dial"

var errCannotDial = errors.New("the node can open no connection")

// reach is what a node knows of the new connections between itself and its leaders.
type reach struct {
	secrets callSecrets
	// cannotDial is set from a round of callFollowers in which no call got through, until one does.
	cannotDial atomic.Bool

	mu sync.Mutex
	// callers are the leaders that have called since relieveLeaders last looked. So each call counts once.
	callers []uint32
	// shut are the nodes that were asked to hand over, until they take a connection again.
	shut []uint32
}

// noteCall takes a ping. A leader checks this node's certificate, so its call shows that the node can be reached.
func (m *Member) noteCall(r *http.Request) {
	node := parseID(r.Header.Get(leaderHeader))
	if !m.reach.secrets.proves(node, r.Header.Values(secretHeader)) {
		return
	}
	m.reach.mu.Lock()
	defer m.reach.mu.Unlock()
	if !slices.Contains(m.reach.callers, node) {
		m.reach.callers = append(m.reach.callers, node)
	}
}

// FindsShut is true of a node that this one has asked to hand over, and still cannot connect to. The controller may well
// reach it, but must not give it a lead back.
func (m *Member) FindsShut(node uint32) bool {
	m.reach.mu.Lock()
	defer m.reach.mu.Unlock()
	return slices.Contains(m.reach.shut, node)
}

// relieveLeaders asks for the leads of nodes that take no new connections.
func (m *Member) relieveLeaders(ctx context.Context) {
	for sleep(ctx, tryLeadersEvery) {
		nodes := m.leaders(ctx)
		m.reach.mu.Lock()
		callers := m.reach.callers
		m.reach.callers, nodes = nil, append(nodes, m.reach.shut...)
		m.reach.mu.Unlock()
		slices.Sort(nodes)
		peers.Survey(slices.Compact(nodes), func(node uint32) bool {
			shut := m.Layout().Addr(node) != "" && isShut(ctx, m.ID, node, slices.Contains(callers, node), m.network(), reachPause)
			leads := shut && slices.Contains(m.leaders(ctx), node) // One that has died no longer does.
			m.reach.mu.Lock()
			if !shut {
				m.reach.shut = slices.DeleteFunc(m.reach.shut, func(id uint32) bool { return id == node })
			} else if leads && !slices.Contains(m.reach.shut, node) {
				m.reach.shut = append(m.reach.shut, node)
			}
			m.reach.mu.Unlock()
			if leads {
				m.cfg.Logger.Warn("a node that leads takes no new connections or can open none, so it is asked to hand over: check its certificate and its firewall", "peer", node)
				m.Replicas.Each(func(h *hosting.Hosted) { h.AskForLead(ctx, node) })
			}
			return shut
		})
	}
}

// callFollowers shows this node's followers that they take new connections, if no third node can show that this one does.
// A leader that passes that test keeps quiet, or it would lose its lead to a follower that merely cannot dial.
func (m *Member) callFollowers(ctx context.Context) {
	client := m.cfg.Peers
	client.Anonymous = true // This node's certificate may be the fault.
	for sleep(ctx, m.reach.untilNextCall()) {
		followers := m.followers()
		if len(followers) == 0 {
			if m.reach.cannotDial.Load() {
				m.reach.cannotDial.Store(!slices.Contains(peers.Survey(append(m.helpers(m.ID), m.leaders(ctx)...), func(node uint32) bool {
					return answers(ctx, detour.Config{Ping: m.ping}, node, 0)
				}), true))
			}
			continue
		}
		// One helper is enough while all is well.
		if helpers := m.helpers(m.ID); len(helpers) > 0 && (answers(ctx, m.network(), m.ID, helpers[0]) || answers(ctx, m.network(), m.ID, helpers[1:]...)) {
			m.reach.cannotDial.Store(false)
			continue
		}
		failures := peers.Survey(followers, func(node uint32) error {
			ctx, cancel := context.WithTimeout(ctx, reachTime)
			defer cancel()
			header := http.Header{leaderHeader: {fmt.Sprint(m.ID)}, secretHeader: m.reach.secrets.sharedWith(node)}
			_, err := m.pingWith(ctx, client.HTTP(0), node, header)
			return err
		})
		m.reach.cannotDial.Store(!slices.Contains(failures, nil))
	}
}

// untilNextCall lets a node whose fault has passed say so before its followers have made up their minds.
func (r *reach) untilNextCall() time.Duration {
	if r.cannotDial.Load() {
		return reachPause / 2
	}
	return tryLeadersEvery
}

func (m *Member) network() detour.Config {
	return detour.Config{Helpers: m.helpers, Ping: func(ctx context.Context, node uint32, way detour.Way) error {
		answer, err := m.askLive(ctx, m.client(node, way).HTTP(0), node, nil)
		if node != m.ID && answer.Get(cannotDialHeader) != "" {
			return errCannotDial
		}
		return err
	}}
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

// followers lists the other nodes of the groups that are led here.
func (m *Member) followers() (nodes []uint32) {
	for _, p := range m.Layout().PartitionsOn(m.ID) {
		if h := m.Replicas.Get(p.Id); h != nil && h.Leads() {
			nodes = append(nodes, p.Hosts()...)
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id uint32) bool { return id == m.ID })
}

// isShut is true if a node keeps taking no new connection, directly or through a third node, while this one takes them: through a third,
// or from that node, which has just called. Without that last test, nodes that all have the same fault would pass the lead around for ever.
func isShut(ctx context.Context, self, node uint32, called bool, network detour.Config, pause time.Duration) bool {
	if answers(ctx, network, node, 0) {
		return false
	}
	for range reachRounds - 1 {
		helpers := network.Helpers(node)
		if !sleep(ctx, pause) || answers(ctx, network, node, append([]uint32{0}, helpers...)...) || !called && !answers(ctx, network, self, helpers...) {
			return false
		}
	}
	return true
}

// answers is true if a node takes a new connection by one of these ways, of which 0 is the direct one.
func answers(ctx context.Context, network detour.Config, node uint32, vias ...uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTime)
	defer cancel()
	return slices.Contains(peers.Survey(vias, func(via uint32) bool {
		return network.Ping(ctx, node, detour.Way{Via: via, InUse: ctx}) == nil
	}), true)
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
