package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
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
func OldestPush(tx *state.Tx, queue string) int64 {
	item, ok := line(queue, "").Oldest(tx)
	if !ok {
		return 0
	}
	number := state.Parts(item.Subject)
	return mustLoad(tx, number.Uint(), item.Slot).PushedAtMs
}
