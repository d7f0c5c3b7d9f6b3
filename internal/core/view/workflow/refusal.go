package workflow

import (
	"bytes"
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A sender whose repeat of a keyed signal or of an update finds no live run takes that for the fate of its first copy too. But that
// copy may still be on its way, and the id may get a run meanwhile. So a row in Refusals says when the repeat was sent, for as long
// as an older request can come. A later one is a new decision, and is not refused.
// A signal that has come before its run is often sent again by another, whose clock may be slow. So that refusal binds only its own session.

// senderClockMs is how far two senders may disagree about the time. It also spares a request that comes promptly the read.
const senderClockMs = 100

// refusalKey is nil for an effect that cannot be repeated.
func refusalKey(tx *state.Tx, s *api.Signal) state.Key {
	if s.GetKey() == "" && s.GetUpdateId() == "" || s.Start != nil {
		return nil
	}
	return tx.Key(Refusals).Name(s.RunId).Name(s.Name).Name(s.Key).Name(s.UpdateId).In(api.NameSlot(tx.Namespace, s.RunId))
}

// onceRefusalKey is for a transaction under an idempotency key, which it has read like any other. For the rest it is nil.
func onceRefusalKey(tx *state.Tx, cmd *api.Command) state.Key {
	for _, condition := range cmd.Conditions {
		if key := condition.GetKey().GetKey(); strings.HasPrefix(key, api.OncePrefix) {
			return tx.Key(Refusals).Name(key).Name("").Name("").Name("").In(api.NameSlot(tx.Namespace, key))
		}
	}
	return nil
}

// NoteRefusal is for a command whose failure has been undone. why is nil for one that only confirms the reads behind its sender's own failure.
func NoteRefusal(tx *state.Tx, cmd *api.Command, why *api.Error) {
	code := why.GetCode()
	if !tx.HasFormat(12) || cmd.Step != nil || code == api.Code_CODE_CONFLICT {
		return
	}
	windowMs := api.RetryWindow.Milliseconds()
	note := func(row state.Key) {
		if row != nil {
			kept := new(pb.OldSignalKey)
			tx.Load(row, kept)
			tx.Reschedule(state.Deadlines, row, kept.ScheduledMs, tx.Now+windowMs)
			var session []byte // The row holds for all senders without one.
			if cmd.Id.GetFirstSentMs() < kept.SinceMs {
				session = kept.PayloadMark
			} else if code == api.Code_CODE_NOT_FOUND && (kept.ScheduledMs == 0 || len(kept.PayloadMark) > 0) {
				session = cmd.Id.GetSession()
			}
			tx.Save(row, &pb.OldSignalKey{
				SinceMs: max(kept.SinceMs, min(cmd.Id.GetFirstSentMs(), tx.Now)), ScheduledMs: tx.Now + windowMs, PayloadMark: session,
			})
		}
	}
	note(onceRefusalKey(tx, cmd))
	if code == api.Code_CODE_RUN_ENDED || code == api.Code_CODE_NOT_FOUND {
		for _, effect := range cmd.Effects {
			note(refusalKey(tx, effect.GetSignal()))
		}
	}
}

// CheckNotOvertaken refuses a command with a signal whose later copy has been refused, unless a third has been accepted since.
// Such a transaction gets a conflict, so that a sender who is still there makes it again.
func CheckNotOvertaken(tx *state.Tx, cmd *api.Command) *api.Error {
	sentByMs := cmd.Id.GetFirstSentMs() + senderClockMs
	if !tx.HasFormat(12) || cmd.Id == nil || sentByMs >= tx.Now {
		return nil
	}
	if row := onceRefusalKey(tx, cmd); row != nil && len(cmd.Effects) > 0 {
		if refused := new(pb.OldSignalKey); tx.Load(row, refused) && sentByMs < refused.SinceMs {
			return api.Errorf(api.Code_CODE_CONFLICT, "a later transaction under the same idempotency key has failed, and its sender was told so")
		}
	}
	for _, effect := range cmd.Effects {
		s := effect.GetSignal()
		row := refusalKey(tx, s)
		if row == nil {
			continue
		}
		refused := new(pb.OldSignalKey)
		if !tx.Load(row, refused) || sentByMs >= refused.SinceMs || len(refused.PayloadMark) > 0 && !bytes.Equal(refused.PayloadMark, cmd.Id.Session) {
			continue
		}
		if duplicate, err := load(tx, s.RunId).judgeRepeat(s); !duplicate && err == nil {
			return api.Errorf(api.Code_CODE_RUN_ENDED, "a later copy of %q has found no live run %q, and its sender was told so: "+
				"send it again if it is meant for a new run", s.Name, s.RunId)
		}
	}
	return nil
}
