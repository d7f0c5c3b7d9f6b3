package workflow

import (
	"bytes"
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// A run's keys come from the request that has started it. If requests with different keys name one run id, nothing tells which has
// come first in a lost history. So a run that a repeat starts makes no call before the release, by which all repeats have come.
// If its id has had two by then, its keys may be new.
//
// A row has the uid that the first repeat for an id would give its run. After a second it is empty, for a job that is still to start the run.

// contestedMs is how long such a job may wait.
const contestedMs = 365 * 24 * 60 * 60 * 1000

func repeatedStartRow(tx *state.Tx, id string) state.Key {
	sum := hash(nil, id) // An erased run's id does not stay.
	return tx.Key(RepeatedStarts).Uint(binary.BigEndian.Uint64(sum)).In(api.NameSlot(tx.Namespace, id))
}

// noteRepeatedStart is for an effect that may start a run from tx.Origin, and that a lost history may have had.
func noteRepeatedStart(tx *state.Tx, id string) {
	row, uid := repeatedStartRow(tx, id), uidFor(tx.Origin, id)
	first, found := tx.Get(row)
	if !found {
		tx.Put(row, []byte(uid))
		tx.Reschedule(state.Chores, row, 0, tx.Aged(tx.Settings().GetIdempotencyRetentionMs()))
		return
	}
	if len(first) == 0 || bytes.Equal(first, []byte(uid)) {
		return
	}
	if r := load(tx, id); r.uid() == string(first) && !r.endDecided() && (r.StartedAgain || r.OutlivedLoss) { // or it has had that pause
		r.KeysMayBeNew = true
		r.save()
	}
	tx.Put(row, nil)
}

func isContested(tx *state.Tx, id string) bool {
	first, found := tx.Get(repeatedStartRow(tx, id))
	return found && len(first) == 0
}

func repeatedStartDue(tx *state.Tx, row state.Key) {
	first, _ := tx.Get(row)
	if tx.MaySendAgain() || len(first) == 0 && tx.Now < tx.LastLossMs()+contestedMs {
		tx.Reschedule(state.Chores, row, 0, tx.Aged(max(tx.Settings().GetIdempotencyRetentionMs(), keyCopiesCheckMs)))
	} else {
		tx.Delete(row)
	}
}
