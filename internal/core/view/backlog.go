package view

import (
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/workflow"
)

// executeWithinBacklogs is execute for a client's own command, which is the only thing that a bound on a backlog refuses.
// The caller undoes a failure.
//
// Backlogs are judged as the command finds them, so that a batch larger than the bound can get in. A command that acks a job
// always does: its work has begun, and consumers that feed their own queue could otherwise never work that off.
func executeWithinBacklogs(tx *state.Tx, cmd *api.Command) ([]*api.Result, *api.Error) {
	if !tx.Limited() || slices.ContainsFunc(cmd.Effects, func(e *api.Effect) bool { return e.GetAck() != nil }) {
		return execute(tx, cmd.Conditions, cmd.Effects)
	}
	full := make([]*api.Error, 0, 4)
	for _, effect := range cmd.Effects {
		full = append(full, judgeBacklog(tx, effect))
	}
	results, err := execute(tx, cmd.Conditions, cmd.Effects)
	for i, result := range results {
		if full[i] != nil && (result.GetPush() != nil || result.GetStart().GetCreated()) {
			return nil, full[i]
		}
	}
	return results, err
}

// judgeBacklog gives the refusal that an effect gets if it adds a job or a run.
func judgeBacklog(tx *state.Tx, effect *api.Effect) *api.Error {
	if push := effect.GetPush(); push != nil {
		return limit.JudgeBacklog(tx, state.Lend(tx, api.LimitScope{Queue: push.Queue}), queue.Backlog)
	}
	if start := effect.GetStart(); start != nil {
		return limit.JudgeBacklog(tx, state.Lend(tx, api.LimitScope{Workflow: start.Workflow}), workflow.Backlog)
	}
	return nil
}
