package driver

import (
	"cmp"
	"context"
	"math"
	"slices"

	"keelson.dev/keelson/api"
)

// DescribeQueue adds up the counts of all partitions.
func (d *Driver) DescribeQueue(ctx context.Context, namespace, queue string) (*api.QueueInfo, error) {
	parts, err := each(ctx, d, spanOf(namespace, ""), func(ctx context.Context, s span) (*api.QueueInfo, error) {
		for pause := new(Backoff); ; _ = pause.Wait(ctx) { // the next attempt looks at ctx
			if info, err := d.countJobs(ctx, namespace, queue, s, 0); !info.GetOvercounted() {
				return info, err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	sum := new(api.QueueInfo)
	for _, part := range parts {
		addJobs(sum, part)
	}
	return sum, nil
}

func addJobs(sum, part *api.QueueInfo) {
	sum.Ready += part.GetReady()
	sum.Waiting += part.GetWaiting()
	sum.Held += part.GetHeld()
	sum.Leased += part.GetLeased()
	sum.Dead += part.GetDead()
	sum.Overcounted = sum.Overcounted || part.GetOvercounted()
}

// Redrive revives one dead letter, or up to a limit of them, or with neither all. It is one command
// for each partition and page, so the result counts what was done even along with an error.
func (d *Driver) Redrive(ctx context.Context, namespace string, r *api.Redrive) (*api.RedriveResult, error) {
	total := new(api.RedriveResult)
	if r.JobId != "" {
		return total, d.redrive(ctx, namespace, 0, r, total)
	}
	// Counting first sets an end, even if the jobs die again as fast as they are revived.
	backlogs, err := d.deadBacklogs(ctx, namespace, r.Queue, spanOf(namespace, ""))
	for limit := cmp.Or(r.Limit, math.MaxUint32); len(backlogs) > 0 && err == nil; {
		b, before := &backlogs[0], total.Jobs
		total.More = total.Jobs == limit
		if total.More {
			break
		}
		err = d.redrive(ctx, namespace, b.slot, &api.Redrive{Queue: r.Queue, Limit: min(b.dead, limit-total.Jobs, api.MaxPage)}, total)
		b.dead -= total.Jobs - before
		if b.dead > 0 && total.Jobs > before || err != nil {
			continue
		}
		backlogs = backlogs[1:]
		if b.dead > 0 { // The rest may have gone in a split.
			var parts []backlog
			parts, err = d.deadBacklogs(ctx, namespace, r.Queue, b.span)
			backlogs = append(backlogs, slices.DeleteFunc(parts, func(part backlog) bool { return part.slot == b.slot })...)
		}
	}
	if err != nil && total.Jobs > 0 {
		Refusal(err).OutcomeUnknown = true // "not applied" would not be true of the whole
	}
	return total, err
}

// backlog is how many dead letters a span has.
type backlog struct {
	span
	dead uint32
}

func (d *Driver) deadBacklogs(ctx context.Context, namespace, queue string, s span) ([]backlog, error) {
	all, err := each(ctx, d, s, func(ctx context.Context, s span) (backlog, error) {
		info, err := d.countJobs(ctx, namespace, queue, s, 0)
		return backlog{s, uint32(min(info.GetDead(), math.MaxUint32))}, err
	})
	return slices.DeleteFunc(all, func(b backlog) bool { return b.dead == 0 }), err
}

func (d *Driver) redrive(ctx context.Context, namespace string, slot uint32, r *api.Redrive, total *api.RedriveResult) error {
	reply, err := d.Do(ctx, &api.Command{Namespace: namespace, Slot: slot, Effects: []*api.Effect{{Kind: &api.Effect_Redrive{Redrive: r}}}})
	if err == nil {
		total.Jobs += reply.Results[0].GetRedrive().GetJobs()
	}
	return err
}
