package audit

import (
	"slices"
	"time"

	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// deathSlack widens the time of a Death. A worker's goroutines read the clock before they add an
// observation to its report, so observations arrive only roughly in the order of their times.
const deathSlack = time.Second

// Death is a worker that has gone without a last report. What it observed between these two times is lost.
type Death struct{ HeardUpTo, Noticed time.Time }

// judgeUnobserved returns how many steps of the path no worker has reported. The SDK shows every recorded
// step to some worker, so only a death can explain one. Anything else would be a hole in the audit: a step that
// nobody reports is in no latency, and may have run twice unnoticed.
func (a *Audit) judgeUnobserved(booking int, b *workload.Booking, path []timeline.Step, o Observed) (unobserved int) {
	acked := &o.Timeline.Bookings[booking].Acked
	from := b.Arrival // the step cannot have ended before this
	for i, step := range path {
		if acked[step] != 0 {
			from = acked[step].Duration()
			continue
		}
		if b.Cloned && step < timeline.Wait {
			continue
		}
		unobserved++
		if step == timeline.Wait && a.bookings[booking].carried {
			from = max(from, b.SignalAt)
		} else if step == timeline.Wait {
			from = max(from, b.Deadline)
		}
		to := 3 * workload.MaxLength // nor after this
		if next := slices.IndexFunc(path[i:], func(s timeline.Step) bool { return acked[s] != 0 }); next >= 0 {
			to = acked[path[i+next]].Duration()
		}
		if !o.workerDied(from, to) {
			a.breach(allWasSeen, "nobody reported the step %s of booking %d, which was ready at %s", timeline.StepNames[step], booking, from)
		}
	}
	return unobserved
}

// workerDied tells whether observations that were made between two times may have been lost.
func (o Observed) workerDied(from, to time.Duration) bool {
	return slices.ContainsFunc(o.Deaths, func(d Death) bool {
		return d.HeardUpTo.Sub(o.Timeline.Start)-deathSlack <= to && from <= d.Noticed.Sub(o.Timeline.Start)+deathSlack
	})
}
