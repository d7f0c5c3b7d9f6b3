package audit

import (
	"context"
	"slices"
	"time"

	"keelson.dev/keelson"
	"keelson.dev/keelson/api"
	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/kit/parallel"
	"keelson.dev/keelson/internal/lab/kit/wait"
)

const (
	upToTheMark  promise = "each booking from before the mark was restored and has ended, and none from after it"
	stepsStay    promise = "no step that was acknowledged before the mark was started again"
	signalsStay  promise = "no signal from before the mark was lost, and none from after it was kept"
	chargesStand promise = "no booking was charged twice, and each that was restored was charged once if it was paid, and otherwise not"
)

// Restored is what is known of a cluster that was lost, and restored to a mark.
type Restored struct {
	// Mark counts from the start of both timelines.
	Mark          time.Duration
	Before, After *timeline.Timeline
}

// Loss counts the bookings.
type Loss struct {
	Restored int
	// Lost were acknowledged, and are gone. Charged are those that are gone, and that the gateway has charged for.
	Lost, Charged int
}

// AwaitRestored returns when every job has become a run and all runs have ended, or when ctx does.
func (a *Audit) AwaitRestored(ctx context.Context, src Source) error {
	for ; ctx.Err() == nil; wait.For(ctx, 10*compareEvery) {
		if jobs, err := tidewell.Orders.Describe(ctx, src.Client); err != nil || jobs != (keelson.QueueInfo{}) {
			continue
		}
		if err := a.readRuns(ctx, src, 0, api.Consistency_CONSISTENCY_LINEARIZABLE); err != nil && ctx.Err() == nil {
			return err
		}
		if !slices.ContainsFunc(a.bookings, func(e evidence) bool { return e.listed && e.status == 0 }) {
			break
		}
	}
	return nil // JudgeRestored names whatever is left.
}

// JudgeRestored takes the place of Judge. No booking may have been placed or signaled since the loss, and no truck may have filled.
func (a *Audit) JudgeRestored(ctx context.Context, src Source, r Restored) (loss Loss, err error) {
	reads := []func(context.Context, Source) error{a.readStreams, a.readTrucks, a.readQueues, a.readLedger, a.readReplicas}
	if err := parallel.Each(reads, func(read func(context.Context, Source) error) error { return read(ctx, src) }); err != nil {
		return loss, err
	}
	return a.judgeRestored(r), nil
}

func (a *Audit) judgeRestored(r Restored) (loss Loss) {
	a.promises = []promise{upToTheMark, oneBooking, stepsStay, signalsStay, capacityAdds, eventsOnce, chargesStand, replicasAgree}
	isEarly := func(t timeline.Time) bool { return t != 0 && t.Duration() < r.Mark-clockSlack }
	held := make([]int64, len(a.free))
	for i := range a.bookings {
		b, e, before := a.schedule.Booking(i), &a.bookings[i], &r.Before.Bookings[i]
		switch {
		case !e.listed && (isEarly(before.Pushed) || e.events > 0 || e.charges > 1):
			a.breach(upToTheMark, "booking %d is gone, with %d events and %d charges, and was acknowledged at %s", i, e.events, e.charges, before.Pushed.Duration())
		case !e.listed:
			loss.Charged += int(e.charges)
			if before.Pushed != 0 {
				loss.Lost++
			}
		case e.status == 0 || before.Sent == 0 || before.Sent.Duration() > r.Mark+clockSlack:
			a.breach(upToTheMark, "booking %d is %s, and was sent at %s", i, e.status, before.Sent.Duration())
		default:
			loss.Restored++
			a.judgeEffects(i, &b, e)
			for _, truck := range b.Trucks() {
				if e.status == tidewell.Paid {
					held[truck] += b.Pallets
				}
			}
			wasInTime := e.status != tidewell.Full && isEarly(before.Signaled) && before.Signaled.Duration()+clockSlack < b.Deadline
			if e.carried && (!b.Signaled || b.SignalAt > r.Mark+clockSlack) || !e.carried && wasInTime {
				a.breach(signalsStay, "booking %d has a carrier: %t. Its signal was due at %s", i, e.carried, b.SignalAt)
			}
		}
		for step, started := range r.After.Bookings[i].Started {
			if started != 0 && isEarly(before.Acked[step]) {
				a.breach(stepsStay, "booking %d started %s again, which was acknowledged at %s", i, timeline.StepNames[step], before.Acked[step].Duration())
			}
		}
	}
	a.judgeTrucks(held, nil)
	a.breaches[chargesStand] = a.breaches[chargedOnce] // Its words do not fit the bookings that are gone.
	return loss
}
