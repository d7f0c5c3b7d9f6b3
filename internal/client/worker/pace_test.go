package worker

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// paceWithLine has so many pieces of code waiting. The test gives the measurements.
func paceWithLine(p *pace, n int) *pace {
	p.batch, p.measuring = 8, true
	for range p.batch + n {
		p.join()
	}
	return p
}

func TestNoRunIsClaimedUntilALongLineIsGoneHoweverQuickTheProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if p := paceWithLine(new(pace), longLine-1); p.holdsClaims() {
			t.Error("a short line holds claims back")
		}
		p, room := paceWithLine(new(pace), longLine), make(chan int, 1)
		go func() { room <- p.awaitRoom(t.Context(), claimLimit) }()
		for waiting := true; waiting; waiting = p.noteDelay(0) {
			if synctest.Wait(); len(room) > 0 {
				t.Fatalf("runs are claimed while %d pieces of code wait", len(p.line))
			}
		}
		if got := <-room; got != claimAfterLine || p.awaitRoom(t.Context(), claimLimit) != claimLimit {
			t.Errorf("there is room for %d runs as the line goes, or for no whole claim after that", got)
		}
	})
}

func TestALineThatNeverEndsLetsAFewRunsInUnlessTheProcessorsAreBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := paceWithLine(new(pace), longLine), time.Now()
		if got := p.awaitRoom(t.Context(), claimLimit); got != claimAfterLine || time.Since(began) != linePatience {
			t.Errorf("there is room for %d runs after %v", got, time.Since(began))
		}
		p.noteDelay(2 * maxSchedulingDelay)
		room := make(chan int, 1)
		go func() { room <- p.awaitRoom(t.Context(), claimLimit) }()
		if time.Sleep(time.Minute); len(room) > 0 {
			t.Error("runs are claimed while the processors are behind")
		}
	})
}

// Otherwise runs of many steps that compute would keep out all others, and the cancels and updates of those that sleep.
func TestAWorkerThatStaysBehindTakesRunsAsItsCodeReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := paceWithLine(new(pace), longLine)
		p.noteDelay(2 * maxSchedulingDelay)
		takeSteps := func(n int) {
			for range n {
				p.end(nil, p.batches.Load())
				p.join()
			}
		}
		roomWithinAMinute := func() int {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if runs := p.awaitRoom(ctx, claimLimit); ctx.Err() == nil {
				return runs
			}
			return 0
		}
		for _, next := range []struct{ steps, runs int }{{31, 0}, {1, 1}, {0, 0}, {100, 3}, {10_000, claimAfterLine}} {
			takeSteps(next.steps)
			if got := roomWithinAMinute(); got != next.runs {
				t.Errorf("after %d more steps there is room for %d runs, and not %d", next.steps, got, next.runs)
			}
		}
	})
}

func TestALineThatNeverEndsKeepsNobodyForGood(t *testing.T) {
	const length = 100
	p := paceWithLine(new(pace), length)
	first := slices.Clone(p.line)
	for range length * oldestEvery {
		p.join()
		p.end(nil, p.batches.Load())
	}
	if i := slices.IndexFunc(first, func(admitted chan struct{}) bool { return !isClosed(admitted) }); i >= 0 || len(p.line) != length {
		t.Errorf("the piece of code in place %d still waits, in a line of %d", i, len(p.line))
	}
}

// This worker has no driver, so a claim would end the test.
func TestALongLineEndsTheExtraClaims(t *testing.T) {
	l := callOf(t, time.Hour).run.lease
	l.worker = new(worker)
	l.isolation.init()
	paceWithLine(&l.pace, longLine)
	l.extraClaims.Store(1)
	if l.keepClaiming(claimLimit, extraLoop); l.extraClaims.Load() != 0 {
		t.Error("the loop is still counted")
	}
}

// requireAMeasurement keeps the pace busy for a lease's time with pieces of code of 4 ms, so many at once.
func requireAMeasurement(t *testing.T, atOnce int) {
	synctest.Test(t, func(t *testing.T) {
		p, began := pace{batch: batchPerProcessor}, time.Now()
		var all sync.WaitGroup
		for range atOnce {
			all.Go(func() {
				for time.Since(began) < leaseTime {
					turn, _ := p.begin(nil, nil)
					batches := p.batches.Load()
					time.Sleep(4 * time.Millisecond)
					p.end(turn, batches)
				}
			})
		}
		if all.Wait(); p.batches.Load() == 0 {
			t.Errorf("code has run for %v without a break, and the wait for a processor was never measured", leaseTime)
		}
	})
}

func TestCodeThatOverlapsIsPaced(t *testing.T) { requireAMeasurement(t, 2*batchPerProcessor) }

// Code that computes for less than Go's time slice is never preempted, so on one processor no two pieces overlap.
// The others then wait in Go's own queue, with the renewals.
func TestCodeThatNeverOverlapsIsPaced(t *testing.T) { requireAMeasurement(t, 1) }
