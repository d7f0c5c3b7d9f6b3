package workflow

import (
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A split sweeps none of the tables that grow with history or with sleeping runs.
var (
	_ = state.Recounted(Runs, func() state.Counter { return new(run).count })
	_ = state.Dropped(chunks, Listed, troubled, tagged, PastRuns, OldSignalKeys, Updates)
	_ = state.DroppedSince(13, Replaced)
)

// count uses r only as memory.
func (r *run) count(counts *state.Recount, key state.Key, value []byte) {
	*r = run{}
	r.prepare()
	state.Decode(value, &r.Run)
	if next := r.Successor; next.GetCreatedAtMs() != 0 { // This is as much of listed as a count needs.
		r.Run = pb.Run{Workflow: next.Start.Workflow, CreatedAtMs: next.CreatedAtMs, Paused: next.Meanwhile.GetPaused()}
	}
	if columns := r.columns(); columns != 0 {
		namespace := key.Namespace()
		counts.Count(state.Subject{Table: Runs, Namespace: namespace, Name: r.Workflow}, columns)
		counts.Add(cohorts, state.ByNumber, state.ID{Namespace: namespace, Number: uint64(r.CreatedAtMs / cohortMs)}, 1)
	}
}

// Deduct takes live runs that a split has given away out of their cohort.
func Deduct(tx *state.Tx, row state.Key, amounts []uint64) {
	parts := row.Parts()
	o := cohortOf(tx, int64(parts.Uint())*cohortMs)
	invariant.Assert(row.Table() == cohorts && o.Value.live >= amounts[0], "a cohort counts all of its live runs")
	o.Edit()
	if o.Value.live -= amounts[0]; o.Value.live == 0 {
		o.Delete()
	} else {
		o.Save()
	}
}

// Uncount takes a row that a split has given away out of its line, if it is in one.
func Uncount(tx *state.Tx, row state.Key) { ready.Uncount(tx, readyRuns, row) }
