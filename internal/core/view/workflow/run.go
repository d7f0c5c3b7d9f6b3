package workflow

import (
	"cmp"
	"slices"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/limit"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// maxActivationBytes keeps every claim within one message. A history stays within its limit and its reserve, which
// leaves room here for the input and the open steps. The check against it is only a last defence.
const maxActivationBytes = api.MaxHistoryBytes + api.ReserveHistoryBytes + api.MaxValueBytes + api.MaxValueBytes/2

// run is one operation's draft of a run: load, change, save.
//
// Operations change only the row. From it, save derives all the rest: whether the run ends now,
// its permits, whether it is ready, its time on an agenda, its rows in the indexes, and whom to wake. Messages
// go out after the row is written, since one for this partition is handled at once, and may load
// this run again.
type run struct {
	draft
	tx     *state.Tx
	id     string
	slot   uint32
	object *state.Object[runObject]
	key    state.Key
	was    indexState
	outbox []*pb.Message
	// predecessor is set if the run has no row yet, and waits in that one's.
	predecessor *run
	// lastApart is the outcome of a wait that this operation has last stored apart.
	lastApart *pb.Arrival
	// handedBack is set between the end of a stand-in and its save.
	handedBack *handedBack
	// isSending leaves the run's end to the next save, since its parent must wait for what it is about to send.
	isSending bool
}

// indexState is what rows other than its own say about a run. save compares it before and after, and writes the difference.
type indexState struct {
	stored, started, troubled bool
	agenda                    state.Table
	byListing                 bool     // its row in the list stands on the agenda in place of its own
	flow                      flowName // among the deadlines
	lease, news               uint64
	columns                   state.Columns
	lane                      string
	terms                     string // see tags.go
}

// live is true from a run's start to its end.
func (s *indexState) live() bool { return s.columns != 0 }

// borrowRun gives an empty run, which cannot be saved.
func borrowRun(tx *state.Tx, id string) *run {
	r := state.Borrow[run](tx)
	r.tx, r.id, r.slot = tx, id, api.NameSlot(tx.Namespace, id)
	r.prepare()
	return r
}

// load gives an empty run if there is no row.
func load(tx *state.Tx, id string) *run {
	return state.Borrow[run](tx).draw(tx, id, runs.Get(tx, tx.ID(id)))
}

// reload is load for a caller that goes through many runs, and is done with this one and all that it points to.
func (r *run) reload(tx *state.Tx, id string) *run { return r.redraw(tx, id, runs.Get(tx, tx.ID(id))) }

func (r *run) redraw(tx *state.Tx, id string, object *state.Object[runObject]) *run {
	if r.tx != nil {
		*r = run{}
	}
	return r.draw(tx, id, object)
}

// draw makes a zero run a draft of an object.
func (r *run) draw(tx *state.Tx, id string, object *state.Object[runObject]) *run {
	r.tx, r.id, r.object, r.key = tx, id, object, object.Key()
	r.slot = r.key.Slot()
	if r.prepare(); object.Exists() {
		object.Value.open(&r.draft)
		if r.was = object.Value.indexed; !r.was.stored {
			r.readIndexState(&r.was)
		} else if invariant.Costly {
			var read indexState
			r.readIndexState(&read)
			invariant.Assert(read == r.was, "a run's object remembers the index state that its row would give")
		}
	}
	return r
}

func loadStarted(tx *state.Tx, id string) (*run, *api.Error) {
	r := load(tx, id)
	if !r.started() {
		return nil, errNoRun(id)
	}
	return r, nil
}

func errNoRun(id string) *api.Error {
	return api.Errorf(api.Code_CODE_NOT_FOUND, "there is no run %q: it has not started, or its retention is over", id)
}

func (r *run) started() bool { return r.Workflow != "" }

func (r *run) ended() bool { return r.EndedAtMs != 0 }

// endDecided tells whether the run has ended, or is only waiting for a remote step to do so.
func (r *run) endDecided() bool { return r.Ending.GetStatus().Ended() }

func (r *run) hasRemoteStep() bool {
	return slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Remote })
}

func (r *run) claimable() bool { return r.needsWorker() && (r.Roomless || !limit.Asking(r.Permits)) }

func (r *run) needsWorker() bool { return r.WakeAtMs == 0 && r.wantsWorker() }

// wantsWorker is needsWorker but for a delay or a back-off.
func (r *run) wantsWorker() bool {
	return r.Wanted && r.Lease == 0 && !r.Paused && !r.AwaitsChildren && !r.AwaitsAdoption && r.Ending == nil && !r.hasRemoteStep()
}

// failing tells whether the run is blocked, repeating a step that has failed, in an overdue call, or suspected of crashing its workers.
func (r *run) failing() bool {
	return r.Losses.GetCrashes() > 0 || r.Blocks > 0 ||
		slices.ContainsFunc(r.Open, func(o *pb.Open) bool { return o.Step.Attempts > 0 || o.Step.Overdue })
}

