package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A swap that goes through the relay is two commits old when it arrives, and on a busy key it would
// lose every time. So after a conflict on a key the site keeps the step open, as a visit, and the
// worker sends its next attempts straight there, taking turns with everyone else.
//
// For home the step is simply still out. A visit ends with the attempt that applies, or when its time
// is up, and that same entry sends the outcome home. Without a visit's row nothing is accepted, so
// no record has to outlive it to fence a late worker.

// visitMs is short, since the run can be neither claimed nor ended meanwhile.
const visitMs = 1500

func visitKey(tx *state.Tx, step *api.Step, slot uint32) state.Key {
	return tx.Key(Visits).Name(step.Hold.RunId).Name(step.Place.Branch).Uint(uint64(step.Place.Number)).In(slot)
}

// beginVisit reports whether a refused request is one to keep open.
func beginVisit(tx *state.Tx, request *pb.Request, refused *pb.Outcome) bool {
	current := refused.Refusal.Current
	if refused.Refusal.Code != api.Code_CODE_CONFLICT || current == nil || len(request.Conditions) == 0 {
		return false
	}
	key := visitKey(tx, request.Step, api.NameSlot(tx.Namespace, current.Key))
	visit := &pb.Visit{
		Step: refused.Step, Origin: tx.Origin, Room: request.Room + uint32(eventBytes(request.Step)), UntilMs: tx.After(visitMs),
	}
	tx.Create(key, visit)
	tx.Reschedule(state.Deadlines, key, 0, visit.UntilMs)
	return true
}

// revisit is one more attempt at a step that is open here. The caller undoes a failure.
func revisit(tx *state.Tx, cmd *api.Command, execute Executor) *api.Error {
	step, key := cmd.Step, visitKey(tx, cmd.Step, cmd.Slot)
	var visit pb.Visit
	if !tx.Load(key, &visit) || visit.Step.Hold.Epoch != step.Hold.Epoch || visit.UntilMs <= tx.Now {
		return api.Errorf(api.Code_CODE_LEASE_LOST, "step %q of run %q is not open at its site", step.Name, step.Hold.RunId)
	}
	room := int(visit.Room) - eventBytes(step)
	if room < 0 {
		return errHistoryFull(step)
	}
	step.Place, step.AtSite, tx.Origin = plain(tx, step.Place), false, visit.Origin
	records, err := applyAtSite(tx, &pb.Request{Step: step, Conditions: cmd.Conditions, Effects: cmd.Effects, Room: uint32(room)}, execute)
	if err != nil {
		return err
	}
	tx.Delete(key)
	tx.Reschedule(state.Deadlines, key, visit.UntilMs, 0)
	sendHome(tx, &pb.Outcome{Step: step, Records: records}, execute)
	return nil
}

func visitDue(tx *state.Tx, key state.Key, at int64, execute Executor) {
	var visit pb.Visit
	if tx.Load(key, &visit) && visit.UntilMs == at {
		tx.Delete(key)
		refusal := api.Errorf(api.Code_CODE_CONFLICT, "no attempt at the step's site succeeded in time")
		sendHome(tx, &pb.Outcome{Step: visit.Step, Refusal: refusal}, execute)
	}
}
