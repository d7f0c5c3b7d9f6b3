package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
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
	// So many nodes must be silent for this one to count as cut off, if there are that many.
	mostAskedForSuccessor = 16

	whyCutOff = "this node reaches no other and may have been replaced, so it waits for one of them: " +
		"mend its network, or restart it if no other machine has taken its place"
	whyReplaced = "another process has taken this node's place and answers at its address, so this one has stopped its replicas: stop it"
)

func (m *Member) checkPlace(ctx context.Context) {
	// A process that has never reached a peer goes on without one. So a restart is an operator's word that nothing has replaced it.
	for patience, wasInTouch, warned := peers.AskTime, m.cfg.Founded, false; ctx.Err() == nil; {
		began := time.Now()
		seen, cleared := m.freezes.count()
		switch found := m.findPlace(ctx, cleared && !m.cutOff.Load(), patience); {
		case found.inPlace:
			m.freezes.clear(seen)
			m.cutOff.Store(false)
			wasInTouch, warned = wasInTouch || !found.cutOff, false
			patience = min(max(2*time.Since(began), peers.AskTime), patience)
		case found.cutOff && wasInTouch:
			m.cutOff.Store(true)
		case !found.cutOff:
			m.cutOff.Store(false)
			wasInTouch = true
		}
		if why := m.pauseLoneVoter(); why != "" && !m.replaced.Load() {
			if !warned {
				m.cfg.Logger.Warn(why)
			}
			patience, warned = min(2*patience, longestPlaceCall), true
		}
		select {
		case <-time.After(checkPlaceEvery):
		case <-m.freezes.noticed:
		case <-ctx.Done():
		}
	}
}

// place is what a round of calls has shown. inPlace is also true of a node that need not ask, or has nobody to.
type place struct{ inPlace, cutOff bool }

func (m *Member) findPlace(ctx context.Context, serving bool, patience time.Duration) place {
	layout, replaced := m.Layout(), m.replaced.Load()
	if !replaced && (len(layout.Nodes) == 1 || !slices.ContainsFunc(layout.PartitionsOn(m.ID), m.mayBeOnlyVoter)) {
		return place{inPlace: true}
	}
	helpers, began := m.helpers(m.ID), time.Now()
	if serving && !replaced && len(helpers) > 1 { // One is enough while all is well.
		if self, _ := m.callOwnAddress(ctx, helpers[:1], peers.AskTime); self {
			return place{inPlace: true}
		}
	}
	self, other := m.callOwnAddress(ctx, helpers, patience)
	var heard hearsay
	if !self && !other {
		heard = m.askForSuccessor(ctx, helpers)
		touch := m.touch.Load()
		other, heard.answered = heard.succeeded, heard.answered || touch != nil && touch.After(began.Add(-3*checkPlaceEvery))
	}
	if !self && !other && !replaced && isWholeCluster(layout, m.ID) {
		return place{inPlace: true}
	}
	cutOff := !self && !other && !heard.answered && !heard.refused && mayBeMinority(layout, m.ID, m.drainedAreOff.Load())
	if !self && !other && !heard.answered && !cutOff && !serving && !replaced {
		self, other = m.callOwnAddress(ctx, []uint32{0}, patience)
	}
	if self || other {
		m.setReplaced(other)
	}
	return place{inPlace: self && !other, cutOff: cutOff}
}

// isWholeCluster is true of a node that has all replicas. The others only wait, so they can stop it only by finding a successor.
func isWholeCluster(layout *api.Layout, own uint32) bool {
	return layout.Format >= placement.OneNodeSince && placement.OnlyHolder(layout) == own
}

// mayBeMinority is false of one of two nodes, since the death of the other must not stop it. Drained nodes count until they are seen
// to be off. They never count against the last host, which could not tell that from a cut.
func mayBeMinority(layout *api.Layout, own uint32, drainedAreOff bool) bool {
	hosts, drained := othersByDuty(layout, own)
	return len(hosts) >= 2 || len(hosts) == 1 && len(drained) > 0 && !drainedAreOff
}

