package worker

import (
	"sync"
	"time"

	"keelson.dev/keelson/api"
	"keelson.dev/keelson/internal/base/stack"
	"keelson.dev/keelson/internal/client/driver"
	"keelson.dev/keelson/internal/client/worker/steps"
)

// claimLoop says why a lease has a loop that claims.
type claimLoop int

const (
	standingLoop claimLoop = iota
	extraLoop
	// A warmLoop is an extra one that also ends once the appetite is too small for it. So a cold worker gets no more turns than others.
	warmLoop
)

func warmClaims(appetite uint32) int32 { return int32(appetite / runsPerExtraClaim) }

// keepClaiming keeps one claim waiting at the leader whenever there is credit, and starts the runs that it brings.
// An extra loop, which claimMore has started, ends when its claim has waited in vain, or for a backlog, once that is gone.
func (l *lease) keepClaiming(most int, kind claimLoop) {
	extra := kind != standingLoop
	if extra {
		defer l.extraClaims.Add(-1)
	}
	for {
		l.isolation.awaitOver(l.ctx)
		if extra && l.pace.holdsClaims() { // If all of them waited, they would bring a longer line as soon as this one is gone.
			return
		}
		limit := l.credit.reserve(l.ctx, l.pace.awaitRoom(l.ctx, most))
		if limit == 0 || l.isStopping() || isClosed(l.split) {
			return
		}
		warmth, appetite := l.warmth()
		if kind == warmLoop && l.extraClaims.Load() > warmClaims(appetite) {
			l.credit.add(limit)
			return
		}
		claim := &api.Claim{
			Lease: l.id, Sources: l.Sources, Limit: uint32(limit), Prefetch: *l.prefetcher.asked.Load(), Warmth: warmth, Appetite: appetite,
			Busy: l.Driver.Zone() != "" && l.calls.areScarce(), OpensCalls: l.Driver.HasFormat(openedCallsSince),
		}
		wait := l.untilOwnMoment(dozeTime, claimLag)
		result, err := l.do(l.ctx, l.slot, &api.Effect{Kind: &api.Effect_Claim{Claim: claim}}, wait)
		if err != nil {
			l.end(err) // The claim may have taken runs that this worker will never hear of.
			return
		}
		activations := result.GetClaim().GetRuns()
		full := len(activations) == claimLimit
		l.credit.add(limit - len(activations))
		l.runs.add(len(activations))
		l.claimed.Add(int64(len(activations)))
		if len(activations) > 0 {
			l.noteRoused(result.GetClaim().GetRenewal())
			nudge(l.gotRuns)
			l.appetite.noteRuns(&l.runRate, len(activations), workerTime())
			l.claimMore(activations, full, appetite)
		}
		keys, claimed := l.Driver.ReceivePrefetched(l.Namespace, result.GetClaim()), time.Now()
		for _, activation := range activations {
			n := len(activation.Prefetched)
			go l.execute(activation, keys[:n], claimed)
			keys = keys[n:]
		}
		if extra && (len(activations) == 0 || most == claimLimit && !full) {
			return
		}
	}
}

// claimMore starts one more loop after a claim that has come back full, so that round trips do not limit how fast a backlog goes.
// It also starts one if the leader prefers this worker: for its zone, for its warmth, or because it keeps the turn on a busy key.
// The leader keeps no work back for such a worker, which therefore needs a claim for each entry that is on its way.
func (l *lease) claimMore(claimed []*api.Activation, full bool, appetite uint32) {
	n := l.extraClaims.Load()
	always := full || l.isNear(l.partition) || keepsTurn(claimed)
	if n < maxExtraClaims && l.credit.plenty() && (always || n < warmClaims(appetite)) && l.extraClaims.CompareAndSwap(n, n+1) {
		most := extraClaimLimit
		if full {
			most = claimLimit
		}
		kind := warmLoop
		if always {
			kind = extraLoop
		}
		l.claims.Go(l.contained(func() { l.keepClaiming(most, kind) }))
	}
}

// execute is the goroutine of a run's main line.
func (l *lease) execute(activation *api.Activation, keys []driver.Prefetched, claimed time.Time) {
	stack.Grow() // A step needs about half, which leaves the rest for the user's code.
	r := newRun(&l.held, l.worker, l, activation)
	r.firstReads.keys, r.firstReads.claimed = keys, claimed
	defer func() { r.main.unwound(recover()) }()
	grow := func(int) bool { return true }
	if l.Remote != nil {
		var free func()
		grow, free = r.admit()
		defer free()
	}
	r.awaitProbation()
	r.fetchResults(grow)
	r.beginInTurn()
	r.play()
}

// letGo is for a run whose branches have all unwound.
func (l *lease) letGo(r *run) {
	r.endTurn()
	r.dropFirstReads()
	l.release(r)
	l.showLife(r)
	r.endProbation()
	l.credit.add(1)
	l.runs.add(-1)
}

// release tells the partition how the worker's hold on a run has ended.
func (l *lease) release(r *run) {
	if r.exit == nil || l.ctx.Err() != nil {
		return
	}
	l.appetite.noteExit(r.Workflow, r.exit)
	if failure := r.failure(); failure != nil {
		l.Logger.Error("keelson: a run is blocked until other code can continue it", "workflow", r.Workflow, "run", r.Hold.RunId, "error", failure.Message)
		r.traceOutcome("halt", failure)
		if l.SealText != nil {
			failure.Message = l.SealText(failure.Message)
		}
	}
	var err error
	if finish := r.exit.GetFinish(); finish != nil {
		err = l.finish(r, finish)
	} else {
		r.exit.GetYield().Settled = true // Each call that it has begun is open.
		err = l.tell(r.exit)
	}
	if err != nil && !steps.IsGone(driver.Refusal(err)) {
		l.end(err)
	}
}

// finish sends a run's end. If that is refused, it fails the run with the reason. If the run cannot be ended, it hands it back.
func (l *lease) finish(r *run, finish *api.Finish) error {
	err := l.tell(r.exit)
	refusal := driver.Refusal(err)
	if refusal.TooNew() {
		return l.tell(r.awaitingUpgrade(refusal))
	}
	if err != nil && steps.IsFinal(refusal) && !steps.IsGone(refusal) {
		finish.Outcome = &api.Finish_Failure{Failure: refusal.AsFailure()}
		err = l.tell(r.exit)
	}
	if err != nil {
		return l.tell(r.handBack())
	}
	r.traceOutcome("end", finish.GetFailure())
	return nil
}

func (l *lease) tell(exit *api.Effect) error {
	_, err := l.do(l.ctx, l.slot, exit, 0)
	return err
}

// runCount is a wait group whose wait has a limit, since a workflow's code may never return.
type runCount struct {
	mu      sync.Mutex
	n       int
	emptied chan struct{}
}

func (c *runCount) add(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.n += n
	if c.n == 0 && c.emptied != nil {
		close(c.emptied)
		c.emptied = nil
	}
}

// none is closed when there are no runs.
func (c *runCount) none() <-chan struct{} {
	defer c.add(0) // which closes it at once if there are none now
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.emptied == nil {
		c.emptied = make(chan struct{})
	}
	return c.emptied
}

func (c *runCount) awaitNone(limit time.Duration) {
	select {
	case <-c.none():
	case <-time.After(limit):
	}
}
