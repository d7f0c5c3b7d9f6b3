package driver

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// Times are counted in sweeps here, as everywhere in the supervisor.
const (
	// maxLinks bounds the links that are open or being dialed. Only a new main link, the lease link, and one
	// that has failed and is about to be closed, can come on top.
	maxLinks = 32
	// A node is worth a link once it has given minUses prompt answers as a leader, within one usePeriod.
	// Renewals and long polls that end with nothing do not count, so an idle worker has only its main link.
	minUses   = 4
	usePeriod = int64(10 * time.Second / sweepEvery)
	// A direct link is closed when it has not been worth having for idleLinkSweeps.
	idleLinkSweeps = int64(time.Minute / sweepEvery)
	// A node that has failed is not dialed again for a time that doubles from firstRedial to lastRedial.
	firstRedial = int64(time.Second / sweepEvery)
	lastRedial  = int64(time.Minute / sweepEvery)
)

// directLinks is what the supervisor keeps in order to open and close links that it can do without.
type directLinks struct {
	// uses counts each leader's prompt answers since periodBegan.
	uses        map[uint32]int
	periodBegan int64
	dialing     map[uint32]bool
	dialed      chan dialResult
	redials     map[uint32]redial
	// nearRedial spaces out the tries for a main link in the Driver's own zone, whichever nodes they go to.
	nearRedial redial
}

type dialResult struct {
	node      uint32
	forLeases bool
	// crowded is the main link, if this one may take its place.
	crowded *link
	link    *link // nil if the dial has failed
}

// redial says when a node may next be dialed.
type redial struct{ at, pause int64 }

func (r redial) later(now int64) redial {
	pause := min(max(2*r.pause, firstRedial), lastRedial)
	return redial{now + pause, pause}
}

func newDirectLinks() directLinks {
	return directLinks{
		uses: map[uint32]int{}, dialing: map[uint32]bool{}, dialed: make(chan dialResult), redials: map[uint32]redial{},
	}
}

func (s *supervisor) countUse(leader uint32, answers int) {
	if leader != 0 && answers > 0 {
		s.uses[leader] += answers
	}
}

// backOff puts off the next dial of a node that has failed. The pause begins anew if it had long been well.
func (s *supervisor) backOff(node uint32, wasWell bool) {
	if wasWell {
		delete(s.redials, node)
	}
	s.redials[node] = s.redials[node].later(s.now)
}

// planLinks opens the links that are worth having, and closes those that are not.
func (s *supervisor) planLinks() {
	s.closeDrained()
	var wanted []uint32
	total := 0
	for node, uses := range s.uses {
		total += uses
		if uses < minUses || s.opts.OneConnection {
			continue
		}
		if l := s.paths.Load().byNode[node]; l != nil {
			l.neededAt = s.now
		} else if s.mayDial(node) {
			wanted = append(wanted, node)
		}
	}
	if total >= minUses {
		s.moveNear()
	}
	slices.SortFunc(wanted, func(a, b uint32) int { return cmp.Compare(s.uses[b], s.uses[a]) })
	wanted = slices.DeleteFunc(wanted, s.startDial)

	s.main.neededAt = s.now
	for _, l := range s.links {
		if l != s.main && !l.forLeases && (s.opts.OneConnection || s.now-l.neededAt > idleLinkSweeps) {
			s.drain(l)
		}
	}
	if s.now-s.periodBegan >= usePeriod {
		if len(wanted) > 0 {
			s.makeRoomFor(wanted[0])
		}
		clear(s.uses)
		s.periodBegan = s.now
		maps.DeleteFunc(s.redials, func(_ uint32, r redial) bool { return s.now > r.at+lastRedial })
	}
}

// makeRoomFor gives up the least used link, if a node without one is used much more.
func (s *supervisor) makeRoomFor(node uint32) {
	others := slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return l == s.main || l.forLeases })
	if len(others) == 0 {
		return
	}
	least := slices.MinFunc(others, func(a, b *link) int { return cmp.Compare(s.uses[a.node], s.uses[b.node]) })
	if s.uses[node] > 2*s.uses[least.node] {
		s.drain(least)
	}
}

// drain lets no more attempts begin on a link. To close it at once would put the outcomes of those on it in doubt.
func (s *supervisor) drain(l *link) {
	if !l.draining {
		l.draining = true
		s.publish()
	}
}

func (s *supervisor) closeDrained() {
	s.links = slices.DeleteFunc(s.links, func(l *link) bool {
		if !l.draining || l.pending {
			return false
		}
		l.retired.Store(true)
		s.running.Go(func() { s.retireLink(l) })
		return true
	})
}

// moveNear makes a link to a node in the Driver's own zone the main one, and dials such a node if there is none.
func (s *supervisor) moveNear() {
	layout := s.Layout()
	if s.opts.Zone == "" || layout.Node(s.main.node).GetZone() == s.opts.Zone {
		return
	}
	isNear := func(node *api.Node) bool {
		_, failedLately := s.redials[node.GetId()]
		return node.GetZone() == s.opts.Zone && !isDoubtful(node) && !failedLately
	}
	for _, l := range s.links {
		if s.isProven(l) && isNear(layout.Node(l.node)) {
			s.main, s.mainPatience = l, nodePatience
			s.publish()
			return
		}
	}
	if s.now < s.nearRedial.at {
		return
	}
	near := slices.DeleteFunc(slices.Clone(layout.Nodes), func(node *api.Node) bool { return !isNear(node) || !s.mayDial(node.Id) })
	if len(near) > 0 {
		s.startDial(near[rand.IntN(len(near))].Id)
	}
	s.nearRedial = s.nearRedial.later(s.now)
}

func (s *supervisor) mayDial(node uint32) bool {
	return !s.dialing[node] && s.now >= s.redials[node].at && s.paths.Load().byNode[node] == nil
}

// startDial reports false if the Driver has no room for another link.
func (s *supervisor) startDial(node uint32) bool {
	addr := s.Layout().Addr(node)
	if addr == "" || s.dialing[node] {
		return true
	}
	if len(s.links)+len(s.dialing) >= maxLinks {
		return false
	}
	s.dialing[node] = true
	s.dialInBackground(addr, dialResult{node: node})
	return true
}

func (s *supervisor) dialInBackground(addr string, result dialResult) {
	s.running.Go(func() {
		result.link, _ = s.open(s.life, addr) // The main link does the work meanwhile, and would meet any error that a user must hear of.
		select {
		case s.dialed <- result:
		case <-s.life.Done():
			if result.link != nil {
				_ = result.link.conn.Close()
			}
		}
	})
}

// finishDial refuses a link that has reached another node than it was meant to, as through a load balancer.
func (s *supervisor) finishDial(result dialResult) {
	if result.forLeases {
		s.finishLeaseDial(result.link)
		return
	}
	delete(s.dialing, result.node)
	l := result.link
	if l != nil && l.node == result.node && s.paths.Load().byNode[l.node] == nil {
		s.add(l)
		if s.moveNear(); result.crowded != nil && l != s.main {
			s.moveFromCrowd(result.crowded, l)
		}
		return
	}
	s.backOff(result.node, false)
	if l != nil {
		_ = l.conn.Close()
	}
}
