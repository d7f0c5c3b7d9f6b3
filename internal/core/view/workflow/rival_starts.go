package workflow

import (
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A run's keys come from whatever has started it. If a request with a key and anything else name one run id, nothing tells which has
// come first in a lost history. So a run that a repeat starts under a given id makes no call before the release, by which all
// repeats have come. If its id has had such rivals by then, its keys may be new.
//
// A row has the uid that the first keyed repeat for an id would give its run. After a second it is empty, for a job that is still to start the run.

// contestedMs is how long such a job may wait.
const contestedMs = 365 * 24 * 60 * 60 * 1000

func repeatedStartRow(tx *state.Tx, id string) state.Key {
	sum := hash(nil, id) // An erased run's id does not stay.
	return tx.Key(RepeatedStarts).Uint(binary.BigEndian.Uint64(sum)).In(api.NameSlot(tx.Namespace, id))
}

// noteRepeatedStart is for a keyed request's effect that may start a run from tx.Origin, and that a lost history may have had.
func noteRepeatedStart(tx *state.Tx, id string) {
	row, uid := repeatedStartRow(tx, id), uidFor(tx.Origin, id)
	first, found := tx.Get(row)
	firstUID := string(first)
	if !found {
		tx.Put(row, []byte(uid))
		tx.Reschedule(state.Chores, row, 0, tx.Aged(tx.Settings().GetIdempotencyRetentionMs()))
	} else if firstUID != "" && firstUID != uid {
		tx.Put(row, nil)
	}
	if r := load(tx, id); r.mayHaveHadRival() || r.uid() == firstUID {
		r.meetRival(uid)
	}
}

// noteLateStart is for a job or a message that has found its id taken.
func (r *run) noteLateStart(origin []byte, repetition *viewpb.Repetition) {
	if repetition == nil || !r.tx.HasFormat(14) {
		return
	}
	if first, _ := r.tx.Get(repeatedStartRow(r.tx, r.id)); string(first) == r.uid() {
		r.meetRival(uidFor(origin, r.id))
	}
}

// meetRival is given the uid that the id's run may have had in a lost history.
func (r *run) meetRival(uid string) {
	if r.uid() != uid && !r.endDecided() && (r.StartedAgain || r.OutlivedLoss || r.beganInTail()) { // or it has had that pause
		r.KeysMayBeNew = true
		r.save()
	}
}

// hasRival is for a run that a repeat has just started.
func (r *run) hasRival() bool {
	first, found := r.tx.Get(repeatedStartRow(r.tx, r.id))
	return found && string(first) != r.uid()
}

func repeatedStartDue(tx *state.Tx, row state.Key) {
	first, _ := tx.Get(row)
	if tx.MaySendAgain() || len(first) == 0 && tx.Now < tx.LastLossMs()+contestedMs {
		tx.Reschedule(state.Chores, row, 0, tx.Aged(max(tx.Settings().GetIdempotencyRetentionMs(), keyCopiesCheckMs)))
	} else {
		tx.Delete(row)
	}
}
