package driver

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// Release is how far ReleaseRuns has come.
type Release struct {
	// Missed are the partitions that have not confirmed it, and Why is the failure of one of them.
	Missed []uint32
	Why    error

	d                   *Driver
	namespace, workflow string
	told                []span
}

// ReleaseRuns tells each partition that no more runs of a workflow, or with "" of any, are to be paused over the losses so far.
// A first round has each name its own losses, and a second tells each of the others'. A partition that does not answer
// within patience is left out, and none of its losses is released anywhere. The call fails only if no partition answers.
func (d *Driver) ReleaseRuns(ctx context.Context, namespace, workflow string, patience time.Duration) (*Release, error) {
	r := &Release{d: d, namespace: namespace, workflow: workflow, told: []span{spanOf(namespace, "")}}
	covers, err := r.round(ctx, patience, nil)
	if err == nil {
		_, err = r.round(ctx, patience, covers)
	}
	r.Missed = slices.Compact(slices.Sorted(slices.Values(r.Missed)))
	return r, err
}

// releasedPart is the outcome of a round in some slots. Those from missed.slot on have not answered.
type releasedPart struct {
	results      []*api.ReleaseRunsResult
	told, missed span
	err          error
}

// round goes to all partitions that have answered so far, at once.
func (r *Release) round(ctx context.Context, patience time.Duration, covers []*api.ReleaseRunsResult) (results []*api.ReleaseRunsResult, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := r.told
	parts, err := eachPart(ctx, r.d, span{asked[0].slot, asked[len(asked)-1].end}, func(ctx context.Context, s span) (releasedPart, error) {
		if !slices.ContainsFunc(asked, func(a span) bool { return a.slot < s.end && s.slot < a.end }) {
			return releasedPart{}, nil
		}
		return r.tell(ctx, s, covers), nil
	})
	if err != nil {
		return nil, err
	}
	r.told = nil
	for _, p := range parts {
		results = append(results, p.results...)
		if n := len(r.told); n > 0 && r.told[n-1].end == p.told.slot {
			r.told[n-1].end = p.told.end
		} else if p.told.slot < p.told.end {
			r.told = append(r.told, p.told)
		}
		if p.err != nil {
			// Without this, the next partition's number would be taken for these slots.
			results = append(results, &api.ReleaseRunsResult{SlotEnd: p.missed.end})
			r.Why = cmp.Or(r.Why, p.err)
			for _, s := range r.d.partsOf(p.missed) {
				r.Missed = append(r.Missed, r.d.Layout().Owner(s.slot).GetId())
			}
		}
	}
	if len(r.told) == 0 {
		return nil, r.Why
	}
	return results, nil
}

// tell goes on from where each answer says that its slots end, so a split on the way leaves none out.
func (r *Release) tell(ctx context.Context, s span, covers []*api.ReleaseRunsResult) releasedPart {
	p := releasedPart{told: span{s.slot, s.slot}, missed: s}
	for p.missed.slot < s.end {
		effect := &api.Effect{Kind: &api.Effect_ReleaseRuns{ReleaseRuns: &api.ReleaseRuns{Workflow: r.workflow, Covers: covers}}}
		reply, err := r.d.Do(ctx, &api.Command{Namespace: r.namespace, Slot: p.missed.slot, Effects: []*api.Effect{effect}})
		if p.err = err; err != nil {
			break
		}
		result := reply.Results[0].GetReleaseRuns()
		end := min(result.GetSlotEnd(), s.end)
		p.results, p.told.end, p.missed.slot = append(p.results, result), end, end
	}
	return p
}

// Paused lists the paused runs of the partitions that have confirmed the release. An error is the last thing yielded.
func (r *Release) Paused(ctx context.Context) iter.Seq2[*api.RunInfo, error] {
	return func(yield func(*api.RunInfo, error) bool) {
		l := r.d.runs(r.namespace, &api.ListRuns{Workflow: r.workflow, Status: api.RunStatus_RUN_STATUS_PAUSED, Limit: api.MaxPage})
		for _, l.span = range r.told {
			for run, err := range l.all(ctx, r.d) {
				if !yield(run, err) || err != nil {
					return
				}
			}
		}
	}
}
