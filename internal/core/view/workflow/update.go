package workflow

import (
	"bytes"
	"fmt"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/invariant"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// An update is a signal with a place for its answer, which is a row in Updates. Until that row has a final outcome, the update
// lies in exactly one mailbox: among the unread signals, or after a wait has taken it in Run.taken_updates. Every mailbox is
// closed in the end, and draining it gives each update its outcome. So no caller is left waiting, however the run ends.
//
// The row belongs to the run's id, like the keys of signals. It outlasts a continue-as-new and the run itself.
// journal/design/select-and-updates.md has the alternatives.

// update is a row in Updates while one operation works on it. Its Outcome is nil if there is no row.
type update struct {
	pb.Update
	tx    *state.Tx
	key   state.Key
	topic state.Topic
}

// UpdateKey is that of the row which a new update is looked up in.
func UpdateKey(tx *state.Tx, runID, name, id string) state.Key {
	return tx.Key(Updates).Name(runID).Name(name).Name(id).In(api.NameSlot(tx.Namespace, runID))
}

func loadUpdate(tx *state.Tx, runID, name, id string) *update {
	u := &update{tx: tx, key: UpdateKey(tx, runID, name, id), topic: state.TopicOf(Updates, tx.Namespace, runID+"\x00"+id)}
	tx.Load(u.key, &u.Update)
	return u
}

// counts tells whether another update with this one's name and id is a repeat of one that may have had an effect.
func (u *update) counts() bool {
	return u.Outcome != nil && (u.Outcome.Error == nil || u.Outcome.Error.OutcomeUnknown)
}

// judgeRepeat tells whether a signal or an update is a duplicate.
func (r *run) judgeRepeat(s *api.Signal) (duplicate bool, _ *api.Error) {
	if s.UpdateId == "" {
		return r.judgeKey(s)
	}
	u := loadUpdate(r.tx, r.id, s.Name, s.UpdateId)
	// A later run may have other code, so a copy of an input that did not decode could apply there. A mended input is no copy.
	if r.tx.HasFormat(13) && u.Outcome.GetError().GetCode() == api.Code_CODE_INVALID {
		return u.hasPayloadOf(s), nil
	}
	// If only one of the two has been through a codec, they cannot be compared, and the id decides.
	differByCodec := r.tx.HasFormat(12) && (len(u.PayloadDigest) == 0) != (len(s.PayloadDigest) == 0)
	if u.counts() && !differByCodec && !u.hasPayloadOf(s) {
		return false, api.Errorf(api.Code_CODE_IDEMPOTENCY_MISMATCH, "run %q has had the update %q with the id %q and another payload: %s",
			r.id, s.Name, s.UpdateId, u.mismatchAdvice())
	}
	return u.counts(), nil
}

func (u *update) hasPayloadOf(s *api.Signal) bool {
	return sameDigest(u.PayloadDigest, s.PayloadDigest) || bytes.Equal(u.PayloadHash, hash(s.Payload, "")) ||
		bytes.Equal(u.PayloadHash, hash(valueOf(u.tx, s.Payload), ""))
}

// checkNotAbandoned refuses a copy of an update whose run has ended without reading it. One that adds a start is no copy.
func (u *update) checkNotAbandoned(s *api.Signal) *api.Error {
	if why := u.Outcome.GetError(); why.GetCode() == api.Code_CODE_RUN_ENDED && !why.OutcomeUnknown && (s.Start == nil || u.WithStart) {
		return api.Errorf(why.Code, "%s, and that holds for every copy with the id %q: to reach a later run, send it with another id", why.Message, s.UpdateId)
	}
	return nil
}

// acceptUpdate makes the place for an answer.
func (r *run) acceptUpdate(s *api.Signal) {
	u := loadUpdate(r.tx, r.id, s.Name, s.UpdateId)
	r.tx.Reschedule(state.Chores, u.key, u.ScheduledMs, 0)
	r.tx.Save(u.key, &pb.Update{
		Outcome:     &api.UpdateOutcome{Status: api.UpdateOutcome_STATUS_UNREAD},
		PayloadHash: hash(valueOf(r.tx, s.Payload), ""), PayloadDigest: s.PayloadDigest, WithStart: s.Start != nil && r.tx.HasFormat(13),
	})
}

// takeUpdate is for an update that has just ended a wait.
func (r *run) takeUpdate(name, id string) {
	tx, number := r.tx, r.tx.Next()
	if r.TakenUpdates == nil {
		r.TakenUpdates = &pb.Mailbox{Number: number, Keys: new(pb.Tape)}
	}
	r.TakenUpdates.Unread++
	r.TakenUpdates.Updates++
	tx.Create(signalKey(tx, r.TakenUpdates.Number, name, number, r.slot), &pb.Arrival{UpdateId: id})
	u := loadUpdate(tx, r.id, name, id)
	invariant.Assert(u.Outcome.GetStatus() == api.UpdateOutcome_STATUS_UNREAD, "an update is taken once")
	u.Outcome.Status, u.Mailbox, u.Number = api.UpdateOutcome_STATUS_TAKEN, r.TakenUpdates.Number, number
	tx.Save(u.key, &u.Update)
}

// answerUpdates applies the answers among a step's sent effects.
func (r *run) answerUpdates(sent []*api.Effect) {
	for _, effect := range sent {
		if answer := effect.GetAnswerUpdate(); answer != nil {
			outcome := &api.UpdateOutcome{Status: api.UpdateOutcome_STATUS_ANSWERED, Result: answer.Result, Failure: answer.Failure}
			if answer.Failure != nil {
				outcome.Status = api.UpdateOutcome_STATUS_REJECTED
			}
			r.settleUpdate(answer.Name, answer.UpdateId, outcome)
		}
	}
}

// settleUpdate does nothing unless the run has taken the update and not answered it. So a fork answers none that it has copied.
// Code can still answer one that a race's loser has given back.
func (r *run) settleUpdate(name, id string, outcome *api.UpdateOutcome) {
	switch u := loadUpdate(r.tx, r.id, name, id); {
	case u.liesIn(r.TakenUpdates):
		r.removeSignal(unreadSignal{&pb.Arrival{UpdateId: id}, r.TakenUpdates, name, u.Number})
		u.conclude(outcome)
	case u.liesIn(r.Signals):
		r.removeSignal(r.loadSignal(r.Signals, name, u.Number))
		u.conclude(outcome)
	case u.liesIn(r.SignalsWithStart):
		r.removeSignal(r.loadSignal(r.SignalsWithStart, name, u.Number))
		u.conclude(outcome)
	}
}

func (u *update) liesIn(m *pb.Mailbox) bool { return m != nil && u.Mailbox == m.Number }

// untakeUpdate undoes takeUpdate, unless the update has been answered. The caller gives it to a wait or a mailbox.
func (r *run) untakeUpdate(name, id string) (undone bool) {
	u := loadUpdate(r.tx, r.id, name, id)
	if !u.liesIn(r.TakenUpdates) {
		return false
	}
	r.removeSignal(unreadSignal{&pb.Arrival{UpdateId: id}, r.TakenUpdates, name, u.Number})
	u.Outcome.Status, u.Mailbox, u.Number = api.UpdateOutcome_STATUS_UNREAD, 0, 0
	r.tx.Save(u.key, &u.Update)
	return true
}

// noteGivenBack says where an update lies that has just gone back among the unread signals.
func (r *run) noteGivenBack(s *api.Signal, m *pb.Mailbox, number uint64) {
	if s.UpdateId != "" {
		u := loadUpdate(r.tx, r.id, s.Name, s.UpdateId)
		u.Mailbox, u.Number = m.Number, number
		r.tx.Save(u.key, &u.Update)
	}
}

// retakeUpdates is for a mailbox that is about to be closed. A step that is still out may answer an update that was given back.
func (r *run) retakeUpdates() {
	if !r.tx.HasFormat(12) || r.Signals.GetUpdates() == 0 || !r.hasRemoteStep() {
		return
	}
	for _, e := range r.events() {
		if r.tx.Spend(eventWork); e.UpdateId == "" {
			continue
		}
		if u := loadUpdate(r.tx, r.id, signalOf(e), e.UpdateId); u.liesIn(r.Signals) {
			r.removeSignal(r.loadSignal(r.Signals, signalOf(e), u.Number))
			r.takeUpdate(signalOf(e), e.UpdateId)
		}
	}
}

func unanswered(why *api.Error) *api.UpdateOutcome {
	return &api.UpdateOutcome{Status: api.UpdateOutcome_STATUS_UNANSWERED, Error: why}
}

// abandonUpdate gives its outcome to an update in a closed mailbox.
func abandonUpdate(tx *state.Tx, closed *pb.ClosedMailbox, name, id string) {
	u, how := loadUpdate(tx, closed.RunId, name, id), "continued as new"
	if closed.Status.Ended() {
		how = "ended as " + statusName(closed.Status)
	}
	why := api.Errorf(api.Code_CODE_RUN_ENDED, "run %q %s without reading the update %q", closed.RunId, how, name)
	if u.Mailbox != 0 { // The code has seen it, even if a race's loser has given it back.
		why.Message, why.OutcomeUnknown = fmt.Sprintf("run %q took the update %q, and %s without answering it", closed.RunId, name, how), true
	}
	u.conclude(unanswered(why))
}

func (u *update) conclude(outcome *api.UpdateOutcome) {
	invariant.Assert(u.Outcome != nil && !u.Outcome.IsFinal(), "an update that was accepted gets one outcome")
	u.Outcome, u.Mailbox, u.Number, u.SinceMs = outcome, 0, 0, u.tx.Aging()
	u.keepUntil(u.tx.Aged(u.tx.Settings().IdempotencyRetentionMs))
	u.tx.Wake(u.topic)
}

func (u *update) keepUntil(at int64) {
	u.ScheduledMs = at
	u.tx.Save(u.key, &u.Update)
	u.tx.Reschedule(state.Chores, u.key, 0, at)
}

func expireUpdate(tx *state.Tx, row state.Key) {
	u := &update{tx: tx, key: row}
	tx.Load(row, &u.Update)
	if until := tx.KeptUntil(u.SinceMs, tx.KeyRetention(u.SinceMs)); until != 0 {
		u.keepUntil(until)
	} else {
		tx.Delete(row)
	}
}

// AwaitUpdate answers with what has become of an update. Until that is final, it also gives the topic to wait on.
func AwaitUpdate(tx *state.Tx, q *api.AwaitUpdate) (*api.UpdateOutcome, state.Topic, *api.Error) {
	u := loadUpdate(tx, q.RunId, q.Name, q.UpdateId)
	if u.Outcome == nil {
		return nil, 0, api.Errorf(api.Code_CODE_NOT_FOUND, "run %q has no update %q with the id %q: it was not sent, "+
			"or the retention of idempotency keys is over", q.RunId, q.Name, q.UpdateId)
	}
	if u.Outcome.UpdateId = q.UpdateId; u.Outcome.IsFinal() {
		return u.Outcome, 0, nil
	}
	return u.Outcome, u.topic, nil
}
