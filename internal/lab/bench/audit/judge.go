package audit

import (
	"slices"
	"time"

	"keelson.dev/keelson/examples/tidewell"
	"keelson.dev/keelson/internal/lab/bench/timeline"
	"keelson.dev/keelson/internal/lab/bench/workload"
)

// clockSlack is how far the cluster's time may be from the observers' before a signal that lost to
// its timer counts against it. It is more than any measured skew that is accepted.
const clockSlack = 100 * time.Millisecond

// Observed is what the benchmark's parts have reported.
type Observed struct {
	Timeline *timeline.Timeline
	Readings []timeline.Reading
	Findings []string
	Deaths   []Death
}

// judge checks the evidence, which must be complete.
func (a *Audit) judge(o Observed) {
	held, unsettled := make([]int64, len(a.free)), map[int]bool{}
	steps, unobserved := 0, 0
	var room [timeline.Steps]timeline.Step
	for i := range a.bookings {
		b, e, seen := a.schedule.Booking(i), &a.bookings[i], &o.Timeline.Bookings[i]
		asleep := b.SleepsOn() && e.status == 0 && e.waiting
		if b.SleepsOn() && !asleep && e.status != tidewell.Full {
			a.breach(sleepersStay, "booking %d is %s, and its run does not wait", i, e.status)
		}
		if legs := len(b.Trucks()); asleep {
			e.reserved = uint8(legs)
		} else if e.status == 0 || int(e.reserved) > legs || (e.status == tidewell.Full) != (int(e.reserved) < legs) {
			a.breach(oneBooking, "booking %d is %s, with %d of %d legs reserved", i, e.status, e.reserved, legs)
			for _, truck := range b.Trucks() {
				unsettled[truck] = true
			}
			e.status = 0
			continue
		}
		for _, truck := range b.Trucks() {
			if e.status == tidewell.Paid || asleep {
				held[truck] += b.Pallets
			}
		}
		receipt, _ := a.Outcome(i)
		path := timeline.Path(&b, receipt, room[:])
		if !b.Cloned || !asleep {
			steps += len(path)
		}
		a.judgeSteps(i, &b, path, seen)
		unobserved += a.judgeUnobserved(i, &b, path, o)
		a.judgeManifest(i, seen)
		a.judgeEffects(i, &b, e)
		if e.status != tidewell.Full {
			a.judgeWait(i, &b, e.carried, seen)
		}
	}
	if unobserved > steps/10 {
		a.breach(allWasSeen, "%d of %d steps went unobserved, which is too many to judge by, whoever was killed", unobserved, steps)
	}
	a.judgeTrucks(held, unsettled)
	a.judgeFull(o.Timeline)
	a.judgeClients(o)
}

// judgeTrucks is given what paid and sleeping bookings hold of each truck. One with a booking that has not ended
// properly is unsettled, and can only be held to not being overbooked.
func (a *Audit) judgeTrucks(held []int64, unsettled map[int]bool) {
	for truck, free := range a.free {
		if want := a.schedule.TruckPallets - held[truck]; free != want && !unsettled[truck] || free < 0 {
			a.breach(capacityAdds, "truck %d has %d pallets free, and its bookings leave %d", truck, free, want)
		}
	}
}

func (a *Audit) judgeSteps(booking int, b *workload.Booking, path []timeline.Step, seen *timeline.Booking) {
	for step, name := range timeline.StepNames {
		started, acked, onPath := seen.Started[step], seen.Acked[step], slices.Contains(path, timeline.Step(step))
		switch {
		case acked != 0 && !onPath:
			a.breach(stepsOnce, "booking %d took the step %s, which its outcome does not allow", booking, name)
		case b.Cloned && timeline.Step(step) < timeline.Wait && (started != 0 || seen.Commits[step] > 0):
			a.breach(stepsOnce, "booking %d took the step %s, which it had taken before it was cloned", booking, name)
		case seen.Commits[step] > 1:
			a.breach(stepsOnce, "booking %d committed %s %d times", booking, name, seen.Commits[step])
		case acked != 0 && started.Duration() > acked.Duration()+a.skew:
			a.breach(stepsOnce, "booking %d started %s at %s, and it was acknowledged at %s", booking, name, started.Duration(), acked.Duration())
		}
	}
}

