package worker

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"keelson.dev/keelson/api"
)

const (
	// maxConflicts is after how many conflicts in a row a step is put off, so that the losers on
	// a busy key leave the worker's memory and show why.
	maxConflicts = 32
	// rerunPatience is how long a loser may wait to try again, before it is put off too.
	rerunPatience = 5 * time.Second
)

// Commit does a step whose result and effects are recorded together. After a conflict it calls
// lost, which may wait until its context ends, and then code again. code is told the slot that its
// command will be sent to.
func (b *Branch) Commit(
	name string, policy Policy, code func(ctx context.Context, slot uint32) Attempt, lost func(context.Context, *api.Error),
) Outcome {
	s := newStep(api.StepKind_STEP_KIND_COMMIT, name)
	return b.doStep(s, func() *api.Event {
		defer func() { s.turn.Pass() }() // The run may stop before the command is sent.
		return s.attemptUntilRecorded(func(conflict *api.Error) *api.Command {
			if conflict != nil {
				if why := s.awaitRerun(conflict, lost); why != "" {
					return s.postponed(why)
				}
			}
			slot := api.RouteSlot(s.run.worker.Namespace, cmp.Or(s.site, api.Route(s.RunID())))
			attempt := s.try(policy, func(ctx context.Context) Attempt { return code(ctx, slot) })
			return s.commandFor(policy, attempt)
		})
	})
}

// awaitRerun returns when a step that has lost may try again, or with why it should be put off.
func (s *step) awaitRerun(conflict *api.Error, lost func(context.Context, *api.Error)) (why string) {
	if s.conflicts%maxConflicts == 0 {
		return fmt.Sprintf("%d conflicts in a row, the last: %s", maxConflicts, conflict.Message)
	}
	ctx, cancel := context.WithTimeout(s.run.ctx, rerunPatience)
	defer cancel()
	lost(ctx, conflict)
	s.run.leaveIfStopped()
	if ctx.Err() != nil {
		return "too many others wait to try again after a conflict: " + conflict.Message
	}
	return ""
}
