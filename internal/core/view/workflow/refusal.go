package workflow

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A sender whose repeat of a keyed signal or of an update is refused takes that for the fate of its first copy too. But that copy
// may still be on its way, and the id may get a run meanwhile. So a refusal binds its key, or says that it does not.
//
// RUN_ENDED binds: a row in BoundKeys refuses every copy, for the retention of idempotency keys. Only a start overrules it, since no
// copy of the refused request has one. The other refusals ask the sender to try again later, so they say that the outcome is unknown.
// journal/design/refusals-and-keys.md has the alternatives.

func isKeyed(s *api.Signal) bool { return s.GetKey() != "" || s.GetUpdateId() != "" }

func signalRow(tx *state.Tx, table state.Table, s *api.Signal) state.Key {
	return tx.Key(table).Name(s.RunId).Name(s.Name).Name(s.Key).Name(s.UpdateId).In(api.NameSlot(tx.Namespace, s.RunId))
}

// BindingKey is that of the row which would bind a signal's key. It is nil if none can.
func BindingKey(tx *state.Tx, s *api.Signal) state.Key {
	if !tx.HasFormat(13) || !isKeyed(s) {
		return nil
	}
	return signalRow(tx, BoundKeys, s)
}

// checkUnbound refuses a copy of a signal or an update that has got RUN_ENDED.
func checkUnbound(tx *state.Tx, s *api.Signal) *api.Error {
	row := BindingKey(tx, s)
	if row == nil {
		return nil
	}
	if s.UpdateId != "" {
		if err := loadUpdate(tx, s.RunId, s.Name, s.UpdateId).checkNotAbandoned(s); err != nil {
			return err
		}
	}
	if _, bound := tx.Get(row); !bound || s.Start != nil {
		return nil
	}
	what, key := "signal", "key"
	if s.UpdateId != "" {
		what, key = "update", "id"
	}
	return api.Errorf(api.Code_CODE_RUN_ENDED, "run %q has ended without reading the %s %q, and that holds for every copy with the %s %q: "+
		"to reach a later run, send it with a start or with another %[4]s", s.RunId, what, s.Name, key, s.Key+s.UpdateId)
}

// unbind is for a signal that has been accepted with a start. Its copies are duplicates from now on, and must not be called unread.
func unbind(tx *state.Tx, s *api.Signal) {
	if row, kept := BindingKey(tx, s), new(pb.OldSignalKey); row != nil && tx.Load(row, kept) {
		tx.Delete(row)
		tx.Reschedule(state.Chores, row, kept.ScheduledMs, 0)
	}
}

// bindRefusal is for effects whose failure has been undone. It tells whether they failed over a keyed signal, and the key is still free.
func bindRefusal(tx *state.Tx, why *api.Error) (unbound bool) {
	s := tx.RefusedSignal
	if why == nil || why != tx.SignalsRefusal || !tx.HasFormat(13) || !isKeyed(s) {
		return false
	}
	if why.Code != api.Code_CODE_RUN_ENDED {
		return why.Code != api.Code_CODE_IDEMPOTENCY_MISMATCH // The first request holds the key.
	}
	row := BindingKey(tx, s)
	if _, bound := tx.Get(row); !bound {
		kept := &pb.OldSignalKey{SinceMs: tx.Aging(), ScheduledMs: tx.Aged(tx.Settings().IdempotencyRetentionMs)}
		tx.Save(row, kept)
		tx.Reschedule(state.Chores, row, 0, kept.ScheduledMs)
	}
	return false
}

// NoteRefusal is for a command whose failure has been undone, and completes the error. That is nil for a command that only confirms
// the reads behind its sender's own failure.
func NoteRefusal(tx *state.Tx, cmd *api.Command, why *api.Error) {
	// A step has no copies, and an idempotency key keeps the refusal for its own.
	if bindRefusal(tx, why) && cmd.Step == nil && cmd.IdempotencyKey == "" {
		why.OutcomeUnknown, why.KeyUnbound = true, true
	}
	if tx.HasFormat(12) && cmd.Step == nil && why.GetCode() != api.Code_CODE_CONFLICT {
		noteSendingTime(tx, onceRefusalKey(tx, cmd), cmd, why.GetCode())
		if !tx.HasFormat(13) {
			noteSignalsSendingTimes(tx, cmd, why.GetCode())
		}
	}
}
