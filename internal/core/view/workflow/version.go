package workflow

import (
	"fmt"

	"keelson.dev/keelson/api"
)

// A worker says which version of a workflow's code it has, and that code asks, wherever it has changed, whether the run
// may take the new path. The answer must be the same for every worker that ever comes to that point, including one
// that began an outside call there and died without a record of it. Otherwise the call's effect would be lost, or be
// made again under another idempotency key. Three things in a run's row see to that:
//
//   - Version is what each step is stamped with when it begins. The code's question is answered by the next step's stamp,
//     or by Version if that is lower.
//   - Unsettled is set when a holder that does not open its calls goes without saying that all are recorded. While it is set, a claim
//     does not raise Version, so the next holder follows the old path until it has written the places in doubt.
//   - NeedsVersion rises when the code has taken a new path, before any call on that path is made. No claim with a
//     lower version gets the run. Until then it may go back to older code, as after a rollback.
//
// A failure that has canceled children is such an effect too, so no claim raises Version past it: see failed.go.
//
// journal/design/deploys.md has the alternatives.

// adoptVersion sets the version for a holder that has this one.
func (r *run) adoptVersion(version uint32) {
	// Between any holder and a later one with a lower version, there is a claim that lowers the version. So only those move the mark.
	if !r.Unsettled {
		r.SeenByNewer = nil
	} else if version < r.HolderVersion {
		r.SeenByNewer = new(r.Steps - r.UnheldSteps)
	}
	r.HolderVersion, r.UnheldSteps = version, 0
	switch {
	case r.Unsettled:
		r.Version, r.NewestVersion = min(r.Version, version), max(r.NewestVersion, version)
	case version > r.Version && r.keepsPathOfFailure():
		r.NewestVersion = version
	default:
		r.Version, r.NewestVersion = version, version
	}
}

// unsettle is for a holder that goes without saying that all of its calls are recorded. The holder of a run that is still
// blocked has opened each call before making it, so there is no doubt. If there were, the run would be kept on the old
// path, which may be just the one that is broken.
func (r *run) unsettle() { r.Unsettled = r.Unsettled || r.holderMayHideCalls() }

// holderMayHideCalls tells whether the holder may begin a call without opening it, as the workers of earlier releases do.
func (r *run) holderMayHideCalls() bool { return !r.HolderOpensCalls && r.Blocks == 0 && !r.Roomless }

// onlyOpens tells whether a step says no more than that a call is about to be made.
func onlyOpens(step *api.Step) bool { return step.Retry.GetPostponed() && step.Retry.AfterMs == 0 }

// versionAt is the version under which the step at a place began, or would begin now.
func (r *run) versionAt(place *api.Place) uint32 {
	if o := r.openAt(place); o != nil {
		return o.Step.Version
	}
	return r.Version
}

// inheritVersion makes a fork need what the events that it has copied may need.
func (r *run) inheritVersion(source *run, events []*api.Event) {
	r.InputVersion, r.PassedOnFields, r.GivenNames = source.InputVersion, source.PassedOnFields, source.GivenNames
	for _, event := range events {
		r.NeedsVersion = max(r.NeedsVersion, min(event.Version, source.NeedsVersion))
	}
}

func (r *run) tooOld(version uint32) *api.Failure {
	return failure(api.Failure_KIND_MISMATCH, fmt.Sprintf(
		"the run has taken a path of version %d of the workflow %q, and a worker with version %d cannot continue it; "+
			"it goes on as soon as a worker with version %[1]d or later is there", r.NeedsVersion, r.Workflow, version))
}