func (a *Audit) judgeManifest(booking int, seen *timeline.Booking) {
	switch sent := timeline.ManifestChecksum(a.schedule.Cargo(booking)); {
	case seen.ManifestsDiffer:
		a.breach(manifestsKeep, "booking %d was resumed with another manifest than it had before", booking)
	case seen.Inspected && seen.Manifest != sent:
		a.breach(manifestsKeep, "booking %d had a manifest with the checksum %08x, and the one sent has %08x", booking, seen.Manifest, sent)
	case !seen.Inspected && slices.Max(seen.Acked[timeline.Reserve:]) != 0:
		// A worker reports the manifest before any step of the booking's code, so no death explains this.
		a.breach(manifestsKeep, "booking %d took steps, and no worker reported its manifest", booking)
	}
}

func (a *Audit) judgeEffects(booking int, b *workload.Booking, e *evidence) {
	events, charges, declines := b.Events, uint8(0), uint8(0)
	switch e.status {
	case tidewell.Paid:
		charges = 1
	case tidewell.Declined:
		declines = 1
	case tidewell.Full:
		events = 0
	}
	if int(e.events) != events {
		a.breach(eventsOnce, "booking %d ended %s, and stream %d has %d of its events, not %d", booking, e.status, b.Shipper, e.events, events)
	}
	if e.charges != charges || e.declines != declines || charges+declines == 0 && e.key != 0 {
		a.breach(chargedOnce, "booking %d ended %s, and the gateway has %d charges and %d declines for it", booking, e.status, e.charges, e.declines)
	}
}

func (a *Audit) judgeWait(booking int, b *workload.Booking, carried bool, seen *timeline.Booking) {
	woke := seen.Acked[timeline.Wait].Duration()
	switch {
	case carried && (!b.Signaled || woke != 0 && woke+a.skew < b.SignalAt):
		a.breach(timersKeep, "booking %d got a signal that had not been sent", booking)
	case carried && b.SignalAt > b.Deadline+clockSlack && seen.Waiting != 0 && seen.Waiting.Duration() < b.Deadline:
		a.breachBy(b.SignalAt-b.Deadline, timersKeep, "booking %d waited until %s, and yet took a signal that was sent at %s", booking, b.Deadline, b.SignalAt)
	case !carried && woke != 0 && woke+a.skew < b.Deadline:
		a.breachBy(b.Deadline-woke, timersKeep, "the timer of booking %d was due at %s, and fired by %s", booking, b.Deadline, woke)
	case !carried && seen.Signaled != 0 && seen.Signaled.Duration()+clockSlack < b.Deadline:
		a.breachBy(b.Deadline-seen.Signaled.Duration(), timersKeep, "the signal of booking %d was acknowledged at %s, and yet its timer won at %s",
			booking, seen.Signaled.Duration(), b.Deadline)
	}
}

func (a *Audit) judgeClients(o Observed) {
	for _, finding := range o.Findings {
		a.breach(clientsAgree, "%s", finding)
	}
	if len(o.Readings) != a.schedule.StreamReaders {
		a.breach(readersAgree, "%d of %d readers have reported", len(o.Readings), a.schedule.StreamReaders)
	}
	for _, reading := range o.Readings {
		if ours := a.streams[reading.Shipper].Reading; reading != ours {
			a.breach(readersAgree, "a reader saw %+v, and the audit %+v", reading, ours)
		}
	}
	expiry := a.schedule.LeasedJobs.ExpireAt.Duration()
	for i, job := range o.Timeline.Jobs {
		if job.Acks != 1 || job.FirstPopped.Duration()+a.skew < expiry || job.LastPopped.Duration() > job.Acked.Duration()+a.skew {
			a.breach(leasesKeep, "job %d was held until %s, popped first at %s and last at %s, and acked %d times, first at %s",
				i, expiry, job.FirstPopped.Duration(), job.LastPopped.Duration(), job.Acks, job.Acked.Duration())
		}
	}
}
