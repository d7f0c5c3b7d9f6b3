package driver

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"keelson.dev/keelson/api"
)

// AwaitRun waits until a run has ended. Without a uid it is the first run that is found to have the id, which need not have started yet.
func (d *Driver) AwaitRun(ctx context.Context, namespace, runID, uid string) (*api.RunInfo, error) {
	describe := &api.DescribeRun{RunId: runID, Uid: uid}
	ask := func(ctx context.Context, q *api.Query) (*api.Reply, error) {
		q.Namespace = namespace
		return d.Ask(ctx, q)
	}
	for a := (&runAwait{ask: ask, describe: describe}); ; {
		run, err := a.once(ctx, longWaitMs)
		if isLastWord(describe, run, err) {
			return run, err
		}
	}
}

// AwaitRunOnce waits up to waitMs for a run's end, and puts the uid of the run that it has found into describe.
// It learns that uid before it waits, since a copy of a query that is sent again without one may find a later run.
func AwaitRunOnce(
	ctx context.Context, ask func(context.Context, *api.Query) (*api.Reply, error), describe *api.DescribeRun, waitMs uint32,
) (*api.RunInfo, error) {
	return (&runAwait{ask: ask, describe: describe}).once(ctx, waitMs)
}

type runAwait struct {
	ask      func(context.Context, *api.Query) (*api.Reply, error)
	describe *api.DescribeRun
	// wasFree says that no run had the id when the await began. Any run that has been replaced since came before the one it finds.
	wasFree bool
}

func (a *runAwait) once(ctx context.Context, waitMs uint32) (*api.RunInfo, error) {
	if a.describe.Uid == "" && waitMs > 0 {
		if run, err := a.look(ctx, 0); isLastWord(a.describe, run, err) {
			return run, err
		}
	}
	return a.look(ctx, waitMs)
}

func (a *runAwait) look(ctx context.Context, waitMs uint32) (*api.RunInfo, error) {
	for {
		reply, err := a.ask(ctx, &api.Query{WaitMs: waitMs, Kind: &api.Query_DescribeRun{DescribeRun: a.describe}})
		run := reply.GetRun()
		if err != nil && a.describe.Uid == "" && Refusal(err).GetCode() == api.Code_CODE_NOT_FOUND {
			a.wasFree = true
		}
		if !a.wasFree || run.GetPreviousUid() == "" {
			a.describe.Uid = cmp.Or(a.describe.Uid, run.GetUid())
			return run, err
		}
		a.describe.Uid = run.PreviousUid
	}
}

// isLastWord tells whether an answer ends an await. Without a uid, a run that is not found may yet start.
func isLastWord(describe *api.DescribeRun, run *api.RunInfo, err error) bool {
	return run.GetStatus().Ended() || err != nil && (describe.Uid != "" || Refusal(err).GetCode() != api.Code_CODE_NOT_FOUND)
}

// ListRuns is one page of runs, or of their count. A list's page token names the run that it has come to.
func (d *Driver) ListRuns(ctx context.Context, namespace string, list *api.ListRuns) (*api.ListRunsResult, error) {
	if refusal := list.CheckFilter(); refusal != nil { // It is about to be copied for each partition.
		return nil, refusal
	}
	if list.CountOnly {
		return d.countPage(ctx, namespace, list)
	}
	var after *api.RunInfo
	if len(list.Page) > 0 {
		ms, id, ok := api.ParseRunsPage(list.Page)
		if !ok || !bytes.Equal(list.Page, api.RunsPage(ms, id)) {
			return nil, errRunsPage
		}
		after = &api.RunInfo{CreatedAtMs: ms, RunId: id}
	}
	p, err := d.runs(namespace, list).page(ctx, d, after)
	result := &api.ListRunsResult{Runs: p.items}
	if p.more {
		result.NextPage = api.RunsPage(p.next.CreatedAtMs, p.next.RunId)
		if !list.ByID() {
			result.ReachedMs = p.next.CreatedAtMs
		}
	}
	return result, err
}

