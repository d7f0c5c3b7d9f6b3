package workflow

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A step can be refused for a full history by home, by its site, or by its worker. In each case the worker then asks home to
// record the refusal as the step's failure. The code would pass that on, and a sound run would be compensated. So home records
// nothing, and blocks the run: the place stays free for code that continues as new, or for a cancel.
//
// No code can continue as new within a branch, so only an operator could end a block there. The step fails instead.

// saysFull tells whether a failure is such a refusal. Its code is that of every limit, so the protocol fixes these words.
// A failure with causes is an error that the step's own code has returned. Any refusal may quote a name that has the same words.
func saysFull(f *api.Failure) bool {
	var refusal api.Error
	if f.GetKind() != api.Failure_KIND_REFUSED || len(f.Causes) > 0 || refusal.UnmarshalVT(f.Details) != nil {
		return false
	}
	words := f.Message[strings.LastIndexByte(f.Message, '"')+1:]
	return refusal.Code == api.Code_CODE_TOO_LARGE &&
		(strings.Contains(words, "would take its history over") || strings.Contains(words, "since the history is full"))
}

// adviceStep records the advice to continue as new, which is the way out of a full history. The protocol fixes its name.
const adviceStep = "keelson: continue as new"

// wouldUseUpReserve tells whether a failure or a value would take a place that is kept for the steps of a cancel. No worker
// refuses such steps, and nothing is lost if one is taken again. A call may have been made, and so is not among them.
func (r *run) wouldUseUpReserve(step *api.Step) bool {
	if r.hasHalfOfReserve() || !r.tx.HasFormat(12) ||
		step.Compensating || r.cancelOf(step.Place.Branch, false) != nil {
		return false
	}
	return step.Kind == api.StepKind_STEP_KIND_VALUE && step.Name != adviceStep || step.Failure != nil && step.Kind != api.StepKind_STEP_KIND_CALL
}

// failsInBranch leaves out the steps whose code cannot take an error, and the places that are kept for a cancel.
func (r *run) failsInBranch(step *api.Step) bool {
	takesError := hasCode(step.Kind) || step.Kind == api.StepKind_STEP_KIND_WAIT || step.Kind == api.StepKind_STEP_KIND_CHILD
	return r.tx.HasFormat(14) && step.Place.Branch != "" && takesError && r.hasHalfOfReserve() &&
		tapeSize(r.History) < api.MaxHistoryBytes+api.ReserveHistoryBytes/4
}

func (r *run) hasHalfOfReserve() bool {
	return int(r.Steps)+len(r.Open) < api.MaxHistorySteps+api.ReserveHistorySteps/2
}

// blockIfFull takes the run from its worker if the step says that it had no room. In a canceled run the step fails with the cancel.
func (r *run) blockIfFull(step *api.Step) *api.StepOutcome {
	open := r.openAt(step.Place)
	if open == nil && r.wouldUseUpReserve(step) {
		step.Failure = errTooManySteps(step).AsFailure()
	}
	if step.Compensating || !saysFull(step.Failure) || open != nil && repeats(step, open.Step) {
		return nil
	}
	if r.Cancel != nil {
		if step.Kind != api.StepKind_STEP_KIND_JOIN { // A join that has failed means that no branch has run.
			step.Failure = r.Cancel
		}
		return nil
	}
	if r.failsInBranch(step) {
		return nil
	}
	if step.Place.Branch == "" {
		r.Unsettled = false // No holder can have begun a call that this one has refused.
	} else {
		r.noteStrayCalls() // Other branches may be in the middle of calls.
		r.unsettle()
	}
	// A step that its site has refused is still open, and would oblige the next code to take it.
	r.Open = slices.DeleteFunc(r.Open, func(o *pb.Open) bool { return o == open && o.Refusal != nil })
	r.Losses = nil
	r.noteTried()
	r.block(&api.Failure{
		Kind: api.Failure_KIND_REFUSED, Details: api.Encode(&api.Error{Code: api.Code_CODE_TOO_LARGE}),
		Message: api.CleanText(step.Failure.Message + "; the run is blocked until it is canceled, or a worker has code that continues as new here"),
	})
	r.release(true)
	r.save()
	outcome := r.outcome(nil)
	outcome.Yielded = true
	return outcome
}

// withdraw undoes the opening of a wait whose signal has no room. A holder that no longer finds it hands the run back,
// and the next one is refused that wait.
func (r *run) withdraw(wait *pb.Open) {
	r.Open = slices.DeleteFunc(r.Open, func(o *pb.Open) bool { return o == wait })
	r.addNews()
}

// isSettled tells whether every call that an earlier holder has begun is surely recorded or open. The calls of a lost
// history, or of a fork's source, do not count: the doubt over those passes to the next generation.
func (r *run) isSettled() bool {
	return !r.Unsettled && !r.mustShowAttempts() && (r.Blocks == 0 || saysFull(r.Trouble))
}

// errFullAtSite refuses a step whose conditions have held. On a busy key, a second look at them would come too late.
func errFullAtSite(step *api.Step) *api.Error {
	refusal := errHistoryFull(step)
	refusal.ConditionsHeld = true
	return refusal
}

// isHalfFull tells whether it is time to warn of the history's size.
func (r *run) isHalfFull() bool {
	return r.Steps >= api.MaxHistorySteps/2 || tapeSize(r.History) >= api.MaxHistoryBytes/2
}
