package fuzz

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/format"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
	"keelson.dev/keelson/internal/lab/fuzz/rows"
)

// These checks demand that descriptions, searches, claims and controls of one id all mean the same run, in the same state.

func (w *trial) hasOnlyNewestFormat() bool {
	return w.raiseAt == 0 && w.commands.Format == format.Newest
}

func (p *partition) ask(q *api.Query) *api.Reply {
	q.Namespace, q.Slot, q.SlotEnd = rows.Namespace, p.From, p.End
	q.Address()
	reply, _ := p.machine.Query(q)
	return reply
}

func (p *partition) describe(id, uid string) *api.RunInfo {
	return p.ask(&api.Query{Kind: &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id, Uid: uid}}}).GetRun()
}

// latestOf has what controls have done to the run that an id now stands for.
func latestOf(r rows.Run) *pb.Run {
	if r.Successor != nil {
		return r.Successor.Meanwhile
	}
	return r.Run
}

// listedRuns is Runs with each successor in its predecessor's place, and with no uid. Format 9 has not listed those.
func (p *partition) listedRuns() []rows.Run {
	all := p.Runs()
	for i, r := range all {
		if next := r.Successor; next.GetCreatedAtMs() != 0 {
			all[i].Run = &pb.Run{Workflow: next.Start.Workflow, CreatedAtMs: next.CreatedAtMs}
		}
	}
	return all
}

func (w *trial) checkReaders(p *partition) {
	if !w.hasOnlyNewestFormat() {
		return
	}
	listed := map[string]*api.RunInfo{}
	for filter, more := new(api.ListRuns), true; more; more = len(filter.Page) > 0 {
		page := p.ask(&api.Query{Kind: &api.Query_ListRuns{ListRuns: filter}}).GetListRuns()
		for _, info := range page.Runs {
			listed[info.RunId] = info
		}
		filter.Page = page.NextPage
	}
	for _, r := range p.Runs() {
		a, b, latest := p.describe(r.ID, ""), listed[r.ID], latestOf(r)
		if a.GetUid() != b.GetUid() || a.GetStatus() != b.GetStatus() || a.GetCreatedAtMs() != b.GetCreatedAtMs() {
			w.fail("readers", "%s is described as %v, and listed as %v", r.ID, a, b)
		}
		if latest.GetEnding().GetStatus() == api.RunStatus_RUN_STATUS_TERMINATED && r.SignalsWithStart != nil {
			w.fail("readers", "a run of %s is to begin that no control can reach", r.ID)
		}
		if latest.GetPaused() != (len(latest.GetPauses()) > 0) || latest.GetPaused() && len(r.Ticket) > 0 {
			w.fail("readers", "%s has the reasons %v and the ticket %x, and is paused: %v", r.ID, latest.Pauses, r.Ticket, latest.Paused)
		}
		for _, pause := range latest.GetPauses() {
			if !strings.Contains(a.Failure.GetMessage(), pause.Why.Message) {
				w.fail("readers", "the description of %s hides %v", r.ID, pause)
			}
		}
	}
}

// checkClaimed is for each answer to a claim, a repeated one too.
func (w *trial) checkClaimed(p *partition, reply *api.Reply) {
	for _, result := range reply.Results {
		for _, a := range result.GetClaim().GetRuns() {
			if w.hasOnlyNewestFormat() && p.Run(a.Hold.RunId).Paused && !a.OpenCallsFirst {
				w.fail("readers", "a claim lets the paused run %s make a call", a.Hold.RunId)
			}
		}
	}
}

// watchPauses gives a check, for after an entry, that no reason for a pause has gone without its remedy.
func (w *trial) watchPauses(p *partition, cmds []*api.Command) (check func()) {
	var before []rows.Run
	controls, resumes := false, false
	p.Each("bulks", func(_ state.Key, value []byte) {
		var share pb.Bulk
		rows.Must(share.UnmarshalVT(value))
		resumes = resumes || len(share.Found) > 0 && share.Order.Bulk.Action == api.Bulk_ACTION_RESUME
	})
	for _, c := range cmds {
		for _, effect := range slices.Concat(c.Effects, c.Step.GetSent()) {
			controls = controls || effect.GetControl() != nil
			resumes = resumes || effect.GetControl().GetAction() == api.Control_ACTION_RESUME
		}
	}
	if controls && !resumes && w.hasOnlyNewestFormat() {
		before = p.Runs()
	}
	return func() {
		for _, was := range before {
			now := p.Run(was.ID)
			for _, pause := range was.Pauses {
				lasts := slices.ContainsFunc(now.Pauses, func(other *pb.Pause) bool { return other.Why.Message == pause.Why.Message })
				if !lasts && now.UID() == was.UID() && now.Ending == nil && !p.hasRemedy(pause, was, now) {
					w.fail("readers", "%s is no longer paused over %v", was.ID, pause)
				}
			}
		}
	}
}

func (p *partition) hasRemedy(pause *pb.Pause, was, now rows.Run) (has bool) {
	if pause.Kind == pb.Pause_KIND_KEY_IN_DOUBT {
		p.Each("releases", func(state.Key, []byte) { has = true })
		return has
	}
	return (pause.Kind <= pb.Pause_KIND_PRECAUTION || pause.Kind == pb.Pause_KIND_RELATIVE) && was.Cancel == nil && now.Cancel != nil
}
