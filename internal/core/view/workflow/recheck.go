package workflow

import (
	"bytes"
	"fmt"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/queue"
	"keelson.dev/keelson/internal/core/view/relay"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A recovered partition has lost its last entries, and with them messages that it had taken or had yet
// to send. So after a recovery, or a vouch, every partition rechecks whatever waits for a message:
//
//   - A run that waits for another's end follows it again, which is always answered.
//   - A scope gives each of its members its order again, and so hears of those that are no longer there.
//   - Each child asks whether its parent's scope still has it: see adoption.go.
//   - A probe follows each remote step to its site and back. Messages keep their order, so if the step is
//     still out when the probe returns, its outcome will never come.
//
// A site's effects and their outcome are one entry. So if only the site has lost entries, the step did
// not happen, and is tried again. If home has, it may have lost the outcome of a step that did, and the
// run is paused for an operator to look. journal/design/lost-majority.md says what cannot be known.
//
// But the site may have answered before it lost its entries, and home or the worker may have acted on that:
//
//   - A recovered site skips each request that was sent before home knew of the recovery. If home had been told of a
//     refusal, it has since sent another attempt or recorded a failure, and the old request must not succeed as well.
//   - So it does with the next request for a place that it had refused. Its heir may be a deposed leader, in whose log the
//     refused request has succeeded. That outcome is then ahead of the skip, and home records it in place of another attempt.
//     If that next request is for another site, home first sends it to this one, to be skipped.
//   - The layout does not tell of a vouch, so a site that has had one skips each request that does not name it. Home learns the
//     name from a skip or a probe, which come behind any success that the vouch has brought back.
//   - If such a request, or a visit that the site still has, is that of a step which home has recorded as a success,
//     then its effects are lost, and the run is paused.
//   - So it is if the worker goes on from a step that was closed as lost. It was told of a success, and may have made a call
//     because of it, which the next attempt at the step might not lead to.

var recheckKey = state.Key{byte(Rechecks)}.Name("").In(state.WholePartition)

// rechecked are the tables that lead to every run which waits for a message. One with a step out can go
// from the first to the second, but not back. The last two have all that may hold permits.
var rechecked = []state.Table{HeldRuns, troubled, Children, Members, Listed, queue.Jobs}

// NoteLostEntries notes that entries are lost.
func NoteLostEntries(tx *state.Tx) {
	var recheck pb.Recheck
	tx.Load(recheckKey, &recheck)
	recheck.LostEntries = true
	tx.Save(recheckKey, &recheck)
	for range relay.Unsent(tx, 0) {
		tx.NoteInheritedMessages()
		break
	}
}

// BeginRecheck follows a recovery anywhere in the cluster.
func BeginRecheck(tx *state.Tx) {
	if restartRecheck(tx).LostEntries {
		// Every hold ends at once, since workers may know more of their runs than is left. But a worker may start a
		// step's code for as long as it believes in its lease, so the runs are freed only when that runs out.
		tx.VoidLeases()
		tx.NoteOwnRecovery()
	}
}

func restartRecheck(tx *state.Tx) *pb.Recheck {
	recheck := new(pb.Recheck)
	tx.Load(recheckKey, recheck)
	tx.Reschedule(state.Deadlines, recheckKey, recheck.ScheduledMs, tx.Now)
	recheck.From = state.Key{byte(rechecked[0])}
	recheck.ScheduledMs = tx.Now
	tx.Save(recheckKey, recheck)
	return recheck
}

// NoteVouch is for the first entry after a vouch. The layout does not tell of that as it does of a recovery, so a message has all partitions recheck.
func NoteVouch(tx *state.Tx) {
	if tx.Owns(api.DirectorySlot) {
		return
	}
	tx.NameVouch()
	NoteLostEntries(tx)
	BeginRecheck(tx)
	askToRecheck(tx, 0)
}

func askToRecheck(tx *state.Tx, slot uint32) {
	if slot < api.Slots {
		send(tx, slot, &pb.Message{Kind: &pb.Message_Recheck{Recheck: true}})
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
		switch key.Table() {
		case Children:
			parts := key.Parts()
			id, childID, uid := parts.Name(), parts.Name(), parts.Name()
			load(tx, id).followAgain(childID, uid)
		case Members:
			orderAgain(tx, key)
		case Listed:
			load(tx, indexedRunID(key)).reportIn()
		case queue.Jobs:
			queue.ReportPermits(tx, key)
		default:
			load(tx, indexedRunID(key)).probe(recheck.LostEntries)
		}
	})
	if recheck.From == nil {
		recheck.From = tableAfter(from.Table())
	}
	if next := state.Key(recheck.From); next == nil || !tx.HasFormat(12) && next.Table() == Listed || !tx.HasFormat(14) && next.Table() == queue.Jobs {
		tx.Delete(recheckKey)
		return rows
	}
	recheck.ScheduledMs = tx.Now + 1 // behind the deadlines that are due
	tx.Reschedule(state.Deadlines, recheckKey, 0, recheck.ScheduledMs)
	tx.Save(recheckKey, &recheck)
	return rows
}