func (r *run) status() api.RunStatus {
	switch {
	case r.ended():
		return r.Ending.Status
	case r.Paused && !r.hasRemoteStep():
		return api.RunStatus_RUN_STATUS_PAUSED
	case r.Lease != 0 && !r.stays():
		return api.RunStatus_RUN_STATUS_RUNNING
	case r.claimable():
		return api.RunStatus_RUN_STATUS_READY
	}
	return api.RunStatus_RUN_STATUS_WAITING
}

func (r *run) activationBytes() int {
	size := len(r.id) + len(r.Workflow) + r.Trace.SizeVT() + tapeSize(r.Input) + tapeSize(r.History)
	for _, o := range r.Open {
		size += o.Step.SizeVT()
	}
	return size
}

// addNews notes that something has happened which the run's code must see.
func (r *run) addNews() {
	r.News++
	r.Wanted = true
}

// release ends the hold, if there is one.
func (r *run) release(wanted bool) {
	if r.tx.HasFormat(13) && r.hasCallUnderWay() {
		r.noteStrayCalls()
	}
	r.Lease, r.Epoch, r.Revoked, r.Wanted = 0, 0, false, wanted
	r.Roomless = false
	r.endProbation()
}

// readIndexState fills a zero one. It may look at nothing but the row.
func (r *run) readIndexState(s *indexState) {
	s.stored, s.started, s.agenda = true, r.started(), state.Deadlines
	listed := r.listed()
	s.lease, s.news, s.columns = r.Lease, r.News, listed.columns()
	s.lane, s.flow = r.lane(), r.flowName()
	if listed.Tags != "" {
		s.terms = listed.terms()
	}
	failing := s.columns&(1<<failingColumn) != 0
	endsBadly := r.Ending.GetStatus() > api.RunStatus_RUN_STATUS_COMPLETED || r.OwedCompensation != 0
	// A run with a step out must be in HeldRuns or here, so that a recheck finds it.
	s.troubled = r.Paused || failing || endsBadly || r.Lease == 0 && r.hasRemoteStep()
	if r.ExpiresAtMs != 0 {
		s.agenda = state.Chores
		s.byListing = r.ended() && !s.troubled && r.Tags == "" && r.FirstChildTicket == 0 && r.Scope == 0 &&
			r.Input.Number == 0 && r.History.Number == 0 && r.Overflow == nil && r.SignalKeys.Number == 0 && r.StartMarks.GetNumber() == 0
	}
}

func (r *run) save() {
	if r.predecessor != nil {
		r.keepInPredecessor()
		r.predecessor.save()
		return
	}
	if r.key == nil {
		panic("workflow: only the latest run of an id can be saved")
	}
	// The successor that begins with this end may have been terminated already.
	for r.Ending != nil && !r.ended() && !r.hasRemoteStep() && !r.isSending {
		r.conclude()
	}
	if r.Paused && r.was.columns&(1<<api.RunStatus_RUN_STATUS_PAUSED) == 0 {
		r.endPauseIfReleased()
	}
	invariant.Assert(r.Paused || len(r.Pauses) == 0, "a run is paused for as long as it has a reason to be")
	if r.claimable() && r.activationBytes() > maxActivationBytes {
		r.pause(asPrecaution, failure(api.Failure_KIND_REFUSED, "the history has grown too large to replay: "+
			"fork the run from an earlier step, or terminate it"))
	}
	r.settlePermits()
	r.planTellingHeld()
	var now indexState
	r.readIndexState(&now)
	r.reindex(&now)
	r.reschedule(&now, r.nextDue())
	r.requeue(now.lane)
	if invariant.Costly {
		r.check()
	}
	r.object.Edit()
	sum := r.object.Value.keep(r.tx, &r.Run)
	r.object.Value.keepIndexState(&now)
	r.object.SaveSummed(sum)

	if r.was.lease != 0 && now.lease != r.was.lease {
		noteLeft(r.tx, r.was.lease)
	}
	if r.was.lease != 0 && (now.lease != r.was.lease || now.news != r.was.news) {
		r.tx.Wake(stepTopic(r.tx.Namespace, r.id))
	}
	if back := r.handedBack; back != nil {
		r.handedBack = nil
		back.deliver(r.tx)
	}
	if len(r.outbox) > 0 {
		sendNotice(r.tx, r.outbox...)
	}
}

// unlist makes room in the indexes for another run of the id.
func (r *run) unlist() {
	r.reindex(new(indexState))
	r.was.started, r.was.troubled, r.was.columns, r.was.terms = false, false, 0, ""
}

func (r *run) reindex(now *indexState) {
	if listed := r.listed(); listed != r {
		listed.was, r = r.was, listed
	}
	r.tx.Count(Runs, r.Workflow, r.was.columns, now.columns)
	r.updateCohort(r.was.live(), now.live())
	if now.started && !now.live() && !r.was.started && r.tx.HasFormat(12) { // It has ended as it began.
		r.updateCohort(false, true)
		r.updateCohort(true, false)
	}
	r.relist(Listed, r.was.started, now.started)
	r.relist(troubled, r.was.troubled, now.troubled)
	r.markTimelines(now)
	if r.was.terms != now.terms {
		r.retag(r.was.terms, now.terms)
	}
}

