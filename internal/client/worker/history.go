package worker

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
)

// history is an activation's recorded and open steps, sorted by branch.
type history struct {
	main     track
	branches map[string]*track
	// unmatched counts the steps that the code has not yet got past.
	unmatched int
}

// track is one branch's part of a history. It is used only by that branch's goroutine.
type track struct {
	// events are those not yet matched, by number.
	events []*api.Event
	open   *api.OpenStep
}

func (h *history) load(activation *api.Activation) {
	// Up to its first parallel step, a history is the main line, in order.
	events, plain := activation.History, 0
	for plain < len(events) && events[plain].Place.GetBranch() == "" && events[plain].Place.GetNumber() == uint32(plain) {
		plain++
	}
	h.main.events, h.unmatched = events[:plain:plain], len(events)
	for _, event := range events[plain:] {
		t := h.add(event.Place.GetBranch())
		t.events = append(t.events, event)
	}
	for _, open := range activation.OpenSteps {
		h.add(open.Place.GetBranch()).open = open
		h.unmatched++
	}
	h.main.sort()
	for _, t := range h.branches {
		t.sort()
	}
}

func (h *history) add(branch string) *track {
	if branch == "" {
		return &h.main
	}
	if h.branches == nil {
		h.branches = map[string]*track{}
	}
	if h.branches[branch] == nil {
		h.branches[branch] = new(track)
	}
	return h.branches[branch]
}

// track gives a branch's steps, which may be none.
func (h *history) track(branch string) *track {
	if t := h.branches[branch]; t != nil {
		return t
	}
	return new(track)
}

// firstUnmatched describes a step that the code has passed by. No branch may be running.
func (h *history) firstUnmatched() string {
	for _, branch := range slices.Sorted(maps.Keys(h.branches)) {
		if next := h.branches[branch].describeNext(); next != "" {
			return next
		}
	}
	return h.main.describeNext()
}

func (t *track) sort() {
	slices.SortFunc(t.events, func(a, b *api.Event) int { return int(a.Place.GetNumber()) - int(b.Place.GetNumber()) })
}

// recorded is what events and open steps have in common.
type recorded interface {
	GetPlace() *api.Place
	GetName() string
	GetKind() api.StepKind
	GetCompensating() bool
}

// next is the first step that has not been matched, or nil.
func (t *track) next() recorded {
	switch {
	case len(t.events) > 0:
		return t.events[0]
	case t.open != nil:
		return t.open
	}
	return nil
}

func (t *track) describeNext() string {
	next := t.next()
	if next == nil {
		return ""
	}
	return fmt.Sprintf("step %s: history has %s", PlaceName(next.GetPlace()), identity{next.GetKind(), next.GetName()})
}

// identity is what must be the same in the code and in the history.
type identity struct {
	kind api.StepKind
	name string
}

func (i identity) String() string {
	return fmt.Sprintf("%s %q", KindName(i.kind), i.name)
}

// KindName is a step's kind as people see it, such as "commit".
func KindName(kind api.StepKind) string {
	if kind < 0 || int(kind) >= len(kindNames) {
		return ""
	}
	return kindNames[kind]
}

var kindNames = func() []string {
	names := make([]string, slices.Max(slices.Collect(maps.Keys(api.StepKind_name)))+1)
	names[api.StepKind_STEP_KIND_UNSPECIFIED] = "take"
	for number, name := range api.StepKind_name {
		if kind := api.StepKind(number); kind != api.StepKind_STEP_KIND_UNSPECIFIED {
			names[kind] = strings.ToLower(strings.TrimPrefix(name, "STEP_KIND_"))
		}
	}
	return names
}()

// PlaceName is a place as people see it, such as "2" or "4.1/0".
func PlaceName(place *api.Place) string {
	return place.GetBranch() + decimal(place.GetNumber())
}

// fetchResults completes the events whose results are kept apart from the history. grow takes the memory for each.
func (r *run) fetchResults(grow func(bytes int) bool) {
	for _, event := range r.History {
		if event.ResultApart == 0 {
			continue
		}
		question := &api.Query_AwaitStep{AwaitStep: &api.AwaitStep{Hold: r.Hold, Place: event.Place}}
		reply, err := r.worker.Driver.Ask(r.ctx, &api.Query{Namespace: r.worker.Namespace, Kind: question})
		whole := reply.GetStep().GetEvent()
		if err != nil || whole == nil || !grow(whole.SizeVT()) {
			r.leave(r.handBack())
		}
		event.Result, event.Failure, event.ResultApart = whole.GetResult(), whole.GetFailure(), 0
	}
}
