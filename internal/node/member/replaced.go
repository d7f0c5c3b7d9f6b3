package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/peers"
)

// A lone voter needs no link, so it would go on leading although all peers refuse its process. A node that has one therefore
// keeps calling its own address, and runs no replica while another process answers there. It calls through other nodes,
// since a machine may resolve its own name by itself.
const (
	checkPlaceEvery = time.Second
	// A call takes up to eight round trips, so each that fails after a freeze gets more time, up to this.
	longestPlaceCall = 16 * time.Second

	whyReplaced = "another process has taken this node's place and answers at its address, so this one has stopped its replicas: stop it"
)

func (m *Member) checkPlace(ctx context.Context) {
	for patience := peers.AskTime; ctx.Err() == nil; {
		if seen, cleared := m.freezes.count(); m.isInPlace(ctx, cleared, patience) {
			m.freezes.clear(seen)
			patience = peers.AskTime
		} else if !cleared {
			if patience == peers.AskTime && !m.replaced.Load() {
				m.cfg.Logger.Warn(whyFrozen)
			}
			patience = min(2*patience, longestPlaceCall)
		}
		select {
		case <-time.After(checkPlaceEvery):
		case <-m.freezes.noticed:
		case <-ctx.Done():
		}
	}
}

// isInPlace is also true of a node that need not ask, or has nobody to.
func (m *Member) isInPlace(ctx context.Context, unfrozen bool, patience time.Duration) bool {
	layout, replaced := m.Layout(), m.replaced.Load()
	if !replaced && (len(layout.Nodes) == 1 || !slices.ContainsFunc(layout.PartitionsOn(m.ID), m.mayBeOnlyVoter)) {
		return true
	}
	helpers := m.helpers(m.ID)
	if unfrozen && !replaced && len(helpers) > 1 { // One is enough while all is well.
		if self, _ := m.callOwnAddress(ctx, helpers[:1], patience); self {
			return true
		}
	}
	self, other := m.callOwnAddress(ctx, helpers, patience)
	if !self && !other && !unfrozen && !replaced && m.allHaveEnded(ctx, helpers) {
		self, other = m.callOwnAddress(ctx, []uint32{0}, patience)
	}
	if other = other || !self && m.hasSuccessor(ctx, helpers); self || other {
		m.setReplaced(other)
	}
	return self && !other
}

// allHaveEnded is true if the machines of these nodes refuse connections. This one is then not cut off, and has only itself to ask.
func (m *Member) allHaveEnded(ctx context.Context, nodes []uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	return !slices.Contains(peers.Survey(nodes, func(node uint32) bool {
		return errors.Is(m.ping(ctx, node, detour.Way{}), syscall.ECONNREFUSED)
	}), false)
}

// hasSuccessor asks whether a later process has answered at this node's address. That one may be down just now.
func (m *Member) hasSuccessor(ctx context.Context, helpers []uint32) bool {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	return slices.Contains(peers.Survey(helpers, func(node uint32) bool {
		answer, _ := m.askLive(ctx, m.cfg.Peers.HTTP(0), node, http.Header{fromHeader: {fmt.Sprint(m.ID)}, processHeader: {m.process}})
		return answer.Get(succeededHeader) != "" // Silence shows nothing.
	}), true)
}

// callOwnAddress tells whom the helpers find there.
func (m *Member) callOwnAddress(ctx context.Context, helpers []uint32, patience time.Duration) (self, other bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, name := range peers.Survey(helpers, func(via uint32) string {
		name, _ := m.pingWith(ctx, m.client(m.ID, detour.Way{Via: via, InUse: ctx}).HTTP(0), m.ID, nil) // Silence shows nothing.
		if name != "" && name != m.process {
			cancel() // No other answer matters.
		} else if name != "" {
			time.AfterFunc(callBackWait, cancel) // Lone voters may be waiting, and a helper may be dead.
		}
		return name
	}) {
		self, other = self || name == m.process, other || name != "" && name != m.process
	}
	return self, other
}

func (m *Member) setReplaced(replaced bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.replaced.Swap(replaced) == replaced {
		return
	}
	m.applyHalt()
	if replaced {
		m.cfg.Logger.Error(whyReplaced)
	} else {
		m.cfg.Logger.Warn("this node's address leads to this process again, so it starts its replicas")
	}
}
