package workflow

import (
	"math"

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
	// slices has at least the number of live runs that were created in each part of the second. One that is
	// uncounted stays so. A split leaves them too high.
	slices [cohortMs / sliceMs]uint8
}

const (
	cohortMs  = 1000
	sliceMs   = 8
	uncounted = math.MaxUint8
)

var cohortRows = state.NewKind(cohorts, state.ByNumber, func(now, _ *cohort) state.Sum {
	return state.Sum(0).Of(now.live, uint64(now.liveAfterMs)).Bytes(now.slices[:])
})

func cohortOf(tx *state.Tx, createdAtMs int64) *state.Object[cohort] {
	return cohortRows.Get(tx, state.ID{Namespace: tx.Namespace, Number: uint64(createdAtMs / cohortMs)})
}

func (c *cohort) SizeVT() int { return 8 + 8 + len(c.slices) }

func (c *cohort) MarshalToSizedBufferVT(data []byte) (int, error) {
	return len(state.Key(data[:0]).Uint(c.live).Uint(uint64(c.liveAfterMs)).Bytes(c.slices[:]...)), nil
}

func (c *cohort) UnmarshalVTUnsafe(value []byte) error {
	numbers := state.Parts(value)
	c.live = numbers.Uint()
	c.liveAfterMs = int64(numbers.Uint())
	for i := copy(c.slices[:], numbers); i < len(c.slices); i++ { // A row of format 5 has none.
		c.slices[i] = uncounted
	}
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
		*c = cohort{live: 1, liveAfterMs: r.tx.Now}
	case isLive:
		c.live++
	case c.live == 1:
		o.Delete()
		return
	default:
		c.live, c.liveAfterMs = c.live-1, max(c.liveAfterMs, r.CreatedAtMs)
	}
	if n := &o.Value.slices[r.CreatedAtMs%cohortMs/sliceMs]; *n != uncounted && isLive {
		*n++
	} else if *n != uncounted {
		*n--
	}
	o.Save()
}

// latestLive gives a time up to atMs, after which no live run was created until then.
func (c *cohort) latestLive(atMs int64) int64 {
	after := atMs%cohortMs/sliceMs + 1
	for after > 0 && c.slices[after-1] == 0 {
		after--
	}
	return min(atMs, atMs-atMs%cohortMs+after*sliceMs-1)
}

// latestEnded is latestLive for the runs that have ended.
func (c *cohort) latestEnded(atMs int64) int64 {
	if c.live == 0 {
		return atMs
	}
	return min(atMs, c.liveAfterMs)
}
