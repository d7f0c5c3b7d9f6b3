package member

import (
	"context"
	"slices"
	"time"

	"keelson.dev/keelson/internal/node/detour"
	"keelson.dev/keelson/internal/node/peers"
)

// A lone voter needs no link, so it would go on leading although all peers refuse its process. A node that has one therefore
// keeps calling its own address, and runs no replica while another process answers there. It calls through other nodes,
// since a machine may resolve its own name by itself.
const (
	checkPlaceEvery = time.Second

	whyReplaced = "another process has taken this node's place and answers at its address, so this one has stopped its replicas: stop it"
)

func (m *Member) checkPlace(ctx context.Context) {
	for ok := true; ok; ok = sleep(ctx, checkPlaceEvery) {
		if !m.replaced.Load() && !slices.ContainsFunc(m.Layout().PartitionsOn(m.ID), m.mayBeOnlyVoter) {
			continue
		}
		helpers := m.helpers(m.ID)
		if !m.replaced.Load() && len(helpers) > 1 { // One is enough while all is well.
			if self, _ := m.callOwnAddress(ctx, helpers[:1]); self {
				continue
			}
		}
		if self, other := m.callOwnAddress(ctx, helpers); self || other {
			m.setReplaced(other)
		}
	}
}

// callOwnAddress tells whom the helpers find there.
func (m *Member) callOwnAddress(ctx context.Context, helpers []uint32) (self, other bool) {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	for _, name := range peers.Survey(helpers, func(via uint32) string {
		name, _ := m.pingWith(ctx, m.client(m.ID, detour.Way{Via: via, InUse: ctx}).HTTP(0), m.ID, nil) // Silence shows nothing.
		if name != "" && name != m.process {
			cancel() // No other answer matters.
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
