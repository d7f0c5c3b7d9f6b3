package workflow

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/core/view/state"
)

// A timeline says when the runs that have had a trait were created, such as those of one workflow. It has a bit for each
// tick, and a row for each span in which any is set. So a search leaps over the rest of a list of runs, and a busy workflow pays
// for a few rows a minute, where an exact index would take one for each run. A bit is never cleared, and so only says "perhaps".
// Both halves of a split keep all rows. journal/design/search.md has the alternatives.
type timeline struct {
	ticks [ticksInSpan / 64]uint64
	// keptUntilMs is later than the chores of all its runs that have ended.
	keptUntilMs int64
}

const (
	tickMs      = 16
	ticksInSpan = 1024
	spanMs      = tickMs * ticksInSpan
	// A row's number has a trait, and in its lowest bits the span, reversed.
	spanBits = 34
	lastSpan = 1<<spanBits - 1
)

// trait has a class in its upper bits. Names that hash alike share one.
type trait uint32

const (
	statusTraits trait = iota << 26
	waitTraits
	signalTraits
	workflowTraits

	failingTrait = statusTraits
	owingTrait   = statusTraits | 1<<8
)

func statusTrait(status api.RunStatus) trait { return statusTraits | trait(status&0xFF) }
func waitTrait(kind api.WaitKind) trait      { return waitTraits | trait(kind) }
func workflowTrait(name string) trait {
	return workflowTraits | trait(xxhash.Sum64String(name)%(1<<26))
}

// signalTrait has few values, since one run may wait for any number of names in its life.
func signalTrait(name string) trait { return signalTraits | trait(xxhash.Sum64String(name)%1024) }

var timelineRows = state.NewKind(Timelines, state.ByNumber, func(now, _ *timeline) state.Sum {
	return state.Sum(now.keptUntilMs).Of(now.ticks[:]...)
})

func (t trait) row(atMs int64) uint64 {
	return uint64(t)<<spanBits | uint64(lastSpan-min(atMs/spanMs, lastSpan))
}

func (t trait) timeline(tx *state.Tx, atMs int64) *state.Object[timeline] {
	return timelineRows.Get(tx, state.ID{Namespace: tx.Namespace, Number: t.row(atMs)})
}

func spanStart(row uint64) int64 { return int64(lastSpan-row&lastSpan) * spanMs }

func (t *timeline) SizeVT() int { return 8 + 8*len(t.ticks) }

func (t *timeline) MarshalToSizedBufferVT(data []byte) (int, error) {
	value := state.Key(data[:0]).Uint(uint64(t.keptUntilMs))
	for _, word := range t.ticks {
		value = value.Uint(word)
	}
	return len(value), nil
}

func (t *timeline) UnmarshalVTUnsafe(value []byte) error {
	numbers := state.Parts(value)
	t.keptUntilMs = int64(numbers.Uint())
	for i := range t.ticks {
		t.ticks[i] = numbers.Uint()
	}
	return nil
}

// markTimelines is part of each save. It leaves out the statuses that all runs pass through, which cohorts tell of.
func (r *run) markTimelines(now *indexState) {
	if !now.started {
		return
	}
	if !r.was.started || r.ended() {
		r.mark(workflowTrait(r.Workflow))
	}
	if r.OwedCompensation != 0 {
		r.mark(owingTrait)
	}
	if r.ended() {
		r.mark(statusTrait(r.Ending.Status))
		return
	}
	if r.Paused {
		r.mark(statusTrait(api.RunStatus_RUN_STATUS_PAUSED))
	}
	if now.columns&(1<<failingColumn) != 0 {
		r.mark(failingTrait)
	}
	for kind, signal := range r.waits() {
		if r.mark(waitTrait(kind)); signal != "" {
			r.mark(signalTrait(signal))
		}
	}
}

func (r *run) mark(t trait) {
	if r.CreatedAtMs <= r.tx.RaisedAt() {
		return
	}
	o, tick := t.timeline(r.tx, r.CreatedAtMs), uint64(r.CreatedAtMs)%spanMs/tickMs
	word, bit := tick/64, uint64(1)<<(tick%64)
	if o.Value.ticks[word]&bit != 0 && o.Value.keptUntilMs > r.ExpiresAtMs {
		return
	}
	if !o.Exists() {
		r.tx.Reschedule(state.Chores, o.Key(), 0, r.tx.Aged(r.tx.Settings().RunRetentionMs))
	}
	// The slack spares most of the runs that end long after their start from writing an old row.
	slackMs := 1 + min(max(r.EndedAtMs-r.CreatedAtMs, 0), r.tx.Settings().RunRetentionMs)/16
	o.Edit()
	o.Value.ticks[word] |= bit
	o.Value.keptUntilMs = max(o.Value.keptUntilMs, r.ExpiresAtMs+slackMs)
	o.Save()
}

// latest gives a time up to atMs, after which no run with the trait was created until then. It looks at one row.
func (t trait) latest(tx *state.Tx, atMs int64) int64 {
	if atMs <= tx.RaisedAt() {
		return atMs
	}
	ticks, start, tick := &t.timeline(tx, atMs).Value.ticks, atMs-atMs%spanMs, int(atMs%spanMs/tickMs)
	after := 0 // the tick behind the last that is set
	for word, mask := tick/64, uint64(2)<<(tick%64)-1; word >= 0 && after == 0; word, mask = word-1, ^uint64(0) {
		if set := ticks[word] & mask; set != 0 {
			after = word*64 + bits.Len64(set)
		}
	}
	return max(min(atMs, start+int64(after)*tickMs-1), tx.RaisedAt())
}

// latestSpan is latest for any number of spans without a row. It scans.
func (t trait) latestSpan(tx *state.Tx, atMs int64) int64 {
	if atMs <= tx.RaisedAt() || t.timeline(tx, atMs).Exists() {
		return atMs
	}
	for key := range tx.ScanOwn(tx.Key(Timelines).Uint(t.row(atMs)), tx.Key(Timelines).Uint(t.row(0)+1)) {
		parts := key.Parts()
		return max(spanStart(parts.Uint())+spanMs-1, tx.RaisedAt())
	}
	return tx.RaisedAt()
}

// timelineDue deletes a row once all of its runs are gone. Chores come in order, and a run that puts its own off marks its timelines again.
func timelineDue(tx *state.Tx, row uint64, at int64) (rows int) {
	o, start := timelineRows.Get(tx, state.ID{Namespace: tx.Namespace, Number: row}), spanStart(row)
	until := o.Value.keptUntilMs
	for ms := start - start%cohortMs; until <= at && ms < start+spanMs; ms += cohortMs {
		if rows++; cohortOf(tx, ms).Exists() {
			until = tx.Aged(max((tx.Now-start)/16, tx.Settings().RunRetentionMs))
		}
	}
	if until > at {
		tx.Reschedule(state.Chores, o.Key(), 0, until)
	} else {
		o.Delete()
	}
	return 1 + rows
}
