package simulation

import (
	"fmt"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/lab/simulation/virtual"
)

// From firstRaisingSeed on, a run begins in format 5, and is raised in the midst of its load and its faults.
// From firstSeedOfFormat12 and firstSeedOfFormat13 on, it begins in those formats.
const firstRaisingSeed, firstSeedOfFormat12, firstSeedOfFormat13 = 1_000_000_000, 1_200_000_000, 1_300_000_000

func olderFormatOf(seed uint64) uint32 {
	switch {
	case seed >= firstSeedOfFormat13:
		return 13
	case seed >= firstSeedOfFormat12:
		return 12
	case seed >= firstRaisingSeed:
		return format.Oldest
	}
	return 0
}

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
	now := virtual.Epoch.Add(c.Now())
	c.publish(func(l *api.Layout) { l.Format, l.RaisedMs = format.Newest, now.UnixMilli() }, "the format is raised")
}

// unraised names a replica whose disk still needs an older format's logic, if there is one.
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
