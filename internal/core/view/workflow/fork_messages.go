package workflow

import (
	"slices"
	"strings"

	"keelson.dev/keelson/api"
)

// A message has one owner. A fork that copies a signal which its source has yet to use takes it over, and ends that source.
// It cannot copy a message whose fate lies elsewhere: an update that is not answered, or an unused signal that has been listed
// or has passed to another fork.

func (r *run) endsWithUnusedSignal(copied []*api.Event) bool {
	return len(copied) > 0 && r.isUnusedSignal(copied[len(copied)-1])
}

// checkCopiedMessages is given the source's history, in two parts.
func (r *run) checkCopiedMessages(copied, rest []*api.Event) *api.Error {
	if !r.tx.HasFormat(14) || len(copied) == 0 {
		return nil
	}
	refuse := func(wait *api.Event, what, otherwise string) *api.Error {
		return api.Errorf(api.Code_CODE_WRONG_STATUS, "the step %q of run %q has taken %s, and a fork must not act on it too: "+
			"fork the run from before that step, %s", wait.Name, r.id, what, otherwise)
	}
	switch last := copied[len(copied)-1]; {
	case len(rest) > 0 && isTerminatesSetAside(rest[0]):
		return refuse(last, "a signal that its termination has listed as undelivered", "and send the signal to the fork")
	case r.Heir != "" && r.isUnusedSignal(last):
		return refuse(last, "a signal that has passed to its fork "+r.Heir, "or fork that one")
	}
	if r.ended() && r.Ending.Failure != nil && r.Heir == "" {
		if listed := r.canceledSignals(slices.Clone(copied)); len(listed) > 0 {
			return refuse(listed[0], "a signal that its cancel has listed as in doubt", "or from before the step that was canceled")
		}
	}
	if wait := unansweredUpdate(copied); wait != nil {
		return refuse(wait, "an update whose caller hears only of that run", "or from after the answer")
	}
	return nil
}

func isTerminatesSetAside(e *api.Event) bool {
	return e.Kind == api.StepKind_STEP_KIND_SET_ASIDE && e.Place.Branch == "" && e.Failure.GetKind() == api.Failure_KIND_TERMINATED
}

// unansweredUpdate gives the last wait for a name of which the events take more updates than they answer.
// The record of an answer does not have its update's id.
func unansweredUpdate(events []*api.Event) *api.Event {
	setAside, taken, open := setAsideIn(events), map[[2]string]bool{}, map[string]int{}
	for _, e := range events {
		if id := [2]string{signalOf(e), e.UpdateId}; e.UpdateId != "" && !setAside[placeName(e.Place)] && !taken[id] {
			taken[id] = true
			open[signalOf(e)]++
		}
		for _, effect := range e.Effects {
			if effect.Kind == "answer_update" {
				open[effect.Name]--
			}
		}
	}
	for _, e := range slices.Backward(events) {
		if e.UpdateId != "" && open[signalOf(e)] > 0 {
			return e
		}
	}
	return nil
}

// inheritSignalKeys is for a sender that turns to the fork with its repeat.
// It leaves out the signals that were set aside, and those that the loser of a race has not acted on.
func (r *run) inheritSignalKeys(source *run, events []*api.Event) {
	unread, within := setAsideIn(events), map[string][]*api.Event{}
	for _, e := range events {
		if isLoss(e) {
			within[e.Place.Branch] = nil
		}
	}
	for _, e := range slices.Backward(events) {
		arm := ""
		for level := range strings.SplitAfterSeq(e.Place.Branch, "/") {
			arm += level
			if later, lost := within[arm]; lost && level != "" {
				within[arm] = append(later, e)
			}
		}
	}
	for _, e := range events {
		if isLoss(e) {
			unused, _, _ := unusedSignals(within[e.Place.Branch], 0)
			for _, wait := range unused {
				unread[placeName(wait.Place)] = true
			}
		}
	}
	marks := source.marksOn(source.SignalKeys)
	for _, e := range events {
		if e.SignalKey != "" && !unread[placeName(e.Place)] {
			mark := marks(signalOf(e), e.SignalKey)
			if mark == nil {
				mark = r.markOf(r.signalIn(e))
			}
			r.rememberKey(r.SignalKeys, signalOf(e), e.SignalKey, mark)
		}
	}
}
