package workflow

import (
	"keelson.dev/keelson/internal/lab/fuzz/oracle/state"
)

// cohort is the runs that were created in one second. It has a row while any of them is live, and so can
// tell a search that a run has ended, or that it has not, without a look at the run.
//
// Noting that in each run's listing would be simpler. But the listing is on disk by then, and to write it again
// cost 7% of a replica's work. A cohort's row is written thousands of times for each time that it is flushed.
type cohort struct {
	live uint64
	// Every run of the cohort that was created after this is live.
	liveAfterMs int64
}

const cohortMs = 1000

func cohortKey(tx *state.Tx, createdAtMs int64) state.Key {
	return tx.Key(cohorts).Uint(uint64(createdAtMs / cohortMs)).In(state.WholePartition)
}

func loadCohort(tx *state.Tx, key state.Key) (c cohort) {
	if value, ok := tx.Get(key); ok {
		numbers := state.Parts(value)
		c.live = numbers.Uint()
		c.liveAfterMs = int64(numbers.Uint())
	}
	return c
}

// updateCohort follows a run's start or its end.
func (r *run) updateCohort(wasLive, isLive bool) {
	if wasLive == isLive {
		return
	}
	key := cohortKey(r.tx, r.CreatedAtMs)
	c := loadCohort(r.tx, key)
	write := r.tx.Put
	switch {
	case c.live == 0: // Earlier runs of this second may have come and gone.
		c, write = cohort{1, r.CreatedAtMs}, r.tx.Insert
	case isLive:
		c.live++
	case c.live == 1:
		r.tx.Delete(key)
		return
	default:
		c = cohort{c.live - 1, max(c.liveAfterMs, r.CreatedAtMs)}
	}
	write(key, state.Key(r.tx.Scratch(16)).Uint(c.live).Uint(uint64(c.liveAfterMs)))
	r.tx.Keep(key)
}

// mayHave tells whether a run of the cohort that was created at this time could be live, or could have ended.
func (c cohort) mayHave(live bool, createdAtMs int64) bool {
	if live {
		return c.live > 0
	}
	return c.live == 0 || createdAtMs <= c.liveAfterMs
}
