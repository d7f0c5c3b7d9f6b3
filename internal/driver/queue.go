package driver

import (
	"cmp"
	"context"
	"math"

	"keelson.dev/keelson/api"
)

// DescribeQueue adds up the counts of all partitions.
func (d *Driver) DescribeQueue(ctx context.Context, namespace, queue string) (*api.QueueInfo, error) {
	parts, err := each(ctx, d, spanOf(namespace, ""), func(ctx context.Context, s span) (*api.QueueInfo, error) {
		return d.countJobs(ctx, namespace, queue, s, 0)
	})
	if err != nil {
		return nil, err
	}
	sum := new(api.QueueInfo)
	for _, part := range parts {
		sum.Ready += part.GetReady()
		sum.Waiting += part.GetWaiting()
		sum.Leased += part.GetLeased()
		sum.Dead += part.GetDead()
	}
	return sum, nil
}

// Redrive revives one dead letter, or up to a limit of them, or with neither all. It is one command
// for each partition and page, so the result counts what was done even along with an error.
func (d *Driver) Redrive(ctx context.Context, namespace string, r *api.Redrive) (*api.RedriveResult, error) {
	total := new(api.RedriveResult)
	if r.JobId != "" {
		return total, d.redrive(ctx, namespace, 0, r, total)
	}
	type backlog struct{ slot, dead uint32 }
	// Counting first sets an end, even if the jobs die again as fast as they are revived.
	backlogs, err := each(ctx, d, spanOf(namespace, ""), func(ctx context.Context, s span) (backlog, error) {
		info, err := d.countJobs(ctx, namespace, r.Queue, s, 0)
		return backlog{s.slot, uint32(min(info.GetDead(), math.MaxUint32))}, err
	})
	if err != nil {
		return total, err
	}
	limit := cmp.Or(r.Limit, math.MaxUint32)
	for _, b := range backlogs {
		for goal := total.Jobs + b.dead; total.Jobs < goal; {
			if total.More = total.Jobs == limit; total.More {
				return total, nil
			}
			before, page := total.Jobs, &api.Redrive{Queue: r.Queue, Limit: min(min(goal, limit)-total.Jobs, api.MaxPage)}
			if err := d.redrive(ctx, namespace, b.slot, page, total); err != nil {
				return total, err
			}
			if total.Jobs == before {
				break
			}
		}
	}
	return total, nil
}

func (d *Driver) redrive(ctx context.Context, namespace string, slot uint32, r *api.Redrive, total *api.RedriveResult) error {
	reply, err := d.Do(ctx, &api.Command{Namespace: namespace, Slot: slot, Effects: []*api.Effect{{Kind: &api.Effect_Redrive{Redrive: r}}}})
	if err == nil {
		total.Jobs += reply.Results[0].GetRedrive().GetJobs()
	} else if total.Jobs > 0 {
		Refusal(err).OutcomeUnknown = true // "not applied" would not be true of the whole
	}
	return err
}
