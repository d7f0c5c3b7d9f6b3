package limit

import (
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A partition that is recovered after losing its majority may have lost asks, grants and returns.
// So every partition then repeats the asks that it has open, and a gate that is asked counts afresh.
// A second grant is turned down like any that is no longer wanted.
// Runs report the permits that they still have, and a gate keeps the room of its earlier ones for as long as such reports can come: see roll_call.go.

func askKey(tx *state.Tx, asker *viewpb.Asker) state.Key {
	return tx.Key(asks).Uint(asker.Ask).In(asker.Slot)
}

func sendAsk(tx *state.Tx, ask *viewpb.LimitMessage_Ask) {
	ask.Recovered = lossMark(tx)
	send(tx, gateSlot(tx, ask.Scope), &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Ask_{Ask: ask}})
}

// AskAgain follows a recovery anywhere in the cluster.
func AskAgain(tx *state.Tx) {
	scheduleReminders(tx, lossMark(tx), state.Key{byte(asks)})
	if tx.HasFormat(12) {
		scheduleReminders(tx, lossMark(tx), state.Key{byte(Gates)})
	}
}

// Recount has the gates count the permits that are from before the last loss, and tells whether it has changed any.
func Recount(tx *state.Tx, permits []*viewpb.Permit) (changed bool) {
	for _, p := range permits {
		if p.Ask == 0 && p.Recovered < lossMark(tx) {
			p.Recovered, changed = lossMark(tx), true
			send(tx, gateSlot(tx, p.Scope), &viewpb.LimitMessage{Kind: &viewpb.LimitMessage_Kept{Kept: p}})
		}
	}
	return changed
}

func scheduleReminders(tx *state.Tx, recovered uint64, from state.Key) {
	row := tx.BareKey(Reminders).Name("").Uint(recovered).Bytes(from...).In(state.WholePartition)
	if !tx.HasFormat(14) || !tx.HasDeadline(row, tx.Now) { // A roll call begins walks for the same loss.
		tx.Reschedule(state.Deadlines, row, 0, tx.Now)
	}
}

// remind repeats the next asks, whatever their namespaces, has the next gates count afresh,
// or tells the next slots how many messages they were sent.
func remind(tx *state.Tx, row state.Key) (rows int) {
	parts := row.Parts()
	recovered := parts.Uint()
	rows, next := tx.Batch(state.Key(parts), state.Key(parts[:1]).End(), func(key state.Key) {
		if key.Table() == sent {
			probe(tx, key)
			return
		}
		if key.Table() == Gates {
			tx.Namespace = key.Namespace()
			g := gateAt(tx, key)
			g.catchUp(recovered)
			g.save()
			return
		}
		ask := new(viewpb.LimitMessage_Ask)
		tx.Load(key, ask)
		if ask.Recovered < recovered {
			tx.Namespace = key.Namespace()
			sendAsk(tx, ask)
		}
	})
	if next != nil {
		scheduleReminders(tx, recovered, next)
	}
	return rows
}

// An ask that has met a bug, or whose grant has, may well meet it again. So the pause before it is repeated is long, and doubles.
const (
	firstRetryMs      = 5 * 60_000
	maxRetryDoublings = 8
)

// RetryAt is when to repeat a message that has just failed, and had failed so many times before.
func RetryAt(tx *state.Tx, failures uint32) int64 {
	return tx.After(firstRetryMs << min(failures, maxRetryDoublings))
}

// retryLater counts a failure in the ask, and has it sent again from a slot of this partition.
func retryLater(tx *state.Tx, ask *viewpb.LimitMessage_Ask, slot uint32) {
	at := RetryAt(tx, ask.Failures)
	ask.Failures++
	tx.Reschedule(state.Deadlines, tx.Key(Retries).Bytes(tx.Encode(ask)...).In(slot), 0, at)
}

func retry(tx *state.Tx, row state.Key) (rows int) {
	ask := new(viewpb.LimitMessage_Ask)
	state.Decode(row.Parts(), ask)
	sendAsk(tx, ask)
	return 1
}
