package queue

import (
	"cmp"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/ready"
	"keelson.dev/keelson/internal/view/state"
)

// oldestDepth is how far into a line List looks for its oldest job. Fairness keys take turns, so
// with no more keys than this, each one's oldest job lies within it.
const oldestDepth = 256

// List lists the queues that have a job here. A queue has no row of its own, which would cost each
// push a lookup: it has a line if any job is ready, and counts if any is not.
func List(tx *state.Tx, slots state.Slots, q *api.ListQueues) *api.ListQueuesResult {
	result, page := &api.ListQueuesResult{After: q.After}, tx.Page(q.Limit)
	for {
		name := nextQueue(tx, q.Prefix, result.After)
		if name == "" || !page.Visit(true, len(name)) {
			break
		}
		entry := &api.ListQueuesResult_Entry{Queue: name}
		entry.Jobs, _ = Describe(tx, slots, &api.DescribeQueue{Queue: name})
		entry.OldestPushedAtMs = OldestPush(tx, name, oldestDepth)
		result.Queues, result.After = append(result.Queues, entry), name
	}
	result.More, result.After = page.End(result.After)
	return result
}

// OldestPush is the time of the push of the oldest ready job, among up to depth of each priority. It is 0 if none is ready.
func OldestPush(tx *state.Tx, queue string, depth int) int64 {
	item, ok := line(queue, "").Oldest(tx, depth)
	if !ok {
		return 0
	}
	number := state.Parts(item.Subject)
	return mustLoad(tx, number.Uint(), item.Slot).PushedAtMs
}

// nextQueue is "" at the end, or if the page is cut.
func nextQueue(tx *state.Tx, prefix, after string) string {
	counted := tx.FirstName(queueCounts, prefix, after)
	if tx.Room.Cut() {
		return ""
	}
	lined := ready.FirstName(tx, lines, prefix, after)
	if tx.Room.Cut() {
		return ""
	}
	return min(cmp.Or(counted, lined), cmp.Or(lined, counted))
}
