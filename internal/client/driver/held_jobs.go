package driver

import (
	"context"

	"keelson.dev/keelson/api"
)

// A new limit must hold back a queue's whole backlog before it lets any job go. A lone pop does that over several entries.
// A transaction or a step has only one, and its refusal undoes what it has done, so the next would get no further.

// PassHeldJobs takes the refusal of a command. If that was for such a backlog, it has lone pops get past it,
// and gives a conflict, so that the command is made again. Otherwise it gives the same refusal.
func (d *Driver) PassHeldJobs(ctx context.Context, cmd *api.Command, refusal *api.Error) *api.Error {
	if !refusal.IsForHeldJobs() {
		return refusal
	}
	for _, effect := range cmd.Effects {
		pop := effect.GetPop()
		if pop == nil {
			continue
		}
		lone := &api.Effect{Kind: &api.Effect_Pop{Pop: &api.Pop{Queue: pop.Queue, Route: pop.Route}}}
		reply, _, err := d.do(ctx, &api.Command{Namespace: cmd.Namespace, Slot: cmd.Slot, Effects: []*api.Effect{lone}}, sending{})
		if err != nil {
			break // The command meets the same trouble.
		}
		for _, job := range reply.Results[0].GetPop().GetJobs() {
			d.GiveBack(cmd.Namespace, job)
		}
	}
	return api.Errorf(api.Code_CODE_CONFLICT, "a new limit had yet to hold back the backlog of a queue")
}
