package oracle

import (
	"cmp"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/queue"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
	"keelson.dev/keelson/internal/lab/fuzz/oracle/workflow"
)

// Census is the workflows that have runs in a partition and the queues that have jobs there, of all
// namespaces. It is taken a row at a time, and entries may be applied in between.
type Census struct {
	Workflows []WorkflowCensus
	Queues    []QueueCensus
	Retries   []RetryCensus
	// Next is where the machine goes on.
	Next []byte
}

// RetryCensus is a workflow's step whose retries are due, and wait for their budget or their turn.
type RetryCensus struct {
	state.Subject
	Step string
	// Overdue is for how long the oldest has been due.
	Overdue time.Duration
}

// WorkflowCensus is a partition's share of a workflow.
type WorkflowCensus struct {
	state.Subject
	workflow.Population
}

// QueueCensus is a partition's share of a queue.
type QueueCensus struct {
	state.Subject
	*api.QueueInfo
	// Oldest is the time since the push of the oldest ready job.
	Oldest time.Duration
}

// TakeCensus adds at most one row to a census, and tells whether there may be more.
func (m *Machine) TakeCensus(c *Census, at state.Time) (more bool) {
	tx, now := m.tx, max(at.Now, m.tx.Now)
	if c.Next == nil {
		tx.WaitingRetries(func(row state.Key, dueAt int64) {
			name, step := workflow.RetriedStep(tx, row)
			subject := state.Subject{Table: workflow.Runs, Namespace: tx.Namespace, Name: name}
			c.Retries = append(c.Retries, RetryCensus{subject, step, time.Duration(now-dueAt) * time.Millisecond})
		})
	}
	subject, counts, next := tx.NextCounted(c.Next)
	tx.Enter(subject.Namespace)
	switch subject.Table {
	case workflow.Runs:
		c.Workflows = append(c.Workflows, WorkflowCensus{subject, workflow.PopulationOf(counts)})
	case queue.Jobs:
		own := state.Slots{From: tx.Config().Slot, End: tx.Config().SlotEnd}
		info, _ := queue.Describe(tx, own, &api.DescribeQueue{Queue: subject.Name})
		pushed := cmp.Or(queue.OldestPush(tx, subject.Name), now)
		c.Queues = append(c.Queues, QueueCensus{subject, info, time.Duration(now-pushed) * time.Millisecond})
	}
	c.Next = next
	return next != nil
}

// Overdue is for how long the first deadline and the first chore that the last entry left had been due.
func (m *Machine) Overdue() (deadline, chore time.Duration) {
	choreMs := max(m.tx.OverdueMs(state.Chores), m.tx.OverdueMs(state.LocalChores))
	return time.Duration(m.tx.OverdueMs(state.Deadlines)) * time.Millisecond, time.Duration(choreMs) * time.Millisecond
}
