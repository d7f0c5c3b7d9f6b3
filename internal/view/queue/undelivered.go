package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/view/state"
	"keelson.dev/keelson/internal/view/viewpb"
)

// Some messages turn out to be undeliverable only after their sender has been told that they were accepted:
// a signal that its run never reads, or a job whose run id is taken. Each becomes a dead letter of
// api.UndeliveredQueue, so that it is listed, counted, redriven and discarded as any dead letter is.
//
// Nobody has to look after that queue, so it must not grow for ever. Once it is over its limits, a chore
// deletes its oldest dead letters, and counts them.

// PushUndelivered keeps a message that cannot be delivered. Its target must be in this partition, on this route.
func PushUndelivered(tx *state.Tx, route string, what *api.Undelivered, payload []byte, why string) {
	j := newJob(tx, &api.Push{Queue: api.UndeliveredQueue, Route: route, Payload: payload})
	j.Undelivered, j.LastError = what, api.CleanText(why)
	j.enter(tx, stateDead)
	j.create(tx)
	tx.Tally.Undelivered[what.Reason]++

	key, counts := loadUndeliveredCounts(tx)
	if counts.TrimAtMs == 0 && overLimits(counts.Dead, counts.DeadBytes) {
		scheduleTrim(tx, key, counts, 0)
	}
}

func loadUndeliveredCounts(tx *state.Tx) (state.Key, *viewpb.QueueCounts) {
	key, counts := countsKey(tx, api.UndeliveredQueue), new(viewpb.QueueCounts)
	tx.Load(key, counts)
	return key, counts
}

func overLimits(letters, bytes int64) bool {
	return letters > api.MaxUndelivered || bytes > api.MaxUndeliveredBytes
}

func scheduleTrim(tx *state.Tx, key state.Key, counts *viewpb.QueueCounts, afterMs int64) {
	counts.TrimAtMs = tx.Aged(afterMs)
	tx.Reschedule(state.Chores, key, 0, counts.TrimAtMs)
	tx.Save(key, counts)
}

// TrimUndelivered is the state.Due of the counts of api.UndeliveredQueue.
func TrimUndelivered(tx *state.Tx, at int64) (rows int) {
	key, counts := loadUndeliveredCounts(tx)
	if counts.TrimAtMs != at {
		return 1
	}
	if tx.Sweeping() { // The counts may include the other half of a split.
		const sweepPollMs = 1000
		scheduleTrim(tx, key, counts, sweepPollMs)
		return 1
	}
	var doomed []*job
	letters, bytes := counts.Dead, counts.DeadBytes
	scanDead(tx, api.UndeliveredQueue, 0, func(j *job) bool {
		if !overLimits(letters, bytes) || len(doomed) == state.StepRows {
			return false
		}
		doomed = append(doomed, j)
		letters, bytes = letters-1, bytes-int64(j.PayloadBytes)
		return true
	})
	for _, j := range doomed {
		j.redrive(tx, true)
	}
	tx.Tally.Dropped += uint32(len(doomed))

	// The limits are far above one letter, so some are left, and with them the row of counts.
	key, counts = loadUndeliveredCounts(tx)
	counts.Dropped += uint64(len(doomed))
	counts.TrimAtMs = 0
	if len(doomed) > 0 {
		counts.DeadFrom = doomed[len(doomed)-1].number + 1
	}
	if len(doomed) == state.StepRows {
		counts.TrimAtMs = at // again, for as long as the entry has room for chores
		tx.Reschedule(state.Chores, key, 0, at)
	}
	tx.Save(key, counts)
	return len(doomed)
}
