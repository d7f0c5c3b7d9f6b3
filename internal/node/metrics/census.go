package metrics

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/internal/core/view"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/workflow"
	"keelson.dev/keelson/internal/node/hosting"
)

// maxNames bounds the workflows that get series of their own on one node, and likewise the queues.
// Users choose those names, and all other labels' values are few.
const maxNames = 200

// others has the sums of all the rest, so that alerts still see them. No real name is empty.
var others = state.Subject{}

// census adds up the partitions that the node leads.
func (s series) census(replicas []hosting.Vitals) {
	var workflows []view.WorkflowCensus
	var queues []view.QueueCensus
	for i := range replicas {
		workflows, queues = append(workflows, replicas[i].Census.Workflows...), append(queues, replicas[i].Census.Queues...)
	}
	for subject, shares := range grouped(workflows, func(w view.WorkflowCensus) state.Subject { return w.Subject }) {
		s.with("namespace", subject.Namespace).with("workflow", subject.Name).workflow(shares)
	}
	for subject, shares := range grouped(queues, func(q view.QueueCensus) state.Subject { return q.Subject }) {
		s.with("namespace", subject.Namespace).with("queue", subject.Name).queue(shares)
	}
	s.retries(replicas)
}

// retries always has the series without names, which takes the steps beyond maxNames.
func (s series) retries(replicas []hosting.Vitals) {
	type step struct{ namespace, workflow, name string }
	overdue := map[step]time.Duration{{}: 0}
	for i := range replicas {
		for _, r := range replicas[i].Census.Retries {
			key := step{r.Namespace, r.Name, r.Step}
			if _, known := overdue[key]; !known && len(overdue) > maxNames {
				key = step{}
			}
			overdue[key] = max(overdue[key], r.Overdue)
		}
	}
	for key, late := range overdue {
		s.with("namespace", key.namespace).with("workflow", key.workflow).with("step", key.name).
			gauge("retries_overdue_seconds", late.Seconds(), "How long past its back-off the oldest retry of an outside call has waited.")
	}
}

func (s series) workflow(shares []view.WorkflowCensus) {
	var sum workflow.Population
	for _, w := range shares {
		sum.Add(w.Population)
	}
	for status, runs := range map[string]int64{"ready": sum.Ready, "running": sum.Running, "waiting": sum.Waiting, "paused": sum.Paused} {
		s.with("status", status).gauge("runs", float64(runs), "Runs that have not ended.")
	}
	s.gauge("runs_failing", float64(sum.Failing), "Those that are blocked by a panic or a mismatch, or repeating a step that has failed.")
	s.gauge("runs_filling", float64(sum.Filling), "Runs whose histories are at least half full.")
	s.gauge("runs_stuck", float64(sum.Stuck), "Failing runs that have failed five times in a row, or whose call hangs.")
}

func (s series) queue(shares []view.QueueCensus) {
	var ready, waiting, held, leased, dead uint64
	var oldest time.Duration
	for _, q := range shares {
		ready, waiting, held, leased, dead = ready+q.Ready, waiting+q.Waiting, held+q.Held, leased+q.Leased, dead+q.Dead
		oldest = max(oldest, q.Oldest)
	}
	for status, jobs := range map[string]uint64{"ready": ready, "waiting": waiting, "held": held, "leased": leased, "dead": dead} {
		s.with("status", status).gauge("queue_jobs", float64(jobs), "A queue's jobs.")
	}
	s.gauge("queue_oldest_seconds", oldest.Seconds(), "How long ago the oldest ready job was pushed.")
}

// grouped sorts items by their subjects, of which it keeps maxNames. Namespaces take turns at
// those, so that one with a great many names hides none of another's.
func grouped[T any](items []T, subjectOf func(T) state.Subject) map[state.Subject][]T {
	groups := map[state.Subject][]T{}
	for _, item := range items {
		groups[subjectOf(item)] = append(groups[subjectOf(item)], item)
	}
	subjects := slices.SortedFunc(maps.Keys(groups), func(a, b state.Subject) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
	})
	turns, seen := map[state.Subject]int{}, map[string]int{}
	for _, subject := range subjects {
		turns[subject] = seen[subject.Namespace]
		seen[subject.Namespace]++
	}
	slices.SortStableFunc(subjects, func(a, b state.Subject) int { return turns[a] - turns[b] })
	for _, subject := range subjects[min(len(subjects), maxNames):] {
		groups[others] = append(groups[others], groups[subject]...)
		delete(groups, subject)
	}
	return groups
}
