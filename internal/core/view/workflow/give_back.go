package workflow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
)

// giveBackSignals is for a branch that has just learned that it has lost its race. The signals that it has read and not acted on
// go to the run's other waits, ahead of any that came later. One for which it may have begun a call is listed as in doubt.
func (r *run) giveBackSignals(loser string) {
	events := r.eventsWithin(loser)
	if !slices.ContainsFunc(events, isSignal) {
		return
	}
	unused, doubtful := unusedSignals(events, loser, r.beatenAtMs(loser))
	for _, wait := range doubtful {
		r.listLosersSignal(wait, api.Undelivered_REASON_IN_DOUBT)
	}
	if len(unused) == 0 {
		return
	}
	r.fireTimers()
	below := r.tx.Next()
	for _, wait := range unused {
		if first := r.olderSignal(signalOf(wait), unreadSignal{}); first.mailbox != nil {
			below = min(below, first.number)
		}
	}
	for i, wait := range unused {
		signal, behind := r.signalIn(wait), uint64(len(unused)-i)
		mark := r.keptMark(signal.Name, signal.Key)
		r.forgetKey(signal.Name, signal.Key)
		switch {
		case r.endWait(signal, mark):
		case behind < below:
			r.tx.Next()
			r.putSignal(signal, below-behind, mark)
		default: // No number is left that would keep the order.
			r.listLosersSignal(wait, api.Undelivered_REASON_UNREAD)
		}
	}
}

// beatenAtMs tells when a winner had nothing left to do but return. That is long before its WIN if no worker was running.
func (r *run) beatenAtMs(loser string) int64 {
	at := r.tx.Now
	for _, w := range r.Winners {
		if !hasBeaten(w, loser) {
			continue
		}
		for _, e := range r.eventsWithin(w.Branch) {
			at = min(at, e.TimeMs)
			if e.Kind != api.StepKind_STEP_KIND_WIN && e.Kind != api.StepKind_STEP_KIND_JOIN && e.Kind != api.StepKind_STEP_KIND_VALUE {
				break
			}
		}
	}
	return at
}

func (r *run) signalIn(wait *api.Event) *api.Signal {
	return &api.Signal{RunId: r.id, Name: signalOf(wait), Key: wait.SignalKey, Payload: wait.Result}
}

func (r *run) listLosersSignal(wait *api.Event, reason api.Undelivered_Reason) {
	r.UndeliveredSignals++
	undeliveredSignal(r.tx, r.signalIn(wait), reason,
		fmt.Sprintf("a branch of run %q read the signal %q, and lost its race before a step had succeeded", r.id, signalOf(wait)))
}

// eventsWithin gives the events of a live branch and of those within it, the newest first. It stops at the main line's last.
func (r *run) eventsWithin(branch string) (events []*api.Event) {
	for piece := range r.piecesBackward(r.History) {
		for _, data := range slices.Backward(slices.Collect(encodedEvents(piece))) {
			e := decodeEvent(data)
			if strings.HasPrefix(e.Place.Branch, branch) {
				events = append(events, e)
			}
			if strings.HasPrefix(branch, e.Place.Branch) && (e.Place.Branch != branch || e.Place.Number == 0 && e.Kind != api.StepKind_STEP_KIND_JOIN) {
				return events
			}
		}
	}
	return events
}

// unusedSignals is given a loser's events, the newest first. Its answers have the oldest first.
// A branch that went on to wait or sleep before it was beaten has used its signals, as a watchdog uses heartbeats.
func unusedSignals(events []*api.Event, loser string, beatenAtMs int64) (unused, doubtful []*api.Event) {
	var acted, called, innerLosers []string
	note := func(branches []string, branch string) []string {
		if slices.Contains(branches, branch) {
			return branches
		}
		return append(branches, branch)
	}
	for _, e := range events {
		branch := e.Place.Branch
		follows := func(later string) bool { return !areSideBySide(branch, later) }
		switch {
		case e.Kind == api.StepKind_STEP_KIND_WIN && e.Failure != nil && branch != loser:
			innerLosers = append(innerLosers, branch)
		case e.Failure == nil && (couldBeUndone(e) || e.Kind == api.StepKind_STEP_KIND_COMMIT):
			acted = note(acted, branch)
		case e.Kind == api.StepKind_STEP_KIND_CALL:
			called = note(called, branch)
		case !isSignal(e) || isSetAside(e, events) || slices.ContainsFunc(acted, follows):
		case slices.ContainsFunc(innerLosers, func(inner string) bool { return strings.HasPrefix(branch, inner) }):
		case slices.ContainsFunc(called, follows):
			doubtful = append(doubtful, e)
		default:
			unused = append(unused, e)
		}
		if e.Kind == api.StepKind_STEP_KIND_WAIT && cmp.Or(e.BeganMs, e.TimeMs) < beatenAtMs {
			acted = note(acted, branch)
		}
	}
	slices.Reverse(unused)
	slices.Reverse(doubtful)
	return unused, doubtful
}

func isSetAside(wait *api.Event, events []*api.Event) bool {
	return slices.ContainsFunc(events, func(e *api.Event) bool {
		return e.Kind == api.StepKind_STEP_KIND_SET_ASIDE && e.Place.Number == wait.Place.Number+1 && e.Place.Branch == wait.Place.Branch
	})
}

// areSideBySide tells whether two branches lie in different arms of one parallel step.
func areSideBySide(a, b string) bool {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return strings.LastIndexByte(a[:n], '.') > strings.LastIndexByte(a[:n], '/')
}