func (r *run) relist(table state.Table, was, is bool) {
	switch {
	case is && !was:
		r.tx.Insert(r.listing(table), []byte(r.Workflow))
	case was && !is:
		r.tx.Delete(r.listing(table))
	}
}

func (r *run) listing(table state.Table) state.Key { return r.listingIn(r.tx.Key(table)) }

func (r *run) listingIn(list state.Key) state.Key {
	return newestFirst(list, r.CreatedAtMs).Name(r.id).In(r.slot)
}

// indexedRunID reads the key of a row in HeldRuns, Listed or troubled, which has a number and then the id.
func indexedRunID(key state.Key) string {
	parts := key.Parts()
	parts.Uint()
	return parts.Name()
}

// dueRunID reads the last part of a due row's key, and is valid as long as that.
func dueRunID(last state.Parts) string { return asText(last[:len(last)-1]) }

// nextDue is the earliest of the run's times, or 0. So a run is on an agenda once, however many timers it has.
func (r *run) nextDue() int64 {
	due := max(r.ExpiresAtMs, r.WakeAtMs, r.ProbeAtMs)
	if r.TellHeldAtMs != 0 && (due == 0 || r.TellHeldAtMs < due) {
		due = r.TellHeldAtMs
	}
	for _, o := range r.Open {
		if at := cmp.Or(o.UndecidedUntilMs, o.Step.WakeAtMs); at != 0 && !isHeldBack(o) && !awaitsRoom(o.Step) && (due == 0 || at < due) {
			due = at
		}
	}
	return due
}

func (r *run) reschedule(now *indexState, at int64) {
	if r.was.stored && (r.was.agenda != now.agenda || r.was.byListing != now.byListing || r.was.flow != now.flow) {
		r.moveOnAgenda(&r.was, 0)
	}
	r.moveOnAgenda(now, at)
}

func (r *run) moveOnAgenda(s *indexState, to int64) {
	switch {
	case r.ScheduledMs == to:
	case s.agenda == state.Deadlines:
		r.tx.RescheduleIn(s.flow.in(r.tx), r.key, r.ScheduledMs, to)
	default:
		r.tx.Reschedule(s.agenda, r.dueRow(s), r.ScheduledMs, to)
	}
	r.ScheduledMs = to
}

func (r *run) dueRow(s *indexState) state.Key {
	if s.byListing {
		return r.listing(Listed)
	}
	return r.key
}

func (r *run) due(at int64) (rows int) {
	if r.ScheduledMs != at {
		return 1
	}
	if r.ExpiresAtMs != 0 {
		return r.expire()
	}
	r.ScheduledMs = 0
	if r.ProbeAtMs != 0 {
		r.ProbeAtMs = 0
		r.probe(false)
		return 1
	}
	r.tellHeld()
	waited := !r.claimable()
	r.fireTimers()
	if waited && r.claimable() {
		r.FromBacklog = r.tx.HasLateFlows() && r.tx.IsLate(r.was.flow.in(r.tx))
	}
	r.save()
	return 1
}

func (r *run) beginRetention() {
	r.KeptSinceMs, r.ExpiresAtMs = r.tx.Aging(), r.tx.Aged(r.tx.Settings().RunRetentionMs)
}

// keptUntil gives 0 if a run whose chore has come may go. It may not if the retention has been raised, while it is in a scope,
// or while it may still act. One that a fork stands in for goes with that fork.
func (r *run) keptUntil() int64 {
	const lookAgainMs = 60_000
	last := r.standIn()
	if last.started() && !last.ended() {
		return r.tx.Aged(lookAgainMs)
	}
	until := r.tx.KeptUntil(last.KeptSinceMs, r.tx.RunRetention(last.KeptSinceMs))
	if until == 0 && (last.membership() != nil || r.tx.HasFormat(14) && r.mayStillAct()) {
		return r.tx.Aged(lookAgainMs)
	}
	return until
}

// expire removes a run whose chore has come, or puts that off.
func (r *run) expire() (rows int) {
	until := r.keptUntil()
	if until == 0 {
		return r.remove()
	}
	r.ScheduledMs, r.ExpiresAtMs = 0, until
	r.save()
	return 1
}

// remove deletes all that is left of a run that has ended, or that never started.
func (r *run) remove() (rows int) {
	r.reindex(new(indexState))
	r.object.Delete()
	r.closeMailbox(&r.Signals)
	rows = 1 + r.eraseTape(r.Input) + r.eraseHistory() + r.eraseTape(r.SignalKeys) + r.forgetChildren()
	sendNotice(r.tx, r.outbox...)
	return rows
}

// expireListed is expire for the usual run, which has left only its own row and that in the list. The
// key of the one gives that of the other, which spares a read from disk unless the retention has been raised.
func expireListed(tx *state.Tx, listing state.Key, at int64) (rows int) {
	if tx.MayBeEarlyRemoval(at) {
		return load(tx, indexedRunID(listing)).expire()
	}
	runs.Discard(tx, tx.ID(dueRunID(listing.Parts()[8:])))
	tx.Delete(listing)
	return 1
}

func failure(kind api.Failure_Kind, message string) *api.Failure {
	return &api.Failure{Kind: kind, Message: message}
}
