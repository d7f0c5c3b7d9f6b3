package workflow

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/ready"
	"keelson.dev/keelson/internal/core/view/state"
)

// fewRuns is how many a search will load and sort, in each of its time slices, to spare itself the long list.
const fewRuns = 64

// ListRuns lists or counts the runs of some slots.
func ListRuns(tx *state.Tx, slots state.Slots, q *api.ListRuns) *api.ListRunsResult {
	if n, ok := countByCensus(tx, slots, q); ok {
		return &api.ListRunsResult{Count: n}
	}
	result, s, w := new(api.ListRunsResult), newSearch(tx, slots, q), liveWorkers(tx)
	if s.scan = tx.Browse; !q.ByID() && s.lists[0].Table() == Listed {
		if few, all := fewRunsWith(tx, q.Status); all {
			s.scan = few.scan
		}
	}
	r := state.Borrow[run](tx)
	s.walk(func(id string) bool {
		matches := q.CountOnly && s.isExact()
		if !matches {
			matches = s.matches(r.reload(tx, strings.Clone(id)).listed())
			if !matches || q.CountOnly {
				s.page.Charge(loadCost)
			}
		}
		var info *api.RunInfo
		if matches && !q.CountOnly {
			info = r.listed().info(w)
		}
		switch {
		case !s.page.Consider(info != nil, info.SizeVT()):
			return false
		case info != nil:
			result.Runs = append(result.Runs, info)
		case matches:
			result.Count++
		}
		return true
	})
	if s.page.Cut() {
		if result.NextPage = s.at; !q.ByID() {
			result.ReachedMs = s.reachedMs()
		}
	}
	return result
}

// newestFirst adds a time of creation to the key of a list.
func newestFirst(list state.Key, createdAtMs int64) state.Key {
	return list.Uint(uint64(math.MaxInt64 - createdAtMs))
}

// listedAt takes what newestFirst added.
func listedAt(parts *state.Parts) int64 { return math.MaxInt64 - int64(parts.Uint()) }

// shortList stands in for Listed, with some of its rows in their order.
type shortList []listing

type listing struct {
	key      state.Key
	workflow []byte
}

func (l shortList) scan(from, to state.Key) iter.Seq2[state.Key, []byte] {
	return func(yield func(state.Key, []byte) bool) {
		for _, row := range l {
			if bytes.Compare(from, row.key) <= 0 && bytes.Compare(row.key, to) < 0 && !yield(row.key, row.workflow) {
				return
			}
		}
	}
}

// fewRunsWith lists the runs that are ready, or those that are running, if they are few.
func fewRunsWith(tx *state.Tx, status api.RunStatus) (few shortList, all bool) {
	var ids []string
	switch status {
	case api.RunStatus_RUN_STATUS_READY:
		all = ready.ScanFew(tx, readyRuns, fewRuns, func(item ready.Item) { ids = append(ids, string(item.Subject)) })
	case api.RunStatus_RUN_STATUS_RUNNING:
		all = tx.ScanFew(HeldRuns, fewRuns, func(key state.Key, _ []byte) { ids = append(ids, indexedRunID(key)) })
	}
	began := tx.Work()
	for _, id := range ids {
		if !all || tx.Work()-began > state.YieldWork { // They are too many, or too large, to load all at once.
			return nil, false
		}
		r := load(tx, id).listed()
		few = append(few, listing{r.listing(Listed), []byte(r.Workflow)})
	}
	slices.SortFunc(few, func(a, b listing) int { return bytes.Compare(a.key, b.key) })
	return few, all
}
