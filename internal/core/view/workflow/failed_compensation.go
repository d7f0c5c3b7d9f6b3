package workflow

import (
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/queue"
)

// A compensation that fails for good leaves something standing, such as a charge. Its run goes when its retention is over,
// so the failure is also listed among the undelivered messages, which only an operator removes.

// isFailedCompensation leaves out a wait that has timed out, and a step that a race within the compensation has stopped.
func isFailedCompensation(e *api.Event) bool {
	if !e.Compensating || e.Failure == nil || e.Failure.Kind == api.Failure_KIND_CANCELED {
		return false
	}
	return e.Kind != api.StepKind_STEP_KIND_SET_ASIDE && (e.Kind != api.StepKind_STEP_KIND_WAIT || e.Failure.Kind != api.Failure_KIND_TIMEOUT)
}

// listIfCompensationFails looks at an event that is about to be recorded.
func (r *run) listIfCompensationFails(e *api.Event) {
	if r.tx.Mended() && isFailedCompensation(e) {
		r.listFailedCompensation(fmt.Sprintf("the compensating step %q", e.Name), e.Failure)
	}
}

// listIfCompensationHasFailed looks at a run's failure, for a compensation whose own code has failed. Every SDK adds these words.
func (r *run) listIfCompensationHasFailed(why *api.Failure) {
	if r.tx.Mended() && strings.Contains(why.GetMessage(), "\ncompensation: ") && !slices.ContainsFunc(r.events(), isFailedCompensation) {
		r.listFailedCompensation("a compensation", why)
	}
}

func (r *run) listFailedCompensation(which string, why *api.Failure) {
	what := &api.Undelivered{Reason: api.Undelivered_REASON_COMPENSATION_FAILED, Kind: "compensation", Target: r.id, Workflow: r.Workflow}
	queue.PushUndelivered(r.tx, api.Route(r.id), what, r.readTape(r.Input), fmt.Sprintf("%s of run %q has failed for good: %s", which, r.id, why.Message))
}
