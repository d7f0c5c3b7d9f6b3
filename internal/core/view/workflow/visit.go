package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A swap that goes through the relay is two commits old when it arrives, and on a busy key it would
// lose every time. A large step would be logged twice. So a site can keep a step open, as a visit, and
// the worker then sends its attempts straight there, taking turns with everyone else. A visit begins
// when the worker has asked home for it, or when a relayed attempt loses a conflict on a key.
//
// For home the step is simply out. A visit ends with the first attempt that meets no conflict, when its worker
// closes it, or when its time is up, and that same entry sends the outcome home. Without a visit's row nothing is
// accepted, so no record has to outlive it to fence a late worker.

const (
	// visitMs is short, since the run can be neither claimed nor ended meanwhile.
	visitMs = 1500
	// But a visit must last for a few commits, and its request has taken about one to arrive. So one that a worker has asked for
	// lasts at least visitLags times as long as that, up to maxVisitMs.
	visitLags  = 4
	maxVisitMs = 4 * visitMs
)

func askedVisitMs(lagMs int64) int64 { return min(max(visitLags*lagMs, visitMs), maxVisitMs) }

func visitKey(tx *state.Tx, step *api.Step, slot uint32) state.Key {
	return tx.Key(Visits).Name(step.Hold.RunId).Name(step.Place.Branch).Uint(uint64(step.Place.Number)).In(slot)
}

func beginVisit(tx *state.Tx, request *pb.Request, slot uint32, forMs int64) {
	step, key := request.Step, visitKey(tx, request.Step, slot)
	visit, name := state.Borrow[pb.Visit](tx), state.Borrow[api.Step](tx)
	name.Hold, name.Place = step.Hold, step.Place
	*visit = pb.Visit{
		Step: name, Origin: tx.Origin, StartedBefore: request.StartedBefore, Repetition: tx.Repetition,
		Room: request.Room + uint32(eventBytes(step)), UntilMs: tx.After(forMs), Began: tx.Last(), Request: request.Number,
	}
	// After a recovery there can be a visit already, whose beginning home has lost or whose end the site has.
	earlier := state.Borrow[pb.Visit](tx)
	if tx.Load(key, earlier) {
		tx.Save(key, visit)
	} else {
		tx.Create(key, visit)
	}
	tx.Reschedule(state.Deadlines, key, earlier.UntilMs, visit.UntilMs)
}

// admits tells whether a visit, which is empty if there is none, takes a holder's attempts. One from before a recovery
// takes none: it may have ended in the lost entries, and the step may since have been done another way.
func admits(tx *state.Tx, visit *pb.Visit, hold *api.Hold) bool {
	return visit.UntilMs > tx.Now && visit.Step.Hold.Epoch == hold.Epoch && !tx.LeaptSince(visit.Began)
}

// attemptInVisit is an attempt at a step that is open here.
func attemptInVisit(tx *state.Tx, cmd *api.Command, execute Executor) (*api.StepOutcome, *api.Error) {
	step, key := cmd.Step, visitKey(tx, cmd.Step, cmd.Slot)
	visit, name := state.Borrow[pb.Visit](tx), state.Borrow[api.Step](tx)
	visit.Step, name.Hold, name.Place = name, state.Borrow[api.Hold](tx), state.Borrow[api.Place](tx)
	tx.LoadBriefly(key, visit)
	if !admits(tx, visit, step.Hold) {
		return nil, api.Errorf(api.Code_CODE_LEASE_LOST, "step %q of run %q is not open at its site", step.Name, step.Hold.RunId)
	}
	step.Place, tx.Origin = barePlace(tx, step.Place), visit.Origin
	if tx.Repetition = visit.Repetition; visit.Began < tx.LastLoss() {
		tx.Repetition = state.Either(tx.Repetition, &viewpb.Repetition{Losses: tx.LossAt(tx.LastLoss()), MayDiffer: true})
	}
	if step.CloseAt != "" {
		cutVisitShort(tx, key, execute)
		return new(api.StepOutcome), nil
	}
	var outcome *pb.Outcome
	if room := int(visit.Room) - eventBytes(step); room < 0 {
		// The attempt's size may come from a stale read, and then it is only a conflict.
		if _, err := execute(tx, api.EntryItem_KIND_EFFECTS, cmd.Conditions, nil); err.GetCode() == api.Code_CODE_CONFLICT {
			return nil, err
		}
		outcome = &pb.Outcome{Step: visit.Step, Request: visit.Request, Refusal: errFullAtSite(step), ExcessBytes: uint32(api.RecordBytes(cmd.Effects) - room)}
	} else {
		outcome = attemptRequest(tx, &pb.Request{
			Step: step, Number: visit.Request, Conditions: cmd.Conditions, Effects: cmd.Effects, Room: uint32(room), StartedBefore: visit.StartedBefore,
		}, execute)
	}
	if outcome.Refusal.GetCode() == api.Code_CODE_CONFLICT {
		return nil, outcome.Refusal
	}
	tx.Delete(key)
	tx.Reschedule(state.Deadlines, key, visit.UntilMs, 0)
	sendHome(tx, outcome, execute)
	return &api.StepOutcome{Event: outcome.Event}, nil
}

func visitDue(tx *state.Tx, key state.Key, at int64, execute Executor) {
	var visit pb.Visit
	if tx.Load(key, &visit) && visit.UntilMs == at {
		refuseVisit(tx, key, &visit, execute)
	}
}

// cutVisitShort ends a step's visit before its time, if it has one.
func cutVisitShort(tx *state.Tx, key state.Key, execute Executor) {
	var visit pb.Visit
	if tx.Load(key, &visit) {
		tx.Reschedule(state.Deadlines, key, visit.UntilMs, 0)
		refuseVisit(tx, key, &visit, execute)
	}
}

// refuseVisit ends a visit in which nothing was applied, so that the step is tried again.
func refuseVisit(tx *state.Tx, key state.Key, visit *pb.Visit, execute Executor) {
	tx.Delete(key)
	if tx.LeaptSince(visit.Began) {
		// The visit may have ended in entries that are lost. A second refusal would then close a later attempt, which may yet succeed.
		askForProbe(tx, visit)
		return
	}
	refusal := api.Errorf(api.Code_CODE_CONFLICT, "no attempt at the step's site succeeded in time")
	sendHome(tx, &pb.Outcome{Step: visit.Step, Request: visit.Request, Refusal: refusal}, execute)
}
