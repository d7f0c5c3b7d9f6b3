package workflow

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
)

// To load a run may take a read from disk, which costs forty times as much as to pass its row in a list.
// So a search judges what it can from that row and from the run's cohort. And it walks the shortest list
// that has all that it could find.

// fewRuns is how many a search will load and sort, in each of its time slices, to spare itself the long list.
const fewRuns = 64

// ListRuns lists the runs of some slots, newest first. A page token is the part of a key
// in the index that follows the namespace. api.RunsPage makes one too.
func ListRuns(tx *state.Tx, slots state.Slots, q *api.ListRuns) *api.ListRunsResult {
	table := Listed
	if q.Failing || q.Stuck || q.Status == api.RunStatus_RUN_STATUS_PAUSED || q.Status > api.RunStatus_RUN_STATUS_COMPLETED {
		table = troubled
	}
	from := listKey(tx, table, math.MaxInt64)
	to := listKey(tx, table, q.CreatedAfterMs)
	prefix := len(tx.Key(table))
	if len(q.Page) > 0 {
		from = tx.Key(table).Bytes(q.Page...)
	} else if q.CreatedBeforeMs != 0 {
		from = listKey(tx, table, q.CreatedBeforeMs-1)
	}

	result := new(api.ListRunsResult)
	page := tx.Page(q.Limit)
	w := liveWorkers(tx)
	next, mayMatch := bytes.Clone(from[prefix:]), prefilter(tx, q)
	for key, workflow := range listings(tx, q.Status, from, to) {
		var info *api.RunInfo
		parts := key.Parts()
		if createdAtMs := listedAt(&parts); slots.Has(key.Slot()) && mayMatch(createdAtMs, parts, workflow) {
			if r := load(tx, parts.Name()); r.matches(q) {
				info = r.info(w)
			}
		}
		if !page.Consider(info != nil, info.SizeVT()) {
			break
		}
		next = append(append(next[:0], key[prefix:]...), 0)
		if info != nil {
			result.Runs = append(result.Runs, info)
		}
	}
	if page.Cut() {
		at := state.Parts(next)
		result.NextPage, result.ReachedMs = next, listedAt(&at)
	}
	return result
}

// listedAt takes what listKey added.
func listedAt(parts *state.Parts) int64 { return math.MaxInt64 - int64(parts.Uint()) }

// prefilter gives a function that is false of a listing whose run need not be loaded.
func prefilter(tx *state.Tx, q *api.ListRuns) func(createdAtMs int64, id, workflow []byte) bool {
	live := q.Failing || q.Stuck || q.Status != api.RunStatus_RUN_STATUS_UNSPECIFIED && !q.Status.Ended()
	completed := q.Status == api.RunStatus_RUN_STATUS_COMPLETED
	text, second := []byte(q.IdContains), int64(-1)
	var c cohort
	return func(createdAtMs int64, id, workflow []byte) bool {
		if q.Workflow != "" && q.Workflow != string(workflow) || !bytes.Contains(id, text) {
			return false
		}
		if !live && !completed {
			return true
		}
		if createdAtMs/cohortMs != second {
			c = cohortOf(tx, createdAtMs).Value
			second = createdAtMs / cohortMs
		}
		return c.mayHave(live, createdAtMs)
	}
}

func (r *run) matches(q *api.ListRuns) bool {
	if q.Status != api.RunStatus_RUN_STATUS_UNSPECIFIED && q.Status != r.status() {
		return false
	}
	return (!q.Failing || r.failing()) && (!q.Stuck || r.stuck())
}

// listings yields the rows of a list in [from, to), or at least those whose runs have the status.
func listings(tx *state.Tx, status api.RunStatus, from, to state.Key) iter.Seq2[state.Key, []byte] {
	ids, few := fewRunsWith(tx, status)
	if !few {
		return tx.Browse(from, to)
	}
	return func(yield func(state.Key, []byte) bool) {
		var runs []*run
		began := tx.Work()
		for _, id := range ids {
			if tx.Work()-began > state.YieldWork { // They are too large to load all at once.
				tx.Browse(from, to)(yield)
				return
			}
			runs = append(runs, load(tx, id))
		}
		table := from.Table()
		slices.SortFunc(runs, func(a, b *run) int { return bytes.Compare(a.listing(table), b.listing(table)) })
		for _, r := range runs {
			key := r.listing(table)
			inRange := bytes.Compare(from, key) <= 0 && bytes.Compare(key, to) < 0
			if inRange && !yield(key, []byte(r.Workflow)) {
				return
			}
		}
	}
}

// fewRunsWith names the runs that are ready, or those that are running, if they are few.
func fewRunsWith(tx *state.Tx, status api.RunStatus) (ids []string, all bool) {
	switch status {
	case api.RunStatus_RUN_STATUS_READY:
		all = ready.ScanFew(tx, readyRuns, fewRuns, func(item ready.Item) { ids = append(ids, string(item.Subject)) })
	case api.RunStatus_RUN_STATUS_RUNNING:
		all = tx.ScanFew(HeldRuns, fewRuns, func(key state.Key, _ []byte) { ids = append(ids, indexedRunID(key)) })
	}
	return ids, all
}
