package driver

import (
	"math/rand/v2"
	"slices"

	"keelson.dev/keelson/api"
)

// Clients that are given the same addresses all reach the same node first. So one that finds a crowd there draws a
// node at random, dials it in the background, and moves its main link if that node has fewer connections.

// crowd is how many connections make that worth a dial.
const crowd = 32

// leaveCrowd is called once, when the Driver has connected.
func (s *supervisor) leaveCrowd() {
	if s.main.greeting.Clients < crowd || s.opts.OneConnection || s.opts.Shared {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(s.Layout().Nodes), isDoubtful)
	isFar := func(node *api.Node) bool { return s.opts.Zone == "" || node.Zone != s.opts.Zone }
	if near := slices.DeleteFunc(slices.Clone(nodes), isFar); len(near) > 0 {
		nodes = near
	}
	if len(nodes) == 0 {
		return
	}
	if node := nodes[rand.IntN(len(nodes))]; node.Id != s.main.node {
		s.dialing[node.Id] = true
		s.dialInBackground(node.Addr, dialResult{node: node.Id, crowded: s.main})
	}
}

// moveFromCrowd is given the link that leaveCrowd has asked for.
func (s *supervisor) moveFromCrowd(crowded, l *link) {
	if s.main == crowded && l.greeting.Clients < crowded.greeting.Clients {
		s.main, l = l, crowded
	}
	s.drain(l)
}
