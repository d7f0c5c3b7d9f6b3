package workflow

import (
	"slices"

	"keelson.dev/keelson/api"
)

// withoutExcused is given a loser's events, and the signals among them after which it only waited. Up to format 12, a loop of waits
// counts as having used its signals, as a watchdog uses heartbeats, and those are not listed.
func (r *run) withoutExcused(waitedOn, events []*api.Event) []*api.Event {
	if r.tx.HasFormat(13) {
		return waitedOn
	}
	waits := waitsSinceLastAct(events, setAsideIn(events))
	return slices.DeleteFunc(waitedOn, func(wait *api.Event) bool {
		return slices.ContainsFunc(waits[wait.Name], func(e *api.Event) bool { return e != wait && !areSideBySide(e.Place.Branch, wait.Place.Branch) })
	})
}

// waitsSinceLastAct gives, by their names, the waits that no successful call, commit or start follows, but for compensations.
func waitsSinceLastAct(events []*api.Event, setAside map[string]bool) map[string][]*api.Event {
	var acted []string
	waits := map[string][]*api.Event{}
	for _, e := range events {
		follows := func(later string) bool { return !areSideBySide(e.Place.Branch, later) }
		if e.Failure == nil && mayAct(e) && !e.Compensating {
			acted = note(acted, e.Place.Branch)
		} else if e.Kind == api.StepKind_STEP_KIND_WAIT && !setAside[placeName(e.Place)] && !slices.ContainsFunc(acted, follows) {
			waits[e.Name] = append(waits[e.Name], e)
		}
	}
	return waits
}
