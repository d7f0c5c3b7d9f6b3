package workflow

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A wait is a list of sources and a timer. One with a single signal or child has it in fields of its own, which the usual run
// keeps without an allocation. The functions here hide that difference.

func awaitsSignal(step *api.OpenStep, name string) bool {
	return step.Signal == name || slices.ContainsFunc(step.Sources, func(s *api.Source) bool { return s.Signal == name })
}

func awaitsAnySignal(step *api.OpenStep) bool {
	return step.Signal != "" || slices.ContainsFunc(step.Sources, func(s *api.Source) bool { return s.Signal != "" })
}

func awaitedChildren(step *api.OpenStep) (children []*api.Source) {
	if step.ChildRunId != "" {
		children = append(children, &api.Source{ChildRunId: step.ChildRunId, ChildUid: step.ChildUid})
	}
	for _, source := range step.Sources {
		if source.ChildRunId != "" {
			children = append(children, source)
		}
	}
	return children
}

func awaitsChild(step *api.OpenStep, id, uid string) bool {
	return slices.ContainsFunc(awaitedChildren(step), func(s *api.Source) bool { return s.ChildRunId == id && s.ChildUid == uid })
}

// firstSignal finds the oldest unread signal that a wait is for. Its Arrival is nil if there is none.
func (r *run) firstSignal(step *api.OpenStep) unreadSignal {
	first := r.olderSignal(step.Signal, unreadSignal{})
	for _, source := range step.Sources {
		first = r.olderSignal(source.Signal, first)
	}
	if first.mailbox == nil {
		return first
	}
	return r.loadSignal(first.mailbox, first.name, first.number)
}

// arrivedEnd is a child's end that has come.
type arrivedEnd struct {
	*pb.Arrival
	source *api.Source
	number uint64
}

// firstEnd finds the oldest end that a wait is for. Its Arrival is nil if there is none.
func (r *run) firstEnd(step *api.OpenStep) (first arrivedEnd) {
	var end *pb.Tape
	for _, source := range awaitedChildren(step) {
		if child := r.child(source.ChildRunId, source.ChildUid); child.GetEnd() != nil && (end == nil || child.EndNumber < first.number) {
			end, first.source, first.number = child.End, source, child.EndNumber
		}
	}
	if end != nil {
		first.Arrival = new(pb.Arrival)
		state.Decode(r.readTape(end), first.Arrival)
	}
	return first
}

// firstArrival gives whichever came first of all that a wait is for. At most one of the two has an Arrival.
func (r *run) firstArrival(step *api.OpenStep) (unreadSignal, arrivedEnd) {
	signal, end := r.firstSignal(step), r.firstEnd(step)
	if signal.Arrival == nil || end.Arrival == nil {
		return signal, end
	}
	if cmp.Or(cmp.Compare(signal.TimeMs, end.TimeMs), cmp.Compare(signal.number, end.number)) < 0 {
		return signal, arrivedEnd{}
	}
	return unreadSignal{}, end
}

// checkSources keeps the open waits within an activation.
func (r *run) checkSources(step *api.Step) *api.Error {
	if len(step.Wait.GetSources()) == 0 {
		return nil
	}
	size := step.Wait.SizeVT()
	for _, o := range r.Open {
		size += (&api.Wait{Sources: o.Step.Sources}).SizeVT()
	}
	if size > api.MaxOpenSourceBytes {
		return api.Errorf(api.Code_CODE_TOO_LARGE, "with step %q, the open waits of run %q would name signals and children in %d bytes, "+
			"and the limit is %d: wait for fewer at a time", step.Name, r.id, size, api.MaxOpenSourceBytes)
	}
	return nil
}
