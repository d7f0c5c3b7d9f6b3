package workflow

import (
	"bytes"
	"slices"
	"strings"

	"keelson.dev/keelson/api"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A race is a parallel step whose branches each end with a WIN step. The first of those in the log wins. From then until the join,
// the other branches are treated as all of a canceled run is: their waits and further steps fail, the children that they have started
// are canceled, and their compensations wait for those. journal/design/select-and-updates.md has the alternatives.

var lostRace = failure(api.Failure_KIND_CANCELED, "another branch has won the race")

// win handles a WIN step.
func (r *run) win(step *api.Step) *api.Event {
	event, winner := newEvent(r.tx, step), &pb.Winner{Branch: step.Place.Branch, Compensating: step.Compensating}
	if slices.ContainsFunc(r.Winners, func(w *pb.Winner) bool { return racePrefix(w) == racePrefix(winner) }) {
		event.Result, event.Failure = nil, lostRace
		r.record(event)
		return event
	}
	r.record(event)
	r.fireTimers()
	r.Winners = append(r.Winners, winner)
	r.endCanceledSteps()
	if s := r.scope(); s != nil {
		s.addLoser(winner.Branch) // for the sweep
		r.outbox = append(r.outbox, s.orders(&pb.MoreOrders{
			Order: api.Failure_KIND_CANCELED, From: s.members(), End: r.tx.Next(), Winner: winner, Incarnation: r.Incarnation,
		})...)
	}
	return event
}

// settleRace is for a join that is about to be recorded. Only now have the losers done their compensations.
func (r *run) settleRace(join *api.Place) {
	prefix := innerPrefix(join)
	i := slices.IndexFunc(r.Winners, func(w *pb.Winner) bool { return racePrefix(w) == prefix })
	if i < 0 {
		return
	}
	winner := r.Winners[i]
	events := slices.DeleteFunc(r.eventsWithin(prefix), func(e *api.Event) bool { return !hasBeaten(winner, e.Place.Branch) })
	r.tx.Spend(len(events) * eventWork)
	isStart := func(e *api.Event) bool { return e.Kind == api.StepKind_STEP_KIND_CHILD && e.Failure == nil }
	r.HasRacedChildren = r.HasRacedChildren || slices.ContainsFunc(events, isStart)
	if slices.ContainsFunc(events, isSignalOrUpdate) {
		r.giveBackSignals(events)
	}
}

// racePrefix begins the names of all branches in a winner's race, and of all within them.
func racePrefix(w *pb.Winner) string {
	outer := strings.LastIndexByte(w.Branch[:len(w.Branch)-1], '/') + 1
	return w.Branch[:outer+strings.IndexByte(w.Branch[outer:], '.')+1]
}

func hasBeaten(w *pb.Winner, branch string) bool {
	return strings.HasPrefix(branch, racePrefix(w)) && !strings.HasPrefix(branch, w.Branch)
}

// stops tells whether a winner cancels a step or a child of a branch. It spares a loser's compensations, unless the
// whole race is part of one. Its losers then leave theirs to the branch around it.
func stops(w *pb.Winner, branch string, compensating bool) bool {
	return hasBeaten(w, branch) && (!compensating || w.Compensating)
}

// cancelOf gives the failure of a branch's steps if the run is canceled or the branch has lost, and otherwise nil.
func (r *run) cancelOf(branch string, compensating bool) *api.Failure {
	if r.Cancel != nil && !compensating {
		return r.Cancel
	}
	for _, w := range r.Winners {
		if stops(w, branch, compensating) {
			return lostRace
		}
	}
	return nil
}

// undoesOnlyItself tells whether a branch's compensations are those of a loser, and so say nothing of the rest of the run.
func undoesOnlyItself(winners []*pb.Winner, branch string) bool {
	return slices.ContainsFunc(winners, func(w *pb.Winner) bool { return !w.Compensating && hasBeaten(w, branch) })
}

// undoesRun tells whether some events have a compensation that is not a loser's.
func undoesRun(events []*api.Event) bool { return firstOwnCompensation(events) < len(events) }

// firstOwnCompensation gives the index of the first of those, or else the number of events.
func firstOwnCompensation(events []*api.Event) int {
	var winners []*pb.Winner
	for i, e := range events {
		switch winners = withoutJoined(winners, e.Place); {
		case e.Compensating && !undoesOnlyItself(winners, e.Place.Branch):
			return i
		case e.Kind == api.StepKind_STEP_KIND_WIN && e.Failure == nil:
			winners = append(winners, &pb.Winner{Branch: e.Place.Branch, Compensating: e.Compensating})
		}
	}
	return len(events)
}

// endRaces is for an event that is being recorded. An operator who has ended a loser's wait for its children has not meant the run's own.
func (r *run) endRaces(event *api.Event) {
	decided := len(r.Winners)
	if r.Winners = withoutJoined(r.Winners, event.Place); len(r.Winners) < decided && !event.Compensating {
		r.StoppedWaiting = false
	}
}

// withoutJoined drops the winners of the races that an event at a place has ended.
func withoutJoined(winners []*pb.Winner, place *api.Place) []*pb.Winner {
	winners = slices.DeleteFunc(winners, func(w *pb.Winner) bool { return strings.HasPrefix(w.Branch, innerPrefix(place)) })
	if len(winners) == 0 {
		return nil
	}
	return winners
}

// isLoser tells whether the order of a race is for a member.
func isLoser(member *pb.Member, order *pb.MoreOrders) bool {
	return bytes.Equal(member.Incarnation, order.Incarnation) && stops(order.Winner, member.Branch, member.Compensating)
}
