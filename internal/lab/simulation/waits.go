package simulation

import (
	"slices"
	"strings"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/partition"
	"keelson.dev/keelson/internal/core/replica"
)

// countTicks is for how long counts may wait beside ready jobs, of which other consumers have been told, and none of them be answered.
const countTicks = 20

// waitCheck is what a replica's last check has found.
type waitCheck struct {
	applied uint64
	// counts are those that were unserved. None has left them before its deadline for so many ticks.
	counts []partition.Unserved
	ticks  int
}

// checkWaits demands at each tick that nothing stays parked for which there is something.
func (h *hosted) checkWaits() {
	if h.partition == nil || h.partition.Applied() == h.waits.applied && len(h.waits.counts) == 0 {
		return
	}
	c, before := h.s.c, h.waits
	h.waits = waitCheck{applied: h.partition.Applied()}
	unserved, asked := h.partition.Unserved()
	c.counts["waits checked"] += asked
	h.touched = h.touched || h.partition.Stopped() // A read has failed.
	for _, u := range unserved {
		c.require(u.Query.GetDescribeQueue() != nil, served, "node %d has left %v%v parked in partition %d", h.s.id, u.Query, u.Pop, h.Group)
		h.waits.counts = append(h.waits.counts, u)
	}
	wasTold := func(was partition.Unserved) bool {
		return was.Left > 2*replica.TickInterval && !slices.ContainsFunc(unserved, func(u partition.Unserved) bool { return u.Tag == was.Tag })
	}
	if len(before.counts) > 0 && len(unserved) > 0 && !slices.ContainsFunc(before.counts, wasTold) {
		h.waits.ticks = before.ticks + 1
	}
	c.require(h.waits.ticks < countTicks-1, served, "node %d tells no consumer of the ready jobs in partition %d", h.s.id, h.Group)
}

// startWaiters adds the requests that only wait to a user's load.
func (cl *client) startWaiters(keyGap, jobGap time.Duration) {
	c := cl.c
	key := pick(c, c.registers())
	w := c.newWatch(key)
	w.prefix = key[:len(key)-c.Rand.IntN(len(key)-strings.Index(key, "}"))]
	cl.repeat(4*keyGap, func(t *task) { t.readWatch(w, t.someConsistency(), 1000) })
	for range 3 {
		cl.repeat(jobGap, (*task).awaitJobs)
	}
}

// awaitJobs is a consumer of many partitions, which parks a count. Often it is gone or busy when it hears of a job.
func (t *task) awaitJobs() {
	c, p := t.c, pick(t.c, t.link.layout.DataPartitions())
	count := &api.Query_DescribeQueue{DescribeQueue: &api.DescribeQueue{Queue: jobQueue}}
	q := &api.Query{Slot: p.Slot, SlotEnd: p.Slot + 1, WaitMs: 2000, Consistency: api.Consistency_CONSISTENCY_HINT, Kind: count}
	if t.ask(q).GetQueue().Ready == 0 {
		return
	}
	if c.counts["counts that found jobs"]++; c.Chance(0.3) {
		t.popJobs(p)
	}
}