func othersByDuty(layout *api.Layout, own uint32) (hosts, drained []uint32) {
	for _, n := range layout.Nodes {
		switch {
		case n.Id == own:
		case n.Duty == api.Duty_DUTY_HOST:
			hosts = append(hosts, n.Id)
		default:
			drained = append(drained, n.Id)
		}
	}
	return hosts, drained
}

// watchDrained keeps drainedAreOff true to its name, where that matters.
func (m *Member) watchDrained(ctx context.Context) {
	client := m.cfg.Peers.HTTP(1)
	defer client.CloseIdleConnections()
	answers := func(node uint32) bool {
		asking, cancel := context.WithTimeout(ctx, reachTime)
		defer cancel()
		return m.askAboutSelf(asking, client, node).answered
	}
	for sleep(ctx, checkPlaceEvery) {
		if layout := m.Layout(); slices.ContainsFunc(layout.PartitionsOn(m.ID), m.mayBeOnlyVoter) {
			m.drainedAreOff.Store(areDrainedOff(layout, m.ID, m.drainedAreOff.Load(), answers))
		}
	}
}

// areDrainedOff takes their silence for that only if the other host answers after it, and so shows that this node is not cut off.
func areDrainedOff(layout *api.Layout, own uint32, were bool, answers func(node uint32) bool) bool {
	hosts, drained := othersByDuty(layout, own)
	if len(hosts) != 1 || len(drained) == 0 || slices.Contains(peers.Survey(drained, answers), true) {
		return false
	}
	return were || answers(hosts[0])
}

// hearsay tells whether any node has answered, whether any has refused the connection,
// and whether one has found a later process at this node's address. That one may be down just now.
type hearsay struct{ answered, refused, succeeded bool }

func (m *Member) askForSuccessor(ctx context.Context, nodes []uint32) (heard hearsay) {
	ctx, cancel := context.WithTimeout(ctx, peers.AskTime)
	defer cancel()
	all := m.Layout().Nodes
	for _, i := range rand.Perm(len(all)) {
		if id := all[i].Id; len(nodes) < mostAskedForSuccessor && id != m.ID && !slices.Contains(nodes, id) {
			nodes = append(nodes, id)
		}
	}
	for _, one := range peers.Survey(nodes, func(node uint32) hearsay { return m.askAboutSelf(ctx, m.cfg.Peers.HTTP(0), node) }) {
		heard = hearsay{heard.answered || one.answered, heard.refused || one.refused, heard.succeeded || one.succeeded}
	}
	return heard
}

func (m *Member) askAboutSelf(ctx context.Context, client *http.Client, node uint32) hearsay {
	answer, err := m.askLive(ctx, client, node, http.Header{fromHeader: {fmt.Sprint(m.ID)}, processHeader: {m.process}})
	return hearsay{answered: err == nil, refused: errors.Is(err, syscall.ECONNREFUSED), succeeded: answer.Get(succeededHeader) != ""}
}

// keepInTouch keeps connections to the next two nodes. So a fault that only stops new ones, as of names or certificates, cuts nobody off.
func (m *Member) keepInTouch(ctx context.Context) {
	client := m.cfg.Peers.HTTP(1)
	defer client.CloseIdleConnections()
	peers.Survey([]int{1, 2}, func(distance int) bool {
		for sleep(ctx, checkPlaceEvery) {
			layout, began := m.Layout(), time.Now()
			if !mayBeMinority(layout, m.ID, m.drainedAreOff.Load()) || !slices.ContainsFunc(layout.PartitionsOn(m.ID), m.mayBeOnlyVoter) {
				continue
			}
			next := layout.Nodes[(slices.Index(layout.Nodes, layout.Node(m.ID))+distance)%len(layout.Nodes)]
			asking, cancel := context.WithTimeout(ctx, reachTime)
			if heard := m.askAboutSelf(asking, client, next.Id); heard.answered && !heard.succeeded {
				m.touch.Store(&began)
			}
			cancel()
		}
		return true
	})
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
