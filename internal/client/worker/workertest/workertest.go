// Package workertest gives runs a record of crashes, without the seconds that real workers take to die.
package workertest

import (
	"context"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

const leaseMs = 200

// Crash plays workers that claim runs, begin their probations, and die, until each run has crashed so many times.
// It returns once the last lease has expired. The runs must share a route, and no real worker may serve their workflow.
func Crash(ctx context.Context, addrs []string, namespace, workflow string, times int, runIDs ...string) error {
	d, err := driver.Connect(ctx, driver.Options{Addrs: addrs})
	if err != nil {
		return err
	}
	defer d.Close()
	do := func(effect *api.Effect, waitMs uint32) (*api.Result, error) {
		cmd := &api.Command{Namespace: namespace, Slot: api.NameSlot(namespace, runIDs[0]), WaitMs: waitMs, Effects: []*api.Effect{effect}}
		reply, err := d.Do(ctx, cmd)
		if err == nil {
			return reply.Results[0], nil
		}
		if driver.Refusal(err).GetCode() == api.Code_CODE_LEASE_LOST {
			err = nil // The lease has expired too soon, so the next worker tries again.
		}
		return nil, err
	}
	crashes := map[string]int{}
	for left := times * len(runIDs); left > 0; {
		opened, err := do(&api.Effect{Kind: &api.Effect_Renew{Renew: &api.Renew{LeaseMs: leaseMs}}}, 0)
		if err != nil {
			return err
		}
		claim := &api.Claim{Lease: opened.GetRenew().GetLease(), OpensCalls: true, Limit: api.MaxPage, Sources: []*api.Claim_Source{{Workflow: workflow}}}
		claimed, err := do(&api.Effect{Kind: &api.Effect_Claim{Claim: claim}}, leaseMs/2)
		if err != nil {
			return err
		}
		for _, run := range claimed.GetClaim().GetRuns() {
			if run.Probation == nil || crashes[run.Hold.RunId] == times {
				continue
			}
			begin := &api.Probation{Hold: run.Hold, Stage: &api.Probation_Begin{Begin: true}}
			if begun, err := do(&api.Effect{Kind: &api.Effect_Probation{Probation: begin}}, 0); err != nil {
				return err
			} else if begun != nil {
				crashes[run.Hold.RunId]++
				left--
			}
		}
	}
	for _, id := range runIDs {
		if err := awaitRelease(ctx, d, namespace, id); err != nil {
			return err
		}
	}
	return nil
}

func awaitRelease(ctx context.Context, d *driver.Driver, namespace, id string) error {
	for {
		// Nothing wakes this query before the run's end, so its wait only spaces the questions out.
		describe := &api.Query_DescribeRun{DescribeRun: &api.DescribeRun{RunId: id}}
		reply, err := d.Ask(ctx, &api.Query{Namespace: namespace, WaitMs: 5, Kind: describe})
		if err != nil || reply.GetRun().GetStatus() != api.RunStatus_RUN_STATUS_RUNNING {
			return err
		}
	}
}
