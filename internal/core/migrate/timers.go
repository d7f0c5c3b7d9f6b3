package migrate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/viewpb"
	"keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// meta has the scan of deadlines begin again, since their flows get other names.
func (m *migration) meta(row key, value []byte) {
	if !bytes.Equal(row, headKey) {
		return
	}
	var head viewpb.Head
	m.decode(value, &head)
	head.DeadlinesFromMs, head.LateFlows = 0, nil
	head.RoutelessKeysMs = new(head.AgingMs)
	if len(head.SweepFrom) > 0 && head.SweepFrom[0] <= localChores { // A new key may lie behind the sweep after a split.
		head.SweepFrom = key{meta}
	}
	m.to.Put(row, encode(&head))
}

// deadline renames the flow in a key that is a time, a flow and the key of the row which is due.
func (m *migration) deadline(row key, _ []byte) {
	at, due := row[1:1+numberBytes], row[1+2*numberBytes:]
	flow := flowOf(due, "")
	switch due.table() {
	case jobs:
		var job viewpb.JobRow
		m.load(due, &job)
		flow = flowOf(due, job.Queue)
	case runs:
		var run workflowpb.Run
		m.load(due, &run)
		flow = flowOfRun(due, &run)
	}
	m.move(row, join(deadlines, at, number(flow), due))
}

// flowOf chains SHA-256 over the names, where format 1 had a hash for which collisions could be made up.
func flowOf(row key, names ...string) uint64 {
	flow := uint64(row.table())
	for _, next := range append([]string{row.namespace()}, names...) {
		sum := sha256.Sum256(append(number(flow), next...))
		flow = binary.BigEndian.Uint64(sum[:]) &^ 1
	}
	return flow
}

// flowOfRun is that of a step's retries if the run waits for no other time, and otherwise that of its workflow.
func flowOfRun(row key, run *workflowpb.Run) uint64 {
	const briefFailures, hasRetryBudget = 2, 1
	var retried *api.OpenStep
	var attempts uint32
	for _, open := range run.Open {
		step := open.Step
		if step.WakeAtMs == 0 {
			continue
		}
		if step.Kind == api.StepKind_STEP_KIND_WAIT || retried != nil && retried.Name != step.Name {
			return flowOf(row, run.Workflow)
		}
		retried, attempts = step, max(attempts, step.Attempts)
	}
	if retried == nil || run.WakeAtMs != 0 {
		return flowOf(row, run.Workflow)
	}
	names := []string{run.Workflow, retried.Name}
	if attempts > briefFailures {
		names = append(names, "persistent")
	}
	if retried.Kind == api.StepKind_STEP_KIND_CALL {
		return flowOf(row, names...) | hasRetryBudget
	}
	return flowOf(row, names...)
}

// chore takes a key that is a time and the key of the row which is due.
func (m *migration) chore(row key, _ []byte) {
	at, due := row[1:1+numberBytes], row[1+numberBytes:]
	switch due.table() {
	case sessions:
		m.move(row, join(localChores, at, due))
	case streams:
		if stream := new(viewpb.StreamHead); m.load(due, stream) && stream.OwnRetention {
			m.move(row, join(localChores, at, due))
		}
	case queues: // It would have deleted undelivered messages.
		m.to.Delete(row)
	case children:
		const deletingRows = 1 // the only kind of sweep that there was
		parent, rest := due.split(2)
		m.move(row, join(chores, at, join(children, parent, number(deletingRows), rest)))
	case idempotencyKeys:
		m.move(row, join(chores, at, m.idempotencyKey(due, int64(binary.BigEndian.Uint64(at)))))
	}
}

// idempotencyKey moves a record, whose chore alone knows its age. Its route was not stored, so it gets the empty one.
func (m *migration) idempotencyKey(row key, expiresMs int64) (moved key) {
	names, slot := row.split(2)
	moved = join(idempotencyKeys, names, name(""), slot)
	if record := new(viewpb.IdempotencyRecord); m.load(row, record) {
		record.AgingMs = keptSince(expiresMs, m.config.Settings.GetIdempotencyRetentionMs())
		m.to.Delete(row)
		m.to.Put(moved, encode(record))
	}
	return moved
}

// keptSince is when a retention must have begun to end at a given time.
func keptSince(expiresMs, retentionMs int64) int64 { return expiresMs - retentionMs - 1 }

// move is for a row without a value.
func (m *migration) move(from, to key) {
	m.to.Delete(from)
	m.to.Put(to, nil)
}