// RecheckAfterRaise has the runs from before format 12 catch up with its rules, by the last part of a recheck.
func RecheckAfterRaise(tx *state.Tx, before state.Time) {
	if before.HasFormat(12) || !tx.HasFormat(12) || tx.Config().LayoutVersion == 0 || tx.Owns(api.DirectorySlot) {
		return
	}
	tx.Enter("")
	HaveRunsReport(tx)
}

// HaveRunsReport begins the last part of a recheck anew, unless one that is under way has yet to come to it.
func HaveRunsReport(tx *state.Tx) {
	recheck := new(pb.Recheck)
	if tx.Load(recheckKey, recheck) && (len(recheck.From) == 0 || !slices.Contains([]state.Table{Listed, queue.Jobs}, state.Key(recheck.From).Table())) {
		return
	}
	tx.Reschedule(state.Deadlines, recheckKey, recheck.ScheduledMs, tx.Now)
	recheck.From, recheck.ScheduledMs = state.Key{byte(Listed)}, tx.Now
	tx.Save(recheckKey, recheck)
}

// IsRechecking is true while runs or jobs may have permits that they have yet to report.
func IsRechecking(tx *state.Tx) bool {
	_, found := tx.Get(recheckKey)
	return found
}

// reportIn has the run ask for its place in its parent's scope, report its permits, and, if it is held, tell those who wait for it.
func (r *run) reportIn() {
	r.askForAdoption()
	tells := r.TellHeldAtMs != 0
	if r.planTellingHeld(); limit.Recount(r.tx, r.Permits) || !tells && r.TellHeldAtMs != 0 {
		r.save()
	} else {
		sendNotice(r.tx, r.outbox...)
	}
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
	switch child := r.child(id, uid); {
	case child == nil || child.End != nil:
	case r.ended():
		sendNotice(r.tx, r.unfollowMessage(id, child))
	default:
		notice := followNotice(id, child)
		notice.Follower = r.asFollower(uid, child.Ticket)
		sendNotice(r.tx, noticeMessage(notice, nil))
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
func askForProbe(tx *state.Tx, ended *pb.Visit) {
	sendProbe(tx, api.NameSlot(tx.Namespace, ended.Step.Hold.RunId), &pb.Probe{Step: ended.Step, Ended: ended})
}

// takeAskForProbe is for a visit that a recovered site has ended. If home was recovered too, a probe would pause the
// run, although the visit proves that the step has had no effects. So home then closes the step at once.
func takeAskForProbe(tx *state.Tx, ended *pb.Visit) {
	var recheck pb.Recheck
	tx.Load(recheckKey, &recheck)
	r, place := load(tx, ended.Step.Hold.RunId), ended.Step.Place
	// A success from after the visit's time is that of a later attempt.
	if event := r.successAt(place, ended.Origin); event != nil && event.TimeMs < ended.UntilMs {
		r.pauseOverLostEffects(event)
	} else if !recheck.LostEntries && !r.openAt(place).GetDoubtful() {
		r.probe(false)
	} else if o := r.remoteStepOf(ended.Step); o != nil {
		r.closeAsLost(o, false)
		r.save()
	}
}

// mustSkip tells whether the site may have answered a request in its lost entries, or may have a success of an earlier one on its way.
func mustSkip(tx *state.Tx, request *pb.Request) bool {
	return request.Skip || tx.RecoveredSince(request.Recovered) || tx.VouchedSince(request.Vouch) ||
		request.RefusedUnder != nil && tx.InheritedMessages() && tx.RecoveredSince(*request.RefusedUnder)
}

// skipRequest is the part of a recovered site that cannot know whether it has answered a request before.
func skipRequest(tx *state.Tx, request *pb.Request, execute Executor) {
	step := &api.Step{Hold: request.Step.Hold, Place: request.Step.Place}
	sendHome(tx, &pb.Outcome{Step: step, Skipped: request.Number, Origin: tx.Origin, Vouch: tx.OwnVouch()}, execute)
}

// takeSkip learns that a request has had no effects which the site still has.
func (r *run) takeSkip(skip *pb.Outcome) {
	r.tx.HearOfVouch(skip.Vouch)
	if o := r.remoteStepOf(skip.Step); o != nil && o.Request == skip.Skipped {
		r.closeAsLost(o, false)
		r.save()
	} else if i := slices.Index(r.OvertakenRequests, skip.Skipped); i >= 0 {
		r.OvertakenRequests = slices.Delete(r.OvertakenRequests, i, i+1)
		r.save()
	} else if event := r.successAt(skip.Step.Place, skip.Origin); event != nil {
		r.pauseOverLostEffects(event)
	}
}

// noteRefusal has further requests for an open step's place say how old the refused one is.
func (r *run) noteRefusal(o *pb.Open) {
	if r.refusalAt(o.Step.Place) < 0 {
		r.RefusedPlaces = append(r.RefusedPlaces, &pb.RefusedPlace{Place: o.Step.Place, Recovered: o.Recovered})
	}
	refused := r.RefusedPlaces[r.refusalAt(o.Step.Place)]
	if !slices.Contains(refused.Sites, o.Site) && len(refused.Sites) < maxRefusingSites {
		refused.Sites = append(refused.Sites, o.Site)
	}
}

// maxRefusingSites bounds a run's row, which may have a refusal in each of hundreds of branches.
const maxRefusingSites = 16

// formerSite gives another site than this one that has refused a request for a place, if there has been a recovery since.
func (r *run) formerSite(place *api.Place, site uint32) (former uint32, found bool) {
	if i := r.refusalAt(place); i >= 0 && r.RefusedPlaces[i].Recovered < r.tx.Config().Recovered {
		for _, former := range r.RefusedPlaces[i].Sites {
			if former != site {
				return former, true
			}
		}
	}
	return 0, false
}

// clearSite notes that no success can come any more from the site of an open step.
func (r *run) clearSite(o *pb.Open) {
	if i := r.refusalAt(o.Step.Place); i >= 0 {
		refused := r.RefusedPlaces[i]
		if refused.Sites = slices.DeleteFunc(refused.Sites, func(site uint32) bool { return site == o.Site }); len(refused.Sites) == 0 {
			r.forgetRefusal(o.Step.Place)
		}
	}
}

func (r *run) forgetRefusal(place *api.Place) {
	if i := r.refusalAt(place); i >= 0 {
		r.RefusedPlaces = slices.Delete(r.RefusedPlaces, i, i+1)
	}
}

func (r *run) refusalAt(place *api.Place) int {
	return slices.IndexFunc(r.RefusedPlaces, func(refused *pb.RefusedPlace) bool { return samePlace(refused.Place, place) })
}

// successAt gives the event of a step that has succeeded, or nil. The origin tells the step from those of other runs with this id.
func (r *run) successAt(place *api.Place, origin []byte) *api.Event {
	if bare, _ := state.CutNamed(origin); !bytes.HasPrefix(bare, r.Incarnation) {
		return nil
	}
	if event := r.eventAt(place); event != nil && event.Failure == nil {
		return event
	}
	return nil
}

// passProbe turns a probe around at the site, or ends its way at home.
func passProbe(tx *state.Tx, probe *pb.Probe, execute Executor) {
	id := probe.Step.Hold.RunId
	if probe.Number == 0 {
		takeAskForProbe(tx, probe.Ended)
		return
	}
	if probe.Returning {
		tx.HearOfVouch(probe.Vouch)
		load(tx, id).giveUpOn(probe)
		return
	}
	// No outcome may come after the probe, so a visit ends here. The probe must return even then: the visit may be
	// that of another holder than the one which home knows, and home would not close the step for its outcome.
	cutVisitShort(tx, visitKey(tx, probe.Step, probe.Site), execute)
	probe.Returning, probe.Vouch = true, tx.OwnVouch()
	sendProbe(tx, api.NameSlot(tx.Namespace, id), probe)
}

// giveUpOn closes a remote step whose probe has come back before any outcome.
func (r *run) giveUpOn(probe *pb.Probe) {
	o := r.openAt(probe.Step.Place)
	if !o.GetStep().GetRemote() || o.Probe != probe.Number {
		return
	}
	r.closeAsLost(o, o.Doubtful)
	r.save()
}

// closeAsLost frees the place of a remote step for another attempt. doubtful says that it may have had its effects all the same.
func (r *run) closeAsLost(o *pb.Open, doubtful bool) {
	r.clearSite(o) // What has closed the step came behind all that its site had for it.
	o.Step.Remote, o.ReservedBytes, o.LostUnder, o.LostAt = false, 0, r.Epoch, r.tx.Last()+1
	o.Refusal = api.Errorf(api.Code_CODE_CONFLICT, "the step was lost when a partition was recovered")
	r.addNews()
	// If the worker has finished the run, the end was only waiting for this step, and is taken back.
	finished := r.Ending != nil && r.Ending.Status != api.RunStatus_RUN_STATUS_TERMINATED
	if finished {
		r.Ending, r.Wanted = nil, true
	}
	if finished && r.Successor != nil {
		r.terminate(whyReplaced, 0)
	} else if doubtful {
		r.pauseInDoubt(o.Step.Name, "may have")
	} else if finished {
		r.pausePastLostStep(o)
	}
}

// lostStep gives a step that was closed as lost under the present holder, has not been tried since, and matches. It is nil if there is none.
func (r *run) lostStep(matches func(*pb.Open) bool) *pb.Open {
	for _, o := range r.Open {
		if o.LostUnder == r.Epoch && matches(o) {
			return o
		}
	}
	return nil
}

// pauseIfPastLostStep looks at a place that the holder has come to. After a pause the caller answers that the step is too early,
// since a refusal would undo the pause. The worker finds itself fenced when it sends the step again.
func (r *run) pauseIfPastLostStep(place *api.Place) (paused bool) {
	o := r.lostStep(func(o *pb.Open) bool { return r.mayFollow(place, o) })
	if o != nil {
		r.pausePastLostStep(o)
		r.save()
	}
	return o != nil
}

func (r *run) pausePastLostStep(o *pb.Open) {
	r.pauseOverRecovery("the run went on from a success that was lost when a partition was recovered: step %q has had no effects, "+
		"but a call after it may have been made: resume the run to do the step again, or terminate it", o.Step.Name)
}

func (r *run) pauseOverLostEffects(event *api.Event) {
	r.pauseOverRecovery("step %q is recorded, but its effects were lost when a partition was recovered: "+
		"resume the run to go on without them, or terminate it", event.Name)
	r.save()
}

// takeStrayOutcome takes the outcome of a step that is not out: the entry that sent it was lost, or a recovery has brought back an earlier attempt.
func (r *run) takeStrayOutcome(outcome *pb.Outcome) {
	if outcome.Event == nil || !r.started() {
		return
	}
	if r.eventAt(outcome.Step.Place) != nil {
		r.pauseOverRecovery("step %q is recorded, but a recovery has brought back the effects of an attempt that may not be the recorded one: "+
			"resume the run to go on past the step, or terminate it", outcome.Event.Name)
	} else {
		r.pauseInDoubt(outcome.Event.Name, "has")
	}
	r.save()
}

func (r *run) pauseInDoubt(step, has string) {
	r.pauseOverRecovery("step %q %s had its effects, and the record of that was lost when a partition was recovered: "+
		"resume the run to do the step again, or terminate it", step, has)
}

func (r *run) pauseOverRecovery(format string, args ...any) {
	if !r.endDecided() {
		r.pause(overEffectsInDoubt, failure(api.Failure_KIND_REFUSED, fmt.Sprintf(format, args...)))
	}
}
