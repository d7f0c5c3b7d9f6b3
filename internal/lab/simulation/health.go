package simulation

import (
	"fmt"

	"keelson.dev/keelson/api"
)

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
