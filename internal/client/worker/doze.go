package worker

import (
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// A lease that dozes by itself needs a renewal each second only while it holds runs, and the claim that rouses it
// stands for the first. So short runs cost their lease nothing, over however many partitions and workers they are spread.

const (
	selfDozingSince = 9
	// rouseTime is what such a claim leaves of the lease. It is less than leaseTime, since a worker that has
	// frozen may claim for 2.6 s, until its connection is given up, and its runs must still move on within 5 s.
	rouseTime = 2300 * time.Millisecond
)

// grant is the end that a renewal has given a lease, on the worker's clocks and on the partition's.
type grant struct {
	liveUntil time.Time
	endsMs    int64
}

// reach is until when the lease is sure to be live, if its end is now endsMs. The partition's clock takes at least
// as long as real time to get from one end to the other, and a share is left out for that as it is of leaseTime.
func (g *grant) reach(endsMs int64) time.Time {
	gain := time.Duration(endsMs-g.endsMs) * time.Millisecond
	return g.liveUntil.Add(gain - gain.Abs()/(leaseTime/leaseSlack))
}

func (l *lease) askForDoze(renew *api.Renew) {
	renew.DozeMs = TimerMillis(dozeTime)
	if l.Driver.HasFormat(selfDozingSince) {
		renew.RouseMs = TimerMillis(rouseTime)
	}
}

func (l *lease) dozesByItself() bool { return l.granted.Load() != nil }

// noteRoused takes the renewal that has come with a claim, or nil. After a split, the other half knows nothing of that.
func (l *lease) noteRoused(renewal *api.RenewResult) {
	granted := l.granted.Load()
	if renewal == nil || granted == nil || renewal.SlotEnd < l.slotEnd {
		return
	}
	until := granted.reach(renewal.EndsMs)
	if left := driver.Until(until); left > l.timeLeft() && left <= rouseTime { // More would mean that a clock has run wild.
		l.countOn(until)
	}
}

// awaitRenewal returns when the next is due. askedForDoze says that the last one did.
func (l *lease) awaitRenewal(askedForDoze bool) {
	if l.aheadOfSplit || !askedForDoze && !l.dozesByItself() {
		l.awaitSecond(nil)
		return
	}
	moment := time.After(l.untilOwnMoment(dozeTime, 0))
	for {
		if isClosed(l.runs.none()) {
			select {
			case <-l.gotRuns:
			case <-l.Driver.SlowAnswer(): // It may be a claim that has ended the doze.
			case <-moment:
				return
			case <-l.ctx.Done():
				return
			}
		}
		if !l.dozesByItself() || !l.awaitSecond(moment) || !isClosed(l.runs.none()) || isClosed(l.Driver.SlowAnswer()) {
			return
		}
	}
}

// awaitSecond returns true when a lease with runs is due for a renewal, or false if sooner comes first.
// It takes any token before the runs are counted, so none is missed.
func (l *lease) awaitSecond(sooner <-chan time.Time) bool {
	overdue := l.timeLeft() - (leaseTime - renewEvery - 2*leaseSlack)
	select {
	case <-time.After(min(l.untilOwnMoment(renewEvery, 0), overdue)):
	case <-sooner:
		return false
	case <-l.ctx.Done():
		return false
	}
	select {
	case <-l.gotRuns:
	default:
	}
	return true
}
