package figures

import (
	"maps"
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
)

// gapGrain bounds the memory that gaps take. A longer gap is measured exactly, and a shorter one may be missed.
const gapGrain = 10 * time.Millisecond

// A client is a worker, by its number, or one of the generator's.
type client int

const (
	shippers client = -1 - iota // push the jobs
	carriers                    // send the signals
)

// link is one client's view of one partition. Gaps are counted for each, so that a client that is
// served does not hide one that is not.
type link struct {
	partition uint32
	client    client
}

// activity is what one link acknowledged, in each grain in which it acknowledged anything.
type activity map[int32]acknowledged

// acknowledged sums up the acknowledgments within one grain.
type acknowledged struct {
	first, last  timeline.Time
	waitingSince time.Duration // of the oldest work among them
}

// acknowledge notes that a client's work had waited since some time when the partition answered.
func (t *tally) acknowledge(l link, waitingSince time.Duration, at timeline.Time) {
	if at == 0 {
		return
	}
	if t.links[l] == nil {
		t.links[l] = activity{}
	}
	a, i := t.links[l], int32(at.Duration()/gapGrain)
	g, ok := a[i]
	if !ok {
		g = acknowledged{at, at, waitingSince}
	}
	a[i] = acknowledged{min(g.first, at), max(g.last, at), min(g.waitingSince, waitingSince)}
}

// acknowledgeStep is acknowledge for the worker that learned of a step's result.
func (t *tally) acknowledgeStep(partition uint32, seen *timeline.Booking, step timeline.Step, waitingSince time.Duration) {
	at, worker := seen.Acked[step], seen.By[step]
	t.acknowledge(link{partition, client(worker)}, t.awakeSince(worker, waitingSince, at), at)

	// A worker that is cut off never gets its answer, because its lease ends and another takes the step.
	// Its work has waited at least until then.
	if taker := seen.By[timeline.Take]; step == timeline.Reserve && taker != worker && t.awakeSince(taker, waitingSince, at) == waitingSince {
		t.acknowledge(link{partition, client(taker)}, waitingSince, at)
	}
}

// awakeSince moves the start of a stretch of time past any fault that killed or paused the worker
// within it. No partition is to blame for not answering a process that does not run.
func (t *tally) awakeSince(worker uint16, from time.Duration, to timeline.Time) time.Duration {
	if int(worker) >= len(t.Workers) {
		return from
	}
	for _, f := range t.Faults {
		if f.At < to.Duration().Seconds() && f.Undone > from.Seconds() && slices.Contains(f.On, t.Workers[worker]) {
			from = time.Duration(f.Undone * float64(time.Second))
		}
	}
	return from
}

// gaps visits each stretch that had work waiting and no acknowledgment. It walks backward, because
// whatever is acknowledged later may have been waiting already.
func (a activity) gaps(visit func(from, length time.Duration)) {
	var next acknowledged
	gapAfter := func(last time.Duration) {
		if from, to := max(last, next.waitingSince), next.first.Duration(); from < to {
			visit(from, to-from)
		}
	}
	for _, i := range slices.Backward(slices.Sorted(maps.Keys(a))) {
		g := a[i]
		gapAfter(g.last.Duration())
		if next.first != 0 {
			g.waitingSince = min(g.waitingSince, next.waitingSince)
		}
		next = g
	}
	gapAfter(0)
}
