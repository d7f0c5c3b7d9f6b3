package workflow

import (
	"keelson.dev/keelson/internal/core/view/state"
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

var cohortRows = state.NewKind(cohorts, state.ByNumber, func(now, _ *cohort) state.Sum {
	return state.Sum(0).Of(now.live, uint64(now.liveAfterMs))
})

func cohortOf(tx *state.Tx, createdAtMs int64) *state.Object[cohort] {
	return cohortRows.Get(tx, state.ID{Namespace: tx.Namespace, Number: uint64(createdAtMs / cohortMs)})
}

func (*cohort) SizeVT() int { return 8 + 8 }

func (c *cohort) MarshalToSizedBufferVT(data []byte) (int, error) {
	return len(state.Key(data[:0]).Uint(c.live).Uint(uint64(c.liveAfterMs))), nil
}

func (c *cohort) UnmarshalVTUnsafe(value []byte) error {
	numbers := state.Parts(value)
	c.live = numbers.Uint()
	c.liveAfterMs = int64(numbers.Uint())
	return nil
}

// updateCohort follows a run's start or its end.
func (r *run) updateCohort(wasLive, isLive bool) {
	if wasLive == isLive {
		return
	}
	o := cohortOf(r.tx, r.CreatedAtMs)
	o.Edit()
	switch c := &o.Value; {
	case c.live == 0: // Earlier runs of this second may have come and gone.
		*c = cohort{1, r.CreatedAtMs}
	case isLive:
		c.live++
	case c.live == 1:
		o.Delete()
		return
	default:
		*c = cohort{c.live - 1, max(c.liveAfterMs, r.CreatedAtMs)}
	}
	o.Save()
}

// mayHave tells whether a run of the cohort that was created at this time could be live, or could have ended.
func (c cohort) mayHave(live bool, createdAtMs int64) bool {
	if live {
		return c.live > 0
	}
	return c.live == 0 || createdAtMs <= c.liveAfterMs
}
