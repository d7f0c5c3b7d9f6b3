package view5

import (
	"cmp"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view"
	current "keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view5/queue"
	"keelson.dev/keelson/internal/core/view5/state"
	"keelson.dev/keelson/internal/core/view5/workflow"
)

// TakeCensus adds at most one row to a census, and tells whether there may be more.
func (m *Machine) TakeCensus(c *view.Census, at current.Time) (more bool) {
	tx, now := m.tx, max(at.Now, m.tx.Now)
	if c.Next == nil {
		tx.WaitingRetries(func(row state.Key, dueAt int64) {
			name, step := workflow.RetriedStep(tx, row)
			subject := state.Subject{Table: workflow.Runs, Namespace: tx.Namespace, Name: name}
			c.Retries = append(c.Retries, view.RetryCensus{Subject: subject, Step: step, Overdue: time.Duration(now-dueAt) * time.Millisecond})
		})
	}
	subject, counts, next := tx.NextCounted(c.Next)
	tx.Enter(subject.Namespace)
	switch subject.Table {
	case workflow.Runs:
		c.Workflows = append(c.Workflows, view.WorkflowCensus{Subject: subject, Population: workflow.PopulationOf(counts)})
	case queue.Jobs:
		own := state.Slots{From: tx.Config().Slot, End: tx.Config().SlotEnd}
		info, _ := queue.Describe(tx, own, &api.DescribeQueue{Queue: subject.Name})
		pushed := cmp.Or(queue.OldestPush(tx, subject.Name), now)
		c.Queues = append(c.Queues, view.QueueCensus{Subject: subject, QueueInfo: info, Oldest: time.Duration(now-pushed) * time.Millisecond})
	}
	c.Next = next
	return next != nil
}

// Overdue is for how long the first deadline and the first chore that the last entry left had been due.
func (m *Machine) Overdue() (deadline, chore time.Duration) {
	choreMs := max(m.tx.OverdueMs(state.Chores), m.tx.OverdueMs(state.LocalChores))
	return time.Duration(m.tx.OverdueMs(state.Deadlines)) * time.Millisecond, time.Duration(choreMs) * time.Millisecond
}
