package workflow

import (
	"strings"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	pb "keelson.dev/keelson/internal/core/view/workflow/workflowpb"
)

// A transaction under an idempotency key may be made again after a failure, so that cannot bind the key. Instead a row in Refusals
// says when the failed one was sent, for as long as an older request can come. A later one is a new decision, and is not refused.

// senderClockMs is how far two senders may disagree about the time. It also spares a request that comes promptly the read.
const senderClockMs = 100

// onceRefusalKey is for a transaction under an idempotency key, which it has read like any other. For the rest it is nil.
func onceRefusalKey(tx *state.Tx, cmd *api.Command) state.Key {
	for _, condition := range cmd.Conditions {
		if key := condition.GetKey().GetKey(); strings.HasPrefix(key, api.OncePrefix) {
			return tx.Key(Refusals).Name(key).Name("").Name("").Name("").In(api.NameSlot(tx.Namespace, key))
		}
	}
	return nil
}

// noteSendingTime does nothing without a row.
func noteSendingTime(tx *state.Tx, row state.Key, cmd *api.Command, code api.Code) {
	if row == nil {
		return
	}
	kept, untilMs := new(pb.OldSignalKey), tx.Now+api.RetryWindow.Milliseconds()
	tx.Load(row, kept)
	tx.Reschedule(state.Deadlines, row, kept.ScheduledMs, untilMs)
	noted := &pb.OldSignalKey{SinceMs: max(kept.SinceMs, min(cmd.Id.GetFirstSentMs(), tx.Now)), ScheduledMs: untilMs}
	if !tx.HasFormat(13) {
		noted.PayloadMark = fencedSession(kept, cmd, code)
	}
	tx.Save(row, noted)
}

// CheckNotOvertaken gives a conflict to a transaction whose later copy has failed, so that a sender who is still there makes it again.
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
	if !tx.HasFormat(13) {
		return checkSignalsNotOvertaken(tx, cmd, sentByMs)
	}
	return nil
}
