package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
)

// dozingLease has just been renewed, at 0 on the partition's clock.
func dozingLease(ctx context.Context) *lease {
	l := &lease{worker: &worker{Config: Config{Driver: new(driver.Driver)}}, ctx: ctx, slotEnd: api.Slots, gotRuns: make(chan struct{}, 1)}
	l.renewed.Store(new(make(chan struct{})))
	until := time.Now().Add(leaseTime - leaseSlack)
	l.granted.Store(&grant{until, leaseTime.Milliseconds()})
	l.countOn(until)
	return l
}

func TestAWorkerCountsOnNoMoreThanAClaimHasGiven(t *testing.T) {
	const claimedAt = 20 * time.Second
	for name, c := range map[string]struct {
		heardAt, least, most time.Duration
		slotEnd              uint32
	}{
		"at once":               {claimedAt, rouseTime - time.Second/2, rouseTime - claimedAt/60, api.Slots},
		"after a freeze":        {claimedAt + rouseTime, -time.Hour, 0, api.Slots},
		"after a split":         {claimedAt, -time.Hour, 0, api.Slots / 2},
		"by a clock that leapt": {claimedAt / 2, -time.Hour, 0, api.Slots},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := dozingLease(t.Context())
			time.Sleep(c.heardAt)
			l.noteRoused(&api.RenewResult{SlotEnd: c.slotEnd, EndsMs: (claimedAt + rouseTime).Milliseconds()})
			if left := l.timeLeft(); left < c.least || left > c.most {
				t.Errorf("%s, it counts on %v", name, left)
			}
		})
	}
}

func TestOnlyARunThatIsHeldLongNeedsARenewal(t *testing.T) {
	for heldFor, want := range map[time.Duration]time.Duration{10 * time.Millisecond: dozeTime, 5 * time.Second: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			l, began := dozingLease(t.Context()), time.Now()
			due := make(chan time.Duration, 1)
			go func() {
				l.awaitRenewal(false)
				due <- time.Since(began)
			}()
			time.Sleep(10 * time.Second)
			l.runs.add(1)
			l.noteRoused(&api.RenewResult{SlotEnd: api.Slots, EndsMs: (time.Since(began) + rouseTime).Milliseconds()})
			nudge(l.gotRuns)
			time.Sleep(heldFor)
			l.runs.add(-1)
			if got := <-due; got.Truncate(time.Second) != want {
				t.Errorf("with a run of %v, the renewal is due after %v", heldFor, got)
			}
		})
	}
}

func TestTheLastRunThatAFrozenWorkerClaimsMovesOnInTime(t *testing.T) {
	const givenUpAfter, promised = 2600 * time.Millisecond, 5 * time.Second // The first is for a quiet connection, by docs/protocol.md.
	if took := givenUpAfter + rouseTime; took >= promised {
		t.Errorf("it stays until %v after the freeze", took)
	}
}
