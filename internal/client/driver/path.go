package driver

import (
	"sync/atomic"

	"keelson.dev/keelson/api"
)

// This file has the whole choice of the link on which an attempt travels.
//
// Any node forwards any call, so the main link always will do. But each answer names the node that leads its partition, and
// if the Driver has a link to that node too, a call saves a round trip by going straight there. No call waits for
// such a link: the supervisor opens them in the background. Whatever goes wrong on one, the call is sent again on the main
// link, which is as safe as any other retry.

// paths are the links on which attempts may begin. They are replaced, never changed.
type paths struct {
	main *link
	// byNode has the main link too.
	byNode map[uint32]*link
	// forLeases is the lease link, or nil.
	forLeases *link
}

// leaderHint is what a Driver believes of who leads a partition. A wrong belief only costs time.
type leaderHint struct {
	// node gave the last answer, or is 0. While it is 0, suspect is the node that has failed as the leader, if any.
	node, suspect atomic.Uint32
}

// choosePath gives the link for a call's next attempt, and tells the call which way it goes.
func (d *Driver) choosePath(lane *lane, c *call) *link {
	paths := d.paths.Load()
	c.wire.Direct, c.wire.Suspect = false, 0
	if c.wire.Stale { // The main link's node is near, and knows a replica that is.
		return paths.main
	}
	leader := lane.leader.node.Load()
	if leader == 0 {
		c.wire.Suspect = lane.leader.suspect.Load()
	}
	if l := paths.forLeases; c.renews && l != nil && !l.hasFailed() {
		return l
	}
	if l := paths.byNode[leader]; l != nil && l != paths.main && !c.failedDirectly {
		c.wire.Direct = true
		return l
	}
	return paths.main
}

// notePath learns from how an attempt has ended. The reply is nil if it was lost.
func (d *Driver) notePath(lane *lane, c *call, a answer, reply *api.Reply) {
	switch failed := reply == nil || reply.Error.GetCode() == api.Code_CODE_UNAVAILABLE && !reply.Error.ClocksDisagree; {
	case failed && c.link.forLeases: // Its node may be unable to reach just this partition.
		c.link.warned.Store(true)
		nudge(d.linkFailed)
	case failed && c.wire.Direct:
		c.failedDirectly = true
		lane.leader.forget(c.link.node)
	case !failed && a.leader != 0 && a.partition == lane.partition:
		lane.leader.learn(a.leader)
	}
}

func (h *leaderHint) learn(node uint32) {
	if h.node.Load() != node { // every answer comes here, and should not write to shared memory
		h.node.Store(node)
	}
}

// forget is for a node that has failed. It does nothing if another is known to lead by now.
func (h *leaderHint) forget(node uint32) {
	if h.node.Load() == node {
		h.suspect.Store(node)
		h.node.CompareAndSwap(node, 0)
	}
}

// LeaderZone is the zone of the node that last answered for a partition, or "" if that is not known.
func (d *Driver) LeaderZone(partition uint32) string {
	routes := d.routes.Load()
	if lane := routes.lanes[partition]; lane != nil {
		return routes.layout.Node(lane.leader.node.Load()).GetZone()
	}
	return ""
}
