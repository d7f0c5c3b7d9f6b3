package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
)

// List lists the queues that have a job here.
func List(tx *state.Tx, slots state.Slots, q *api.ListQueues) *api.ListQueuesResult {
	result := &api.ListQueuesResult{After: q.After}
	page := tx.Page(q.Limit)
	for name := range tx.Counted(Jobs, q.Prefix, q.After) {
		entry := &api.ListQueuesResult_Entry{Queue: name}
		entry.Jobs, _ = Describe(tx, slots, &api.DescribeQueue{Queue: name})
		entry.OldestPushedAtMs = OldestPush(tx, name)
		result.Queues = append(result.Queues, entry)
		result.After = name
	}
	result.More, result.After = page.End(result.After)
	return result
}

// OldestPush is the time of the push of the oldest ready job, or 0 if none is ready.
func OldestPush(tx *state.Tx, queue string) (ms int64) {
	for _, l := range [...]ready.Line{line(queue, ""), recalledLine(queue, "")} {
		if item, ok := l.Oldest(tx); ok {
			number := state.Parts(item.Subject)
			if at := mustLoad(tx, number.Uint(), item.Slot).PushedAtMs; ms == 0 || at < ms {
				ms = at
			}
		}
	}
	return ms
}

// Describe counts the partition's jobs of a queue. While none is ready, it gives the topic to wait on.
func Describe(tx *state.Tx, slots state.Slots, q *api.DescribeQueue) (info *api.QueueInfo, wait state.Topic) {
	counts := &countsOf(tx, q.Queue).Value
	info = &api.QueueInfo{
		Ready: uint64(Ready(tx, q.Queue, "")), Waiting: uint64(counts.Waiting), Leased: uint64(counts.Leased), Dead: uint64(counts.Dead),
		Held: uint64(counts.Held), Overcounted: tx.Overcounts(state.WorkflowTables-1, slots),
	}
	if info.Ready == 0 {
		wait = Topic(tx.Namespace, q.Queue)
	}
	return info, wait
}
