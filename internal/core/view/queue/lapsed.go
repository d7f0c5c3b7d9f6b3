package queue

import (
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// An acked job leaves no row. So the holder of a lease that is over could not tell whether somebody had acked the job under that
// lease, or whether the lease had run out and another consumer had done the work. A run must know that before each call for the job.
// So a lease that runs out leaves a mark, if it was extended, or popped by a step or a transaction.

const (
	// LapsedLeases has those marks. They come due.
	LapsedLeases = loneJobs + 1

	// LapseRetention is how long a mark stays.
	LapseRetention = api.LapseRetention
)

func (j *job) lapseKey(tx *state.Tx, secret uint64) state.Key {
	return tx.Key(LapsedLeases).Uint(j.number).Uint(secret).In(j.slot)
}

// lapse ends a lease without its holder's word.
func (j *job) lapse(tx *state.Tx) {
	if j.Extended && tx.HasFormat(12) {
		key := j.lapseKey(tx, j.Secret)
		tx.Insert(key, nil)
		tx.Reschedule(state.Chores, key, 0, tx.Aging()+LapseRetention.Milliseconds())
	}
	j.fail(tx, 0)
}

// hasLapsed needs only the job's number and slot.
func (j *job) hasLapsed(tx *state.Tx, secret uint64) (marked bool) {
	if tx.HasFormat(12) {
		_, marked = tx.Get(j.lapseKey(tx, secret))
	}
	return marked
}
