package workflow

import (
	"fmt"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	pb "keelson.dev/keelson/internal/view/workflow/workflowpb"
)

// A recovered partition has lost its last entries, and with them messages that it had taken or had yet
// to send. So after a recovery every partition rechecks whatever waits for a message:
//
//   - A run that waits for another's end follows it again, which is always answered.
//   - A probe follows each remote step to its site and back. Messages keep their order, so if the step is
//     still out when the probe returns, its outcome will never come.
//
// A site's effects and their outcome are one entry. So if only the site has lost entries, the step did
// not happen, and is tried again. If home has, it may have lost the outcome of a step that did, and the
// run is paused for an operator to look. journal/lost-majority.md says what cannot be known.

var recheckKey = state.Key{byte(Rechecks)}.Name("").In(state.WholePartition)

// rechecked are the tables that lead to every run which waits for a message. One with a step out can go
// from the first to the second, but not back.
var rechecked = []state.Table{HeldRuns, troubled, Children}

// NoteLostEntries notes that entries are lost.
func NoteLostEntries(tx *state.Tx) {
	var recheck pb.Recheck
	tx.Load(recheckKey, &recheck)
	recheck.LostEntries = true
	tx.Save(recheckKey, &recheck)
}

// BeginRecheck follows a recovery anywhere in the cluster.
func BeginRecheck(tx *state.Tx) {
	var recheck pb.Recheck
	tx.Load(recheckKey, &recheck)
	tx.Reschedule(state.Deadlines, recheckKey, recheck.ScheduledMs, tx.Now)
	recheck.From = state.Key{byte(rechecked[0])}
	recheck.ScheduledMs = tx.Now
	tx.Save(recheckKey, &recheck)
	if recheck.LostEntries {
		// Every hold ends at once, since workers may know more of their runs than is left. But a worker may start a
		// step's code for as long as it believes in its lease, so the runs are freed only when that runs out.
		tx.VoidLeases()
	}
}

// recheckDue looks at the next rows.
func recheckDue(tx *state.Tx, at int64) (rows int) {
	var recheck pb.Recheck
	tx.Load(recheckKey, &recheck)
	if recheck.ScheduledMs != at {
		return 1
	}
	from := state.Key(recheck.From)
	rows, recheck.From = tx.Batch(from, from[:1].End(), func(key state.Key) {
		tx.Namespace = key.Namespace()
		if key.Table() == Children {
			parts := key.Parts()
			id, childID, uid := parts.Name(), parts.Name(), parts.Name()
			load(tx, id).followAgain(childID, uid)
		} else {
			load(tx, indexedRunID(key)).probe(recheck.LostEntries)
		}
	})
	if recheck.From == nil {
		recheck.From = tableAfter(from.Table())
	}
	if recheck.From == nil {
		tx.Delete(recheckKey)
		return rows
	}
	recheck.ScheduledMs = tx.Now + 1 // behind the deadlines that are due
	tx.Reschedule(state.Deadlines, recheckKey, 0, recheck.ScheduledMs)
	tx.Save(recheckKey, &recheck)
	return rows
}

func tableAfter(table state.Table) state.Key {
	for i, next := range rechecked[1:] {
		if rechecked[i] == table {
			return state.Key{byte(next)}
		}
	}
	return nil
}

func (r *run) followAgain(id, uid string) {
	if child := r.child(id, uid); child != nil && child.End == nil {
		follower := r.asFollower(uid, child.Ticket)
		sendNotice(r.tx, noticeMessage(&pb.Notice{RunId: id, Follower: follower, Kind: &pb.Notice_Follow{Follow: true}}, nil))
	}
}

func (r *run) probe(doubtful bool) {
	if !r.hasRemoteStep() {
		return
	}
	for _, o := range r.Open {
		if o.Step.Remote {
			o.Probe, o.Doubtful = r.tx.Next(), o.Doubtful || doubtful
			step := &api.Step{Hold: &api.Hold{RunId: r.id}, Place: o.Step.Place}
			sendProbe(r.tx, o.Site, &pb.Probe{Step: step, Number: o.Probe, Site: o.Site})
		}
	}
	r.save()
}

func sendProbe(tx *state.Tx, slot uint32, probe *pb.Probe) {
	send(tx, slot, &pb.Message{Kind: &pb.Message_Probe{Probe: probe}})
}

// askForProbe has home find out for itself whether a step is still to have an outcome.
func askForProbe(tx *state.Tx, step *api.Step) {
	sendProbe(tx, api.NameSlot(tx.Namespace, step.Hold.RunId), &pb.Probe{Step: step})
}

// takeAskForProbe is for a visit that a recovered site has ended. If home was recovered too, a probe would pause the
// run, although the visit proves that the step has had no effects. So home then takes the visit's end as a refusal.
func takeAskForProbe(tx *state.Tx, step *api.Step, execute Executor) {
	var recheck pb.Recheck
	tx.Load(recheckKey, &recheck)
	if r := load(tx, step.Hold.RunId); recheck.LostEntries || r.openAt(step.Place).GetDoubtful() {
		takeOutcome(tx, visitRefusal(step), execute)
	} else {
		r.probe(false)
	}
}

// passProbe turns a probe around at the site, or ends its way at home.
func passProbe(tx *state.Tx, probe *pb.Probe, execute Executor) {
	id := probe.Step.Hold.RunId
	if probe.Number == 0 {
		takeAskForProbe(tx, probe.Step, execute)
		return
	}
	if probe.Returning {
		load(tx, id).giveUpOn(probe)
		return
	}
	// No outcome may come after the probe, so a visit ends here. The probe must return even then: the visit may be
	// that of another holder than the one which home knows, and home would not close the step for its outcome.
	cutVisitShort(tx, visitKey(tx, probe.Step, probe.Site), execute)
	probe.Returning = true
	sendProbe(tx, api.NameSlot(tx.Namespace, id), probe)
}

// giveUpOn closes a remote step whose probe has come back before any outcome.
func (r *run) giveUpOn(probe *pb.Probe) {
	o := r.openAt(probe.Step.Place)
	if !o.GetStep().GetRemote() || o.Probe != probe.Number {
		return
	}
	o.Step.Remote, o.ReservedBytes = false, 0
	o.Refusal = api.Errorf(api.Code_CODE_CONFLICT, "the step was lost when a partition was recovered")
	r.addNews()
	if o.Doubtful {
		r.pauseInDoubt(o.Step.Name, "may have")
	}
	r.save()
}

// takeStrayOutcome takes the outcome of a step that is not out: the entry that sent it was lost.
func (r *run) takeStrayOutcome(outcome *pb.Outcome) {
	if outcome.Event != nil && r.started() {
		r.pauseInDoubt(outcome.Event.Name, "has")
		r.save()
	}
}

func (r *run) pauseInDoubt(step, has string) {
	if !r.endDecided() {
		why := fmt.Sprintf("step %q %s had its effects, and the record of that was lost when a partition was recovered: "+
			"resume the run to do the step again, or terminate it", step, has)
		r.pause(failure(api.Failure_KIND_REFUSED, why))
	}
}
