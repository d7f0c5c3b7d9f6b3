package worker

import (
	"cmp"
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
)

// WaitForSignal waits until decode accepts a signal or an update, or the wait ends otherwise. A payload that decode refuses is the
// sender's mistake, and must not end the run. So a further step sets it aside, and another wait follows with the
// same deadline.
//
// At a replay the history decides which signals were set aside, since other code may have judged them.
func (b *Branch) WaitForSignal(name string, wait *api.Wait, decode func(signal Outcome) *api.Failure) Outcome {
	for {
		event := b.Wait(name, wait)
		if event.Failure != nil || event.Source.GetChildRunId() != "" {
			return event
		}
		var failure *api.Failure
		if next := b.track.next(); next == nil || next.GetKind() != api.StepKind_STEP_KIND_SET_ASIDE {
			if failure = decode(event); failure == nil {
				return event
			}
			misfit := fmt.Sprintf("the signal %q that it has read at step %s does not fit the code: %s",
				cmp.Or(event.Source.GetSignal(), name), event.Place(), failure.Message)
			if b.passedBefore() {
				b.Mismatch(misfit)
			}
			// A newer worker that was lost here may have decoded it, and begun a call. None has if the wait has only now ended.
			if r := b.run; !b.advanced && r.NewestVersion > r.worker.versionOf(r.Workflow) && !unseenByNewer(r.Activation, event) {
				b.Mismatch(fmt.Sprintf("%s; a lost worker with version %d may have acted on it, so that version or a later one must judge it",
					misfit, r.NewestVersion))
			}
		}
		b.setAside(name, failure)
		if event.DeadlineMs != 0 {
			wait = &api.Wait{Signal: wait.Signal, Sources: wait.Sources, UntilMs: new(event.DeadlineMs)}
		}
	}
}

// unseenByNewer tells whether an event was recorded after the last holder with a higher version had gone.
func unseenByNewer(a *api.Activation, event Outcome) bool {
	return a.SeenByNewer != nil && slices.ContainsFunc(a.History[min(int(*a.SeenByNewer), len(a.History)):], func(e *api.Event) bool {
		return e.Place.GetBranch() == event.branch && e.Place.GetNumber() == event.number
	})
}

func (b *Branch) setAside(signal string, why *api.Failure) {
	s := newStep(api.StepKind_STEP_KIND_SET_ASIDE, signal)
	b.doStep(s, func() *api.Event { return s.record(s.failed(why)) })
}
