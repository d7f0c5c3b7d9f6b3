package simulation

import (
	"fmt"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/replica/replicapb"
)

// group is what a partition's replicas have said, in all of their lives.
type group struct {
	leaders map[uint64]uint32 // by term
	digests map[uint64]uint64 // by index
	// By node: the highest index that it has answered from, and that it has shared a digest of.
	shown, compared map[uint32]uint64
	// committed is the highest index that any has answered from.
	committed uint64
}

func newGroup() *group {
	return &group{leaders: map[uint64]uint32{}, digests: map[uint64]uint64{}, shown: map[uint32]uint64{}, compared: map[uint32]uint64{}}
}

func (h *hosted) checkNewLeader() {
	c, g, term := h.s.c, h.s.c.groups[h.Group], h.partition.Now().Term
	c.counts["elections"]++
	other, led := g.leaders[term]
	c.require(!led || other == h.s.id, agreement, "nodes %d and %d both led term %d of partition %d", other, h.s.id, term, h.Group)
	g.leaders[term] = h.s.id
	for later := range g.leaders {
		if later > term {
			return // it was slow to learn that it had won, and has been deposed since
		}
	}
	c.require(h.partition.Applied() >= g.committed, durability, "node %d leads partition %d from index %d, and %d was acknowledged",
		h.s.id, h.Group, h.partition.Applied(), g.committed)
}

func (h *hosted) checkAnswer(answer *api.Answer) {
	c, g := h.s.c, h.s.c.groups[h.Group]
	if answer.Index == 0 || answer.Term != 0 || h.Dead() { // A pause names an entry that need not be committed.
		return
	}
	if !h.answered {
		h.answered = true
		last := h.partition.Status().LastIndex
		c.require(last >= g.shown[h.s.id], oldDisks, "node %d answers with partition %d's log ending at %d, and once had %d",
			h.s.id, h.Group, last, g.shown[h.s.id])
	}
	if strike := c.onWrite; strike != nil && answer.Index > g.committed {
		c.onWrite = nil
		c.After(0, func() { strike(h.s.id) })
	}
	g.shown[h.s.id], g.committed = max(g.shown[h.s.id], answer.Index), max(g.committed, answer.Index)
}

func (h *hosted) checkDigest(digest *replicapb.Digest) {
	c, g := h.s.c, h.s.c.groups[h.Group]
	sum, known := g.digests[digest.Index]
	c.require(!known || sum == digest.Sum, agreement, "node %d has another digest at index %d of partition %d", h.s.id, digest.Index, h.Group)
	if known && g.compared[h.s.id] != digest.Index {
		c.counts["digests"]++
	}
	g.digests[digest.Index], g.compared[h.s.id] = digest.Sum, digest.Index
}

// leader gives the replica that leads the partition's highest term, or nil.
func (c *cluster) leader(partition uint32) (leader *hosted) {
	for _, id := range c.layout.Partition(partition).Hosts() {
		h := c.replica(id, partition)
		if h != nil && h.leading && (leader == nil || h.partition.Now().Term > leader.partition.Now().Term) {
			leader = h
		}
	}
	return leader
}

// unwell names something that keeps the cluster from being whole and at rest, if there is anything.
func (c *cluster) unwell() string {
	for _, p := range c.layout.DataPartitions() {
		if missing := c.ailing(p); missing != "" {
			return missing
		}
		if isSplitting(p) {
			return fmt.Sprint("the split of partition ", p.Id)
		}
	}
	for _, id := range c.serverIDs() {
		s := c.servers[id]
		if s == nil || s.link.layout != c.layout || len(numbersIn(c.Node(id).Disk(), dataDir)) != len(s.hosted) {
			return fmt.Sprintf("node %d to follow the layout", id)
		}
	}
	return ""
}

// ailing names a replica of the partition that is not a serving voter of a whole group, if there is one.
func (c *cluster) ailing(p *api.Partition) string {
	if c.leader(p.Id) == nil {
		return fmt.Sprint("a leader of partition ", p.Id)
	}
	if isMoving(p) {
		return fmt.Sprint("the move of partition ", p.Id)
	}
	for _, id := range p.Nodes {
		if h := c.replica(id, p.Id); !h.hasSlotsOf(p) || !h.partition.Serving() || len(h.partition.Status().Members) != len(p.Nodes) {
			return fmt.Sprintf("node %d to serve partition %d", id, p.Id)
		}
	}
	return ""
}

func (h *hosted) hasSlotsOf(p *api.Partition) bool {
	if h == nil {
		return false
	}
	from, end := h.partition.Slots()
	return from == p.Slot && end == p.SlotEnd
}

// uncompared names a replica that has shared no digest of all that was acknowledged, if there is one.
func (c *cluster) uncompared() string {
	for _, p := range c.layout.DataPartitions() {
		for _, id := range p.Nodes {
			if g := c.groups[p.Id]; len(p.Nodes) > 1 && g.compared[id] < g.committed {
				return fmt.Sprintf("node %d's digest of partition %d", id, p.Id)
			}
		}
	}
	return ""
}

func (c *cluster) describe() {
	for _, p := range c.layout.DataPartitions() {
		c.note("partition %v", p)
		for _, id := range idsFrom(1, maxServers) {
			if h := c.replica(id, p.Id); h != nil {
				h.note("%+v", h.partition.Status())
			}
		}
	}
}