// Runs is ListRuns, page after page.
func (d *Driver) Runs(ctx context.Context, namespace string, list *api.ListRuns) iter.Seq2[*api.RunInfo, error] {
	return d.runs(namespace, list).all(ctx, d)
}

func (d *Driver) runs(namespace string, list *api.ListRuns) lister[*api.RunInfo] {
	return lister[*api.RunInfo]{
		span: spanOf(namespace, list.IdPrefix), limit: api.PageLimit(list.Limit), mayEndShort: true,
		compare: func(a, b *api.RunInfo) int {
			if list.ByID() {
				return cmp.Compare(a.RunId, b.RunId)
			}
			return cmp.Or(cmp.Compare(b.CreatedAtMs, a.CreatedAtMs), cmp.Compare(a.RunId, b.RunId))
		},
		fetch: func(ctx context.Context, s span, after *api.RunInfo, limit uint32) (page[*api.RunInfo], error) {
			part := proto.CloneOf(list)
			part.Page, part.Limit = nil, limit
			if after != nil {
				part.Page = api.RunsPage(after.CreatedAtMs, after.RunId)
			}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: &api.Query_ListRuns{ListRuns: part}})
			got := reply.GetListRuns()
			if len(got.GetNextPage()) == 0 {
				return pageOf(got.GetRuns(), false), err
			}
			ms, id, _ := api.ParseRunsPage(got.NextPage)
			return page[*api.RunInfo]{got.Runs, true, &api.RunInfo{CreatedAtMs: ms, RunId: id}}, nil
		},
	}
}

type workflowEntry = *api.CountRunsResult_Entry

// CountRuns is one page of the workflows that have runs which have not ended, in name order.
func (d *Driver) CountRuns(ctx context.Context, namespace string, count *api.CountRuns) (*api.CountRunsResult, error) {
	l := byName(spanOf(namespace, ""), count.After, count.Limit, workflowEntry.GetWorkflow,
		func(ctx context.Context, s span, after string, limit uint32) ([]workflowEntry, nameEnd, error) {
			q := &api.Query_CountRuns{CountRuns: &api.CountRuns{After: after, Limit: limit}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: q})
			return reply.GetCountRuns().GetWorkflows(), reply.GetCountRuns(), err
		})
	l.add = func(sum, share workflowEntry) {
		sum.Ready += share.Ready
		sum.Running += share.Running
		sum.Waiting += share.Waiting
		sum.Paused += share.Paused
		sum.Failing += share.Failing
		sum.Stuck += share.Stuck
		sum.Served = sum.Served || share.Served
		sum.Overcounted = sum.Overcounted || share.Overcounted
	}
	p, err := l.first(ctx, d)
	return &api.CountRunsResult{Workflows: p.items, More: p.more, After: p.next.GetWorkflow()}, err
}

type scheduleEntry = *api.ListSchedulesResult_Entry

// ListSchedules is one page of schedules, in name order.
func (d *Driver) ListSchedules(ctx context.Context, namespace string, list *api.ListSchedules) (*api.ListSchedulesResult, error) {
	p, err := d.schedules(namespace, list).first(ctx, d)
	return &api.ListSchedulesResult{Schedules: p.items, More: p.more, After: p.next.GetSchedule().GetName()}, err
}

// Schedules is ListSchedules, page after page.
func (d *Driver) Schedules(ctx context.Context, namespace string, list *api.ListSchedules) iter.Seq2[scheduleEntry, error] {
	return d.schedules(namespace, list).all(ctx, d)
}

func (d *Driver) schedules(namespace string, list *api.ListSchedules) lister[scheduleEntry] {
	name := func(e scheduleEntry) string { return e.GetSchedule().GetName() }
	return byName(spanOf(namespace, ""), list.After, list.Limit, name,
		func(ctx context.Context, s span, after string, limit uint32) ([]scheduleEntry, nameEnd, error) {
			q := &api.Query_ListSchedules{ListSchedules: &api.ListSchedules{After: after, Limit: limit}}
			reply, err := d.askSpan(ctx, namespace, s, &api.Query{Kind: q})
			return reply.GetListSchedules().GetSchedules(), reply.GetListSchedules(), err
		})
}
