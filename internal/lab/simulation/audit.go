package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// audit cuts the power of all servers, and then compares what they hold with the record.
func (c *cluster) audit() {
	c.runWhile(c.relaying())
	c.note("cut all power, and audit")
	for _, id := range c.serverIDs() {
		c.Node(id).PowerCut()
	}
	batches := c.counts["relay batches"]
	c.start(c.serverIDs()...)
	c.runWhile(c.unwell)
	c.asAuditor((*task).auditRuns)
	c.asAuditor((*task).auditKeys)
	c.auditJobs()
	c.auditBackups()
	c.asAuditor((*task).auditLimits)
	c.asAuditor((*task).auditStreams)
	c.asAuditor((*task).auditReplicas)
	c.asAuditor((*task).auditCounts)
	// A new leader would have sent whatever its outbox held.
	c.require(c.counts["relay batches"] == batches, progress, "an outbox has not drained")
}

// relaying gives a function that is content once no batch has been sent for longer than a courier waits.
func (c *cluster) relaying() func() string {
	const quiet = 4 * time.Second
	batches, since := 0, c.Now()
	return func() string {
		if n := c.counts["relay batches"]; n != batches {
			batches, since = n, c.Now()
		}
		if c.Now() < since+quiet {
			return "the relay to fall silent"
		}
		return ""
	}
}

// auditReplicas reads each replica's own rows. Digests say only that the same writes were made.
func (t *task) auditReplicas() {
	for _, p := range t.c.layout.DataPartitions() {
		t.c.require(t.jobsLeft(p, runQueue) == 0, progress, "partition %d has jobs left", p.Id)
		// The audit of the runs accounts for each dead letter, and this leaves no room for anything else in their queue.
		t.c.require(t.jobsLeft(p, api.UndeliveredQueue) == uint64(len(t.undeliveredIn(p))), progress,
			"partition %d counts undelivered messages that it does not list", p.Id)
		t.compareReplicas(&api.Query{Slot: p.Slot, SlotEnd: p.SlotEnd, Kind: &api.Query_Scan{Scan: &api.Scan{Limit: api.MaxPage}}})
	}
	for _, route := range t.c.routes {
		t.compareReplicas(&api.Query{Kind: &api.Query_Read{Read: &api.Read{Stream: streamOf(route), Limit: api.MaxPage}}})
	}
	for _, r := range t.c.runs.all {
		t.compareReplicas(&api.Query{Kind: &api.Query_History{History: &api.History{RunId: r.id}}})
	}
}

// auditCounts comes when all runs have ended. One that a split's recount has missed would be counted for ever.
func (t *task) auditCounts() {
	for _, p := range t.c.layout.DataPartitions() {
		count := func() []*api.CountRunsResult_Entry {
			return t.ask(&api.Query{Slot: p.Slot, SlotEnd: p.SlotEnd, Kind: &api.Query_CountRuns{CountRuns: &api.CountRuns{}}}).GetCountRuns().GetWorkflows()
		}
		counts := count()
		for ; slices.ContainsFunc(counts, (*api.CountRunsResult_Entry).GetOvercounted); counts = count() {
			t.sleep(10 * time.Millisecond)
		}
		t.c.require(len(counts) == 0, protocol, "partition %d counts runs that it does not have: %v", p.Id, counts)
	}
}

func (t *task) compareReplicas(q *api.Query) {
	q.Namespace, q.Consistency = namespace, api.Consistency_CONSISTENCY_STALE
	q.Address()
	p := t.c.layout.Owner(q.Slot)
	q.MinIndex = t.seen[p.Id]
	var first *api.Reply
	for _, node := range p.Nodes {
		var answer *api.Answer
		for answer.GetIndex() == 0 {
			call := &api.Call{Slot: q.Slot, Query: api.Encode(q), Stale: true}
			t.link.attemptAt(node, p.Id, call, 0, func(a *api.Answer) {
				answer = a
				t.wake()
			})
			t.block()
		}
		reply := replyOf(answer)
		if run := reply.GetHistory().GetRun(); run != nil {
			run.Served = false // The workers' last leases may be running out.
		}
		first = cmp.Or(first, reply)
		t.c.require(proto.Equal(reply, first), agreement, "nodes %d and %d differ on %v", p.Nodes[0], node, q)
	}
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }
