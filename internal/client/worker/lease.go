package worker

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/scope"
)

// lease is a worker's hold on runs of one partition.
//
//   - No step's code starts unless the partition is sure to count the lease as live. The worker
//     counts from just before it first sent the last renewal that was granted, on the later of
//     its clocks, which is earlier than the partition can have begun to count.
//   - While a lease lives, nobody else can take its runs. So each run that was claimed under it is
//     finished or yielded, even one that is said to be lost, since a pause leaves it with its
//     worker until then. If the worker cannot be sure of that, it ends the lease.
//   - The lease ends here before the partition is told so. Only one that holds no run may end there first.
//   - An idle lease dozes, and is renewed only every dozeTime. That changes nothing above: the worker
//     counts none of the doze, so the next run that it claims needs a renewal, which the claim may bring (doze.go).
//   - If the partition is split, both halves have the lease, and a renewal counts once both have
//     granted it. The lease then claims no more, and ends with its last run.
type lease struct {
	*worker
	partition uint32
	// The partition had the slots from slot to below slotEnd when the lease was opened. That is its own
	// word, since the worker's layout may be ahead of it.
	slot, slotEnd uint32
	// aheadOfSplit says that it was meant for the upper half of a split that has yet to happen. Only a renewal
	// will tell when that half needs a lease of its own, so this one never dozes.
	aheadOfSplit bool
	// split is closed once the partition is known to have given up some of those slots.
	split     chan struct{}
	noteSplit sync.Once
	id        uint64
	// ctx and held end with the lease. The second takes its runs along.
	ctx  context.Context
	held scope.Scope
	end  context.CancelCauseFunc
	// answers ends some time after ctx. It is for the requests whose answers matter even when the lease has ended.
	answers scope.Scope

	// liveUntil is until when the lease is sure to be live. The renewal that opens the lease sets it.
	liveUntil atomic.Pointer[time.Time]
	// granted is the last renewal, if the lease dozes by itself.
	granted atomic.Pointer[grant]
	// renewed is closed and replaced at each renewal.
	renewed atomic.Pointer[chan struct{}]

	lateness sharedLateness

	credit credit
	runs   runCount
	// runRate belongs to the worker's appetite.
	runRate runRate
	// claims are the loops of keepClaiming, of which extraClaims are beyond parkedClaims.
	claims      sync.WaitGroup
	extraClaims atomic.Int32
	// claimed counts the runs since the last renewal, and calledSpare says whether that called the lease spare.
	claimed     atomic.Int64
	calledSpare atomic.Bool
	// gotRuns holds a token if a claim has brought runs, which ends a doze.
	gotRuns chan struct{}
}

var (
	errSplit = errors.New("the partition was split")
	errSpare = errors.New("the partition has enough other workers")
)

// openLease takes out a lease on a partition, and tells whether that was short-handed.
func (w *worker) openLease(ctx context.Context, p *api.Partition, opening *api.Renew) (l *lease, shortHanded bool, err error) {
	l = &lease{worker: w, partition: p.Id, slot: p.Slot, split: make(chan struct{}), gotRuns: make(chan struct{}, 1)}
	l.credit.init(w.MaxRuns)
	l.renewed.Store(new(make(chan struct{})))
	l.askForDoze(opening)
	result, err := l.renew(ctx, opening)
	if err != nil {
		return nil, false, err
	}
	l.id = result.GetLease()
	l.slot = result.GetSlot()
	l.slotEnd = result.GetSlotEnd()
	l.aheadOfSplit = l.slot != p.Slot
	values := context.WithoutCancel(ctx)
	life, cancel := context.WithCancelCause(values)
	l.ctx, l.end = life, func(cause error) {
		cancel(cause)
		l.held.End(context.Canceled)
	}
	l.held.Begin(withoutStopwatch(life), nil) // Each request asks for that, so it should be near.
	l.answers.Begin(withoutStopwatch(values), nil)
	return l, result.GetShortHanded(), nil
}

// work claims runs until the lease or ctx ends. canSpare says if the worker has enough other leases.
func (l *lease) work(ctx context.Context, canSpare func() bool) {
	var loops sync.WaitGroup
	loops.Go(l.contained(func() { l.end(l.keepRenewing(canSpare)) }))
	loops.Go(l.contained(func() {
		select {
		case <-l.split:
			l.keepHalfAlive(&loops, l.slot, l.slotEnd)
		case <-l.ctx.Done():
		}
	}))
	for range parkedClaims {
		l.claims.Go(l.contained(func() { l.keepClaiming(claimLimit, standingLoop) }))
	}
	loops.Go(l.contained(func() {
		l.claims.Wait()
		select {
		case <-l.runs.none():
			l.end(errSplit) // or else it is ending in any case
		case <-l.ctx.Done():
		}
	}))
	select {
	case <-l.ctx.Done():
	case <-ctx.Done():
		l.drain()
		l.end(ctx.Err())
	}
	if !errors.Is(l.cause(), errSpare) {
		l.giveUp()
	}
	loops.Wait()
	select {
	case <-l.runs.none():
	case <-time.After(lateAnswerTime):
	case <-ctx.Done():
		l.runs.awaitNone(stopGrace)
	}
	l.answers.End(context.Canceled)
}

// drain waits until the runs of a stopping worker have finished their steps and left. It gives up
// at StopTimeout, or once the worker has been cut off for so long that it has probably lost them.
func (l *lease) drain() {
	timeout := time.After(l.StopTimeout)
	for {
		select {
		case <-time.After(holdCheckEvery):
			if l.timeLeft() >= -cutOffGrace {
				l.executions.watchAll() // The worker's own tick has ended.
				continue
			}
		case <-l.runs.none():
		case <-l.ctx.Done():
		case <-timeout:
		case <-l.overdue():
		}
		return
	}
}

// cause is why the lease has ended. A waiting claim may hear that it was spare before the renewal does.
func (l *lease) cause() error {
	err := context.Cause(l.ctx)
	if l.calledSpare.Load() && driver.Refusal(err).GetCode() == api.Code_CODE_LEASE_LOST {
		return errSpare
	}
	return err
}

func (l *lease) do(ctx context.Context, slot uint32, effect *api.Effect, wait time.Duration) (*api.Result, error) {
	if l.Remote != nil {
		if err := l.Remote.Await(ctx, effect); err != nil {
			return nil, err
		}
	}
	cmd := &api.Command{Namespace: l.Namespace, Slot: slot, WaitMs: uint32(TimerMillis(wait)), Effects: []*api.Effect{effect}}
	if cmd.WaitMs > 0 {
		cmd.Zone = l.Driver.Zone()
	}
	reply, err := l.Driver.Do(ctx, cmd)
	if err != nil {
		return nil, err
	}
	return reply.Results[0], nil
}

// sendToAllHalves sends a Renew to each partition that has some of the lease's slots.
func (l *lease) sendToAllHalves(ctx context.Context, renew *api.Renew) (*api.RenewResult, error) {
	for slot := l.slot; ; {
		result, err := l.do(ctx, slot, &api.Effect{Kind: &api.Effect_Renew{Renew: renew}}, 0)
		slot = result.GetRenew().GetSlotEnd()
		endedAsSpare := renew.Spare && result.GetRenew().GetLease() == 0
		if err != nil || slot >= l.slotEnd || endedAsSpare {
			return result.GetRenew(), err
		}
		l.noteSplit.Do(func() { close(l.split) })
		renew.Spare = false // It lives on in the first half, and so does any claim that waits there.
	}
}

func (l *lease) renew(ctx context.Context, renew *api.Renew) (*api.RenewResult, error) {
	renew.LeaseMs = TimerMillis(leaseTime)
	sent := time.Now()
	result, err := l.sendToAllHalves(ctx, renew)
	if err == nil && result.GetLease() == 0 {
		err = errSpare
	}
	if err == nil {
		until := sent.Add(leaseTime - leaseSlack)
		if result.EndsMs != 0 {
			l.granted.Store(&grant{until, result.EndsMs})
		}
		l.countOn(until)
	}
	return result, err
}

// countOn may be told of renewals in any order.
func (l *lease) countOn(until time.Time) {
	for known := l.liveUntil.Load(); known == nil || driver.Until(*known) < driver.Until(until); known = l.liveUntil.Load() {
		if l.liveUntil.CompareAndSwap(known, &until) {
			break
		}
	}
	close(*l.renewed.Swap(new(make(chan struct{}))))
}

// leaseSlack covers clocks that run at different rates, and log time's rounding.
const leaseSlack = 50 * time.Millisecond

// keepRenewing returns why the lease could not be renewed.
func (l *lease) keepRenewing(canSpare func() bool) error {
	idle := dozeAfter // It counts renewals, and a lease is opened dozing.
	for {
		began := time.Now()
		l.awaitRenewal(idle >= dozeAfter)
		claimed := l.claimed.Swap(0)
		empty := isClosed(l.runs.none())
		idle++
		if claimed > 0 || !empty || l.aheadOfSplit || isClosed(l.Driver.SlowAnswer()) {
			idle = 0
		}
		spare := claimed < busyRuns*max(int64(time.Since(began)/renewEvery), 1) && empty && !isClosed(l.split) && canSpare()
		renew := &api.Renew{Lease: l.id, Spare: spare}
		l.calledSpare.Store(spare)
		if idle >= dozeAfter || idle > 0 && l.dozesByItself() {
			l.askForDoze(renew)
		}
		if err := l.renewOnTime(renew); err != nil {
			return err
		}
	}
}

// maxRenewalsBeside bounds those that follow one which has no answer.
const maxRenewalsBeside = 4

// renewOnTime is renew, but a lease with runs does not wait for a late answer: it is renewed each second all the same.
// However long they take, its renewals then reach the log a second apart.
func (l *lease) renewOnTime(renew *api.Renew) error {
	answered := make(chan struct{})
	defer close(answered)
	late := time.AfterFunc(renewEvery, l.contained(func() {
		for sent := 0; sent < maxRenewalsBeside && !isClosed(answered); sleep(l.ctx, renewEvery) {
			if !isClosed(l.runs.none()) {
				sent++
				go l.contained(func() { _, _ = l.renew(l.ctx, &api.Renew{Lease: l.id}) })() // keepRenewing will meet any error too.
			}
		}
	}))
	defer late.Stop()
	_, err := l.renew(l.ctx, renew)
	return err
}

// keepHalfAlive renews a split lease in the partition that owns slot, and starts a loop like itself for any other
// that turns out to have slots below end. The worker counts on none of these renewals. They are needed because
// keepRenewing asks the halves in turn, so one that is slow to start would let the lease run out in the other.
func (l *lease) keepHalfAlive(loops *sync.WaitGroup, slot, end uint32) {
	for ; l.ctx.Err() == nil; sleep(l.ctx, renewEvery) {
		renew := &api.Renew{Lease: l.id, LeaseMs: TimerMillis(leaseTime)}
		result, err := l.do(l.ctx, slot, &api.Effect{Kind: &api.Effect_Renew{Renew: renew}}, 0)
		if err != nil {
			l.end(err)
		} else if next, nextEnd := result.GetRenew().GetSlotEnd(), end; next < end {
			loops.Go(l.contained(func() { l.keepHalfAlive(loops, next, nextEnd) }))
			end = next
		}
	}
}

// untilOwnMoment gives each partition its own moment in each period of the wall clock. So its workers' requests
// share an entry, or at least a waking, and a worker's requests to many partitions do not all come at once.
func (l *lease) untilOwnMoment(period, lag time.Duration) time.Duration {
	now := time.Duration(time.Now().UnixNano())
	offset := period * time.Duration(l.slot) / api.Slots
	return period - (now-lag+offset)%period
}

// giveUp frees the lease's runs at once. If it fails, they are freed when the lease expires.
func (l *lease) giveUp() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(l.ctx), stopGrace)
	defer cancel()
	_, _ = l.sendToAllHalves(ctx, &api.Renew{Lease: l.id, GiveUp: true})
}

// timeLeft is how much longer the lease is sure to be live.
func (l *lease) timeLeft() time.Duration {
	return driver.Until(*l.liveUntil.Load())
}

// awaitLive returns true at a moment when the lease is sure to be live, or false once it or ctx has ended.
func (l *lease) awaitLive(ctx context.Context) bool {
	for ctx.Err() == nil && l.ctx.Err() == nil {
		renewed := *l.renewed.Load()
		if l.timeLeft() > 0 {
			return true
		}
		select {
		case <-renewed:
		case <-ctx.Done():
		}
	}
	return false
}
