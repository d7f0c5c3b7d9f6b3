package workflow

import (
	"encoding/binary"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
	"keelson.dev/keelson/internal/core/view/viewpb"
)

// A run's keys come from whatever has started it. If two origins name one run id, nothing tells which has come first in a lost history.
// So a run that a repeat starts under a given id makes no call before the release, by which all repeats have come. And the keys of
// a run whose start is in doubt may be new once another origin, that the lost history may have had, has named its id.
// Every start goes through noteStarter for that, whether it creates a run, finds one or is refused.
//
// A row has the uid that the first such origin for an id would give its run. After a second it is empty, for a job that is still to start the run.

// ContestedMs is how long such a job may wait.
const ContestedMs = 365 * 24 * 60 * 60 * 1000

func repeatedStartRow(tx *state.Tx, id string) state.Key {
	sum := hash(nil, id) // An erased run's id does not stay.
	return tx.Key(RepeatedStarts).Uint(binary.BigEndian.Uint64(sum)).In(api.NameSlot(tx.Namespace, id))
}

// mayHaveBeenLost tells whether a start may have come first here in a lost history. The steps of a released run stop counting when
// requests do, since that run may live for ever.
func mayHaveBeenLost(tx *state.Tx, start *viewpb.Repetition) bool {
	return start != nil && tx.LastLoss() != 0 && (start.StartsSinceRelease == 0 || tx.MaySendAgain())
}

// noteStarter comes before a start is judged. It saves the run if it changes that.
func (r *run) noteStarter(origin []byte, repetition *viewpb.Repetition) {
	isRepeat, isLive := mayHaveBeenLost(r.tx, repetition), r.started() && !r.endDecided()
	if !r.tx.HasFormat(14) || !isRepeat && (!isLive || r.KeysByChance) {
		return
	}
	uid, first := uidFor(origin, r.id), ""
	if isRepeat {
		first = keepRepeatedStart(r.tx, r.id, uid)
	}
	if !isLive || uid == r.uid() {
		return
	}
	mayBeNew := isRepeat && (r.StartedAgain || r.beganInTail() || r.OutlivedLoss && (first == r.uid() || r.mayHaveHadRival()))
	if !r.KeysByChance || mayBeNew && !r.KeysMayBeNew {
		r.KeysByChance, r.KeysMayBeNew = true, r.KeysMayBeNew || mayBeNew
		r.save()
	}
}

// keepRepeatedStart gives what the id's row has had before.
func keepRepeatedStart(tx *state.Tx, id, uid string) (first string) {
	row := repeatedStartRow(tx, id)
	value, found := tx.Get(row)
	if first = string(value); !found {
		tx.Put(row, []byte(uid))
		tx.Reschedule(state.Chores, row, 0, tx.Aged(tx.Settings().GetIdempotencyRetentionMs()))
	} else if first != "" && first != uid {
		tx.Put(row, nil)
	}
	return first
}

// keepRefusedStarts is for effects that are being undone. Their starts may have come first in a lost history all the same.
func (k Keyed) keepRefusedStarts(tx *state.Tx, effects []*api.Effect) {
	if !tx.HasFormat(14) {
		return
	}
	origin := tx.Origin
	for i, effect := range effects {
		if id := idToStart(effect); id != "" {
			tx.Origin = OriginOf(origin, tx.StartedBefore, effects, i)
			k.setOrigin(tx, effects, i)
			tx.RefusedStarts = append(tx.RefusedStarts, state.Starter{RunID: id, Origin: tx.Origin, Repetition: tx.Repetition})
		}
	}
	tx.Origin = origin
}

// NoteRefusedStarts comes once a command's writes are undone.
func NoteRefusedStarts(tx *state.Tx, cmd *api.Command) {
	if cmd.Step == nil {
		KeyedOf(tx, cmd).keepRefusedStarts(tx, cmd.Effects)
	}
	noteRefusedStarts(tx)
}

func noteRefusedStarts(tx *state.Tx) {
	starts := tx.RefusedStarts
	tx.RefusedStarts = nil
	for _, s := range starts {
		load(tx, s.RunID).noteStarter(s.Origin, s.Repetition)
	}
}

// awaitRivals is for a run that has just started under a given id.
func (r *run) awaitRivals() {
	if r.tx.HasFormat(14) && (r.StartedAgain || r.OutlivedLoss) {
		first, found := r.tx.Get(repeatedStartRow(r.tx, r.id))
		r.MayHaveDiverged, r.KeysMayBeNew = r.StartedAgain, r.KeysMayBeNew || found && string(first) != r.uid()
	}
}

func repeatedStartDue(tx *state.Tx, row state.Key) {
	first, _ := tx.Get(row)
	if tx.MaySendAgain() || len(first) == 0 && tx.Now < tx.LastLossMs()+ContestedMs {
		tx.Reschedule(state.Chores, row, 0, tx.Aged(max(tx.Settings().GetIdempotencyRetentionMs(), keyCopiesCheckMs)))
	} else {
		tx.Delete(row)
	}
}
