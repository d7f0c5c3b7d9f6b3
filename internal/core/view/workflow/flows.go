package workflow

import (
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// flowName says in which state.Flow a run's next deadline is. A workflow has one flow for its timers, and
// further ones for the retries of each of its steps. Those of an outside call have a retry budget.
type flowName struct {
	workflow string
	// step is empty for the workflow's timers.
	step string
	call bool
	// persistent says that the step has failed more than briefFailures times. Such retries have a flow and a budget of their
	// own, so that inputs on which a service always fails do not hold up the retry of one on which it has failed once.
	persistent bool
}

const briefFailures = 2

// flowName gives a flow of retries only to a run that waits for no other time. A run is on the agenda once, and
// a timer in one branch must not wait for the retry budget of another.
func (r *run) flowName() flowName {
	timers := flowName{workflow: r.Workflow}
	if r.WakeAtMs != 0 {
		return timers
	}
	name := timers
	for _, o := range r.Open {
		switch step := o.Step; {
		case step.WakeAtMs == 0, isHeldBack(o), awaitsRoom(step):
		case step.Kind == api.StepKind_STEP_KIND_WAIT, name != timers && name.step != step.Name:
			return timers
		default:
			name.step, name.call = step.Name, step.Kind == api.StepKind_STEP_KIND_CALL
			name.persistent = name.persistent || step.Attempts > briefFailures
		}
	}
	return name
}

func (n flowName) in(tx *state.Tx) state.Flow {
	flow := tx.FlowOf(Runs, n.workflow)
	if n.step != "" {
		flow = tx.Within(flow, n.step)
	}
	if n.persistent {
		flow = tx.Within(flow, "persistent")
	}
	if n.call {
		flow = flow.WithRetryBudget()
	}
	return flow
}

// noteSuccess credits a call that has succeeded to the budgets for the retries of its step.
func (r *run) noteSuccess(step string) {
	if !r.tx.HasLateFlows() {
		return
	}
	for _, persistent := range [...]bool{false, true} {
		r.tx.NoteSuccess(flowName{workflow: r.Workflow, step: step, call: true, persistent: persistent}.in(r.tx))
	}
}

// RetriedStep names the workflow and the step of a row that state.Tx.WaitingRetries has given.
func RetriedStep(tx *state.Tx, row state.Key) (workflow, step string) {
	parts := row.Parts()
	name := load(tx, parts.Name()).was.flow
	return strings.Clone(name.workflow), strings.Clone(name.step)
}
