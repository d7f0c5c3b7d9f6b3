package fuzz

import (
	"cmp"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// checkSearch compares a list and a count with what the runs' own descriptions say.
func (w *trial) checkSearch(p *partition) {
	if p.Head().Format < api.SearchSince {
		return
	}
	filter := w.commands.Filter()
	matching := slices.DeleteFunc(p.listedRuns(), func(r rows.Run) bool {
		return r.Workflow == "" || !meets(r, p.describe(r.ID, r.UID()), filter)
	})
	if !filter.ByID() {
		slices.SortStableFunc(matching, func(a, b rows.Run) int { return cmp.Compare(b.CreatedAtMs, a.CreatedAtMs) })
	}
	var found []*api.RunInfo
	count := 0
	for _, filter.CountOnly = range []bool{false, true} {
		for more := true; more; more = len(filter.Page) > 0 {
			filter.Limit = 2
			page := p.ask(&api.Query{Kind: &api.Query_ListRuns{ListRuns: filter}}).GetListRuns()
			found, count, filter.Page = append(found, page.GetRuns()...), count+int(page.GetCount()), page.GetNextPage()
		}
	}
	if count != len(matching) || !slices.EqualFunc(found, matching, func(a *api.RunInfo, b rows.Run) bool { return a.RunId == b.ID }) {
		w.fail("search", "%v counts %d and finds %v, and these match: %v", filter, count, found, matching)
	}
	w.tally["runs found"] += count
}

// endBulks demands that each bulk action comes to its end by itself. However far the clock leaps, that gives it one turn.
func (w *trial) endBulks() {
	for round := 0; ; round++ {
		left := 0
		for _, p := range w.parts {
			p.Each("bulks", func(state.Key, []byte) { left++ })
		}
		if left == 0 {
			return
		} else if round > 20 {
			w.fail("bulks", "%d shares do not end", left)
		}
		w.pass(hoursMs)
		w.settle()
	}
}

func meets(r rows.Run, info *api.RunInfo, f *api.ListRuns) bool {
	kinds := map[api.WaitKind]bool{
		api.WaitKind_WAIT_KIND_UNSPECIFIED: true,
		api.WaitKind_WAIT_KIND_TIMER:       r.WakeAtMs != 0 && r.Blocks == 0,
		api.WaitKind_WAIT_KIND_CHILD:       info.AwaitsChildren,
		api.WaitKind_WAIT_KIND_LIMIT:       len(r.Permits) > 0 && r.Permits[len(r.Permits)-1].Ask != 0,
	}
	signals := map[string]bool{"": true}
	note := func(kind api.WaitKind, waits bool) { kinds[kind] = kinds[kind] || waits }
	for _, step := range info.OpenSteps {
		for _, source := range append([]*api.Source{{Signal: step.Signal, ChildRunId: step.ChildRunId}}, step.Sources...) {
			signals[source.Signal] = true
			note(api.WaitKind_WAIT_KIND_SIGNAL, source.Signal != "")
			note(api.WaitKind_WAIT_KIND_CHILD, source.ChildRunId != "")
		}
		note(api.WaitKind_WAIT_KIND_TIMER, step.Kind == api.StepKind_STEP_KIND_WAIT && step.Signal+step.ChildRunId == "" && len(step.Sources) == 0)
		note(api.WaitKind_WAIT_KIND_RETRY, step.Kind != api.StepKind_STEP_KIND_WAIT && step.Attempts > 0 && step.WakeAtMs != 0)
	}
	for _, tag := range f.Tags {
		if !slices.ContainsFunc(info.Tags, func(own *api.Tag) bool { return own.Text() == tag.Text() }) {
			return false
		}
	}
	return kinds[f.WaitingFor] && signals[f.AwaitedSignal] && strings.HasPrefix(r.ID, f.IdPrefix) && (r.Live() || !f.Unfinished) &&
		cmp.Or(f.Workflow, r.Workflow) == r.Workflow && cmp.Or(f.Status, info.Status) == info.Status &&
		r.CreatedAtMs > f.CreatedAfterMs && (f.CreatedBeforeMs == 0 || r.CreatedAtMs < f.CreatedBeforeMs)
}
