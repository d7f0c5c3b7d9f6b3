package directory

import (
	"context"
	"maps"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/directory/placement"
)

// askToReadAgain separates the requests for one scrub, of which any may be lost.
const askToReadAgain = 5 * time.Second

// reads are the scrubs that groups wait for before they give up replicas. A new controller asks for them afresh.
type reads map[placement.Replica]*reading

type reading struct {
	// A scrub counts if it began after since.
	since, asked time.Time
	passed       bool
}

// note takes a node's answer to a question that was asked at some time.
func (all reads) note(node uint32, status *api.NodeStatus, asked time.Time) {
	for _, r := range status.Replicas {
		if read := all[placement.Replica{Partition: r.Partition, Node: node}]; read != nil {
			read.passed = r.ScrubAgeMs != nil && *r.ScrubAgeMs <= asked.Sub(read.since).Milliseconds()
		}
	}
}

// finishedReads also forgets those that no group needs any more, so that they do not count for a later change.
func (c *controller) finishedReads(layout *api.Layout) map[placement.Replica]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.reads, func(r placement.Replica, _ *reading) bool {
		return len(layout.Partition(r.Partition).GetNodes()) <= int(layout.Replicas)
	})
	passed := map[placement.Replica]bool{}
	for r, read := range c.reads {
		passed[r] = read.passed
	}
	return passed
}

// askToRead has replicas scrub themselves. For one that is new here, any scrub will do that began after since.
func (c *controller) askToRead(ctx context.Context, unread []placement.Replica, since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range unread {
		wish := &api.Scrub{Partition: r.Partition}
		switch known := c.reads[r]; {
		case known == nil:
			c.reads[r] = &reading{since: since, asked: time.Now()}
		case time.Since(known.asked) > askToReadAgain:
			known.asked, wish.MaxAgeMs = time.Now(), time.Since(known.since).Milliseconds()
		default:
			continue
		}
		c.asks.Go(func() {
			c.seats <- struct{}{}
			defer func() { <-c.seats }()
			_ = c.cluster.Scrub(ctx, r.Node, wish) // It is asked again.
		})
	}
}
