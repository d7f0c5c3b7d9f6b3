package worker

import (
	"cmp"
	"fmt"

	"keelson.dev/keelson/api"
)

// A race's branch uses a signal before it waits again. If it lost during such a wait, nobody could tell whether its code had
// dealt with the signal or had only kept it, so home could neither give the signal back nor forget it.

// signalUse follows the signals that a branch reads within a race.
type signalUse struct {
	// unused is the last of them, until a call, a commit or a start has succeeded.
	unused *readSignal
	// waitedOn says that the history has a wait after an unused signal. Such a branch began under an SDK that allowed it, and goes on.
	waitedOn bool
	// stopped says that such a step has failed as canceled. Further waits then fail at once.
	stopped bool
}

type readSignal struct{ name string }

// requireSignalUsed blocks the run at a new wait that the rule forbids. One that a cancel of the run stops waits for nothing.
func (s *step) requireSignalUsed() {
	u := s.signals
	if s.wait != nil && s.open == nil && s.race != nil && u.unused != nil && !u.waitedOn && !u.stopped && (!s.Canceled() || s.compensating) {
		s.Bug(fmt.Sprintf("a branch of a race has read the signal %q, and waits again at %q before a call, a commit or a start has used it: "+
			"the signal would be lost with the race, so commit it first, or use a select in place of the race", u.unused.name, s.name))
	}
}

// note takes account of a step of a branch within a race.
func (u *signalUse) note(wait *api.Wait, event *api.Event) {
	switch event.Kind {
	case api.StepKind_STEP_KIND_WAIT:
		u.waitedOn = u.waitedOn || u.unused != nil
		if name := cmp.Or(event.Source.GetSignal(), wait.Signal); name != "" && event.Failure == nil && event.UpdateId == "" {
			u.unused = &readSignal{name}
		}
	case api.StepKind_STEP_KIND_SET_ASIDE:
		u.unused = nil
	case api.StepKind_STEP_KIND_CALL, api.StepKind_STEP_KIND_COMMIT, api.StepKind_STEP_KIND_CHILD:
		if event.Failure == nil {
			u.unused = nil
		}
		u.stopped = u.stopped || event.Failure.GetKind() == api.Failure_KIND_CANCELED
	default:
	}
}

// join takes account of the arms of a parallel step, which have ended. Any of them may have used the branch's signal, or read another.
// Home settles those of an inner race's losers.
func (u *signalUse) join(arms []*Branch) {
	before := u.unused
	for _, arm := range arms {
		theirs := arm.signals
		if arm.lostRace && theirs.unused != before {
			theirs.unused = nil
		}
		u.waitedOn, u.stopped = u.waitedOn || theirs.waitedOn, u.stopped || theirs.stopped && !arm.lostRace
		if theirs.unused != before && (theirs.unused != nil || u.unused == before) {
			u.unused = theirs.unused
		}
	}
}
