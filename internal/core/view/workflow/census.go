package workflow

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// Until it ends, a run is in the census column that has the number of its status, and may be in these too.
const (
	failingColumn = 0
	fillingColumn = 6
	stuckColumn   = 7

	unfinishedColumns state.Columns = 1<<api.RunStatus_RUN_STATUS_READY | 1<<api.RunStatus_RUN_STATUS_RUNNING |
		1<<api.RunStatus_RUN_STATUS_WAITING | 1<<api.RunStatus_RUN_STATUS_PAUSED
)

// stuckAfter is how many failures in a row are more than bad luck. A busy workflow always has runs with fewer.
const stuckAfter = 5

func (r *run) stuck() bool {
	return r.Blocks >= stuckAfter || slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Attempts >= stuckAfter || o.Step.Overdue })
}

func (r *run) columns() state.Columns {
	if !r.started() || r.ended() {
		return 0
	}
	columns := state.Columns(1) << r.status()
	if r.Filling {
		columns |= 1 << fillingColumn
	}
	if r.failing() {
		columns |= 1 << failingColumn
		if r.stuck() {
			columns |= 1 << stuckColumn
		}
	}
	return columns
}

// Population is one workflow's runs that have not ended.
type Population struct {
	Ready, Running, Waiting, Paused int64
	// Failing are those of them that are blocked, or repeating a step that has failed. Stuck ones have failed again and again.
	Failing, Stuck int64
	// Filling are those whose histories are at least half full.
	Filling int64
}

// Add adds another partition's share.
func (p *Population) Add(q Population) {
	p.Ready += q.Ready
	p.Running += q.Running
	p.Waiting += q.Waiting
	p.Paused += q.Paused
	p.Failing += q.Failing
	p.Stuck += q.Stuck
	p.Filling += q.Filling
}

// PopulationOf reads a workflow's row in the census.
func PopulationOf(c state.Counts) Population {
	return Population{
		Ready: c[api.RunStatus_RUN_STATUS_READY], Running: c[api.RunStatus_RUN_STATUS_RUNNING],
		Waiting: c[api.RunStatus_RUN_STATUS_WAITING], Paused: c[api.RunStatus_RUN_STATUS_PAUSED],
		Failing: c[failingColumn], Stuck: c[stuckColumn], Filling: c[fillingColumn],
	}
}

// fewWorkflows is how many rows of the census one count will read.
const fewWorkflows = 1024

// countByCensus answers a count that asks only what the census knows. A search would load each run, which takes hours for millions of sleepers.
func countByCensus(tx *state.Tx, slots state.Slots, q *api.ListRuns) (n uint64, ok bool) {
	columns := columnsOf(q)
	if columns == 0 || !tx.HasFormat(13) || tx.Overcounts(Runs, slots) {
		return 0, false
	}
	ok = tx.FewCounted(Runs, fewWorkflows, func(workflow string, counts state.Counts) {
		if q.Workflow == "" || q.Workflow == workflow {
			n += uint64(counts.Sum(columns))
		}
	})
	return n, ok
}

// columnsOf gives the columns that add up to a whole count, or none.
func columnsOf(q *api.ListRuns) state.Columns {
	// Any other field, a page's token too, calls for a search.
	plain := &api.ListRuns{CountOnly: true, Limit: q.Limit, Workflow: q.Workflow, Unfinished: q.Unfinished, Status: q.Status}
	switch {
	case !q.CountOnly || !q.OfUnfinished() || q.Status.Ended() || !proto.Equal(q, plain):
		return 0
	case q.Status != api.RunStatus_RUN_STATUS_UNSPECIFIED:
		return unfinishedColumns & (1 << uint32(q.Status))
	}
	return unfinishedColumns
}

// CountRuns counts the runs that have not ended, by workflow.
func CountRuns(tx *state.Tx, slots state.Slots, q *api.CountRuns) *api.CountRunsResult {
	result := &api.CountRunsResult{After: q.After}
	page := tx.Page(q.Limit)
	w := liveWorkers(tx)
	for name, counts := range tx.Counted(Runs, "", q.After) {
		p := PopulationOf(counts)
		result.After = name
		result.Workflows = append(result.Workflows, &api.CountRunsResult_Entry{
			Workflow: name, Ready: uint64(p.Ready), Running: uint64(p.Running), Waiting: uint64(p.Waiting), Paused: uint64(p.Paused),
			Failing: uint64(p.Failing), Stuck: uint64(p.Stuck), Served: w.served[name], Overcounted: tx.Overcounts(Runs, slots),
		})
	}
	result.More, result.After = page.End(result.After)
	return result
}
