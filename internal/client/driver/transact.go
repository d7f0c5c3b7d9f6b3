package driver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"keelson.dev/keelson/api"
)

// Transact is DoInTurn for a user's transaction. It refuses an effect that is for a whole partition, and
// its reply has only jobs whose leases are known to be live. The others are counted as lost.
func (d *Driver) Transact(ctx context.Context, cmd *api.Command, turn *Turn) (*api.Reply, error) {
	if err := addressTransaction(cmd); err != nil {
		turn.Pass()
		return nil, err
	}
	if !slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool { return e.GetPop() != nil }) {
		return d.DoInTurn(ctx, cmd, turn)
	}
	asked := time.Now()
	reply, err := d.DoInTurn(ctx, cmd, turn)
	if err != nil {
		return nil, err
	}
	// An answer under an idempotency key may be of any age.
	// Each extension takes time, in which the leases of the other pops age. So it goes on until one pass finds no doubt.
	pops := make([]leases, len(cmd.Effects))
	for i, result := range reply.Results {
		pops[i] = newLeases(cmd.Effects[i].GetPop(), result.GetPop().GetJobs(), asked, cmd.IdempotencyKey != "")
		pops[i].mayBeSeen = cmd.IdempotencyKey != ""
	}
	for {
		i := slices.IndexFunc(pops, leases.doubtful)
		if i < 0 {
			return reply, nil
		}
		// The transaction has committed, so a failure here costs only the jobs.
		if l := &pops[i]; d.extendAll(ctx, cmd.Namespace, l) != nil {
			if !l.mayBeSeen {
				d.GiveBack(cmd.Namespace, l.jobs...)
			}
			l.jobs = nil
		}
		popped := reply.Results[i].GetPop()
		popped.Lost += uint32(len(popped.Jobs) - len(pops[i].jobs))
		popped.Jobs = pops[i].jobs
	}
}

func addressTransaction(cmd *api.Command) *api.Error {
	cmd.Namespace = cmp.Or(cmd.Namespace, api.DefaultNamespace)
	cmd.Slot = spanOf(cmd.Namespace, "").slot // Pops need no route in a namespace that has only one.
	if err := address(cmd); err != nil {
		return err
	}
	return cmd.CheckTransaction()
}
