package simulation

import (
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
)

// From firstRaisingSeed on, a run begins in the last release's format, and is raised in the midst of its load and its faults.
const firstRaisingSeed = 1_000_000_000

// planRaise picks a moment, and mostly begins a split just before it.
func (n *nemesis) planRaise() {
	n.After(n.upTo(30*time.Second), func() {
		if n.Chance(0.7) {
			n.split()
		}
		n.After(n.upTo(3*time.Second), n.raise)
	})
}

func (c *cluster) raise() {
	for _, p := range c.layout.DataPartitions() {
		if isSplitting(p) {
			c.counts["splits under way at a raise"]++
		}
		if leader := c.leader(p.Id); leader != nil {
			c.counts["messages under way at a raise"] += leader.partition.Backlog().Relay
		}
	}
	c.publish(func(l *api.Layout) { l.Format = format.Newest }, "the format is raised")
}

// unraised names a replica whose disk still needs the last release's logic, if there is one.
func (c *cluster) unraised() string {
	for _, p := range c.layout.DataPartitions() {
		if missing := c.unraisedIn(p); missing != "" {
			return missing
		}
	}
	return ""
}

func (c *cluster) unraisedIn(p *api.Partition) string {
	for _, id := range p.Nodes {
		if h := c.replica(id, p.Id); h == nil || h.partition.FlushedFormat() != format.Newest {
			return fmt.Sprintf("node %d to flush partition %d in the newest format", id, p.Id)
		}
	}
	return ""
}
